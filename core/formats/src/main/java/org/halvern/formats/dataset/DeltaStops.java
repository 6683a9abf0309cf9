package org.halvern.formats.dataset;

import static java.util.Comparator.comparingInt;

import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.halvern.formats.EventTimes;
import org.halvern.formats.kept.StagedRow;
import org.halvern.formats.source.Declared;
import org.halvern.model.Event;
import org.halvern.model.Refusal;

/** Why a load cannot join a source's kept rows. Thread-safe. */
final class DeltaStops {
  private static final int MOST_NAMED = 10;

  /** Where the load has a row. */
  record Place(int file, long line) {
    static final Comparator<Place> ORDER = comparingInt(Place::file).thenComparingLong(Place::line);
  }

  private record Kind(String table, String what) {}

  private static final class Rows {
    final NavigableSet<Place> first = new TreeSet<>(Place.ORDER);
    boolean hasMore;
  }

  private final Map<Kind, Rows> stops =
      new TreeMap<>(Comparator.comparing(Kind::table).thenComparing(Kind::what));
  private final Map<String, Long> lacking = new TreeMap<>();
  private final NavigableSet<String> passingIds = new TreeSet<>();

  void changedRow(StagedRow row) {
    note(row, "a row with the key and patient of an earlier load's, and other content");
  }

  void changedTrait(StagedRow row) {
    note(row, "another birth, sex or death than an earlier load gave that patient");
  }

  void furtherCause(StagedRow row) {
    note(row, "a death on the date of an earlier load's, which may be a further cause");
  }

  void movedRow(String table, Place place) {
    note(table, place, "a row with the key and content of an earlier load's, and another patient");
  }

  synchronized void correctedIdPasses(Event row) {
    passingIds.add(row.code() + " on " + EventTimes.formatDate(row.localDate()));
    if (passingIds.size() > MOST_NAMED) {
      passingIds.removeLast();
    }
  }

  synchronized void lacks(Map<String, Long> eventsByTable) {
    eventsByTable.forEach((table, events) -> lacking.merge(table, events, Long::sum));
  }

  /**
   * Refuses a load that may be a whole extract or a delta, and tells of the stops of a delta.
   *
   * @param files by their numbers
   */
  synchronized void tell(Declared declared, List<Path> files) {
    if (!lacking.isEmpty()) {
      throw new Refusal(
          Refusal.Kind.BAD_INPUT,
          ("the source holds events of these patients that this load lacks (%s). Give --replace if"
                  + " the load is a fresh extract, to make the source's tables equal to it, or"
                  + " --add if it is a delta or a further part")
              .formatted(
                  lacking.entrySet().stream()
                      .map(n -> String.format(Locale.ROOT, "%,d in %s", n.getValue(), n.getKey()))
                      .collect(Collectors.joining(", "))));
    }
    if (!passingIds.isEmpty()) {
      declared.stop(
          ("a corrected event's id would pass to another row, which differs only in how its time is"
                  + " written (%s). With --yes, the correction stands for that row too, so write"
                  + " that one with an id of your own")
              .formatted(String.join("; ", passingIds)));
    }
    stops.forEach(
        (kind, rows) ->
            declared.stop(
                ("this load has %s (%s%s). Load it together with the whole table %s, as a fresh"
                        + " extract with --replace; or give --yes to keep both rows")
                    .formatted(
                        kind.what,
                        rows.first.stream()
                            .map(row -> files.get(row.file).getFileName() + ", line " + row.line)
                            .collect(Collectors.joining("; ")),
                        rows.hasMore ? "; and more" : "",
                        kind.table)));
  }

  private void note(StagedRow row, String what) {
    note(row.row().table(), new Place(row.file(), row.line()), what);
  }

  private synchronized void note(String table, Place place, String what) {
    Rows rows = stops.computeIfAbsent(new Kind(table, what), _ -> new Rows());
    rows.first.add(place);
    if (rows.first.size() > MOST_NAMED) {
      rows.first.removeLast();
      rows.hasMore = true;
    }
  }
}
