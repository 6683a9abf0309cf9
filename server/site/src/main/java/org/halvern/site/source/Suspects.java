package org.halvern.site.source;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Multimaps;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.halvern.formats.EventTimes;
import org.halvern.formats.source.Crosscheck.LeftRow;
import org.halvern.model.Event;

/**
 * Names the events of a load that may be corrected rows in another form.
 *
 * @param newcomers by {@link LeftRow#key}
 * @param newRows the first of the events that the site has under no id
 */
record Suspects(String site, Map<String, Event> newcomers, List<Event> newRows, long newRowCount) {
  /** One {@code --yes} answers for all of them, so a stop names many. */
  static final int MOST_NAMED = 200;

  /** Why the load must stop for those rows, or empty. */
  String of(Collection<LeftRow> left) {
    List<String> pairs = new ArrayList<>();
    List<String> unpaired = new ArrayList<>();
    Multimaps.index(left, row -> row.id() + " at site " + row.site())
        .asMap()
        .forEach(
            (old, keys) -> {
              List<Event> likeliest = likeliest(keys);
              likeliest.forEach(event -> pairs.add(old + ": " + named(event)));
              if (likeliest.isEmpty() && keys.stream().anyMatch(row -> row.key().isEmpty())) {
                unpaired.add(old);
              }
            });
    List<String> reasons = new ArrayList<>();
    if (!pairs.isEmpty()) {
      reasons.add(
          ("these events were corrected or retracted by id, and their rows have left the extract. For"
                  + " each, a new row of the same patient and code has come, which may be the same one,"
                  + " changed:%n%s%nGive --yes to save those beside the corrections, and retract by its"
                  + " new id any that is the same.")
              .formatted(listed(pairs, pairs.size())));
    }
    if (!unpaired.isEmpty() && newRowCount > 0) {
      reasons.add(
          ("these events were retracted under release 0.2.0, and this extract lacks their rows:%n%s%n"
                  + "If one has changed or was renumbered, it may be any of these new events:%n%s%nLoad"
                  + " the last extract first with --replace. Or give --yes, and retract by its new id any"
                  + " that is the same.")
              .formatted(
                  listed(unpaired, unpaired.size()),
                  listed(newRows.stream().map(this::named).toList(), newRowCount)));
    }
    return String.join(System.lineSeparator(), reasons);
  }

  /** The longest key is that of the same date and value. */
  private List<Event> likeliest(Collection<LeftRow> keys) {
    List<String> met = keys.stream().map(LeftRow::key).filter(newcomers::containsKey).toList();
    int longest = met.stream().mapToInt(String::length).max().orElse(0);
    return met.stream()
        .filter(key -> key.length() == longest)
        .map(key -> requireNonNull(newcomers.get(key)))
        .distinct()
        .toList();
  }

  private String named(Event event) {
    return "the event %s at site %s, %s on %s in %s"
        .formatted(
            event.id(),
            site,
            event.code(),
            EventTimes.formatDate(event.localDate()),
            Differences.tableOf(event));
  }

  private static String listed(List<String> lines, long all) {
    String before = System.lineSeparator() + "  ";
    String shown = "  " + String.join(before, Iterables.limit(lines, MOST_NAMED));
    return all <= MOST_NAMED
        ? shown
        : String.format(Locale.ROOT, "%s%sand %,d more", shown, before, all - MOST_NAMED);
  }
}
