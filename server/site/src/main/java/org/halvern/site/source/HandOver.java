package org.halvern.site.source;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.halvern.formats.source.ControlRow;
import org.halvern.formats.source.Hold;
import org.halvern.formats.source.SourceNames;
import org.halvern.formats.source.StoredIds;
import org.halvern.model.Event;
import org.halvern.model.Refusal;
import org.halvern.site.proto.SourceChange;
import org.halvern.site.state.IdSieve;
import org.halvern.storage.NewestRows;
import org.halvern.storage.NewestRows.Row;
import org.halvern.storage.SourceRows;

/** Gives the events that a source loses to the other {@link Hold holders} that they have. */
public final class HandOver {
  private static final String OVER_HTTP = "";

  /** Live events, by the name of their new source. */
  private final SortedMap<String, Long> events = new TreeMap<>();

  private final Set<String> holders = new TreeSet<>();
  private long rows;

  /** For the unloading of these sources. */
  public void make(NewestRows stored, List<String> emptied, Consumer<Event> add) {
    make(
        stored,
        row -> emptied.contains(row.event().details().source()),
        _ -> true,
        new IdSieve(ids -> stored.forEachStoredId(SourceRows.ofSources(emptied::contains), ids)),
        add);
  }

  /**
   * @param goes which stored rows the change removes, holders' rows among them
   * @param mayTake which sources may be given a row
   * @param ids has at least those of these rows
   * @param add is given each event that stays, under its new source
   */
  void make(
      NewestRows stored,
      Predicate<Row> goes,
      Predicate<String> mayTake,
      IdSieve ids,
      Consumer<Event> add) {
    NewestRows.Marks given = stored.new Marks();
    try (NewestRows.Finder finder = stored.new Finder()) {
      // Of several holders, the first by name gets it.
      stored.scanBySource(
          SourceRows.ALL.retractions().tagged(Hold.TAG).withId(id -> Hold.mayHold(id, ids)),
          hold ->
              heldBy(hold, finder)
                  .filter(_ -> mayTake.test(hold.event().details().source()))
                  .filter(row -> !goes.test(hold) && goes.test(row) && given.add(row))
                  .map(row -> give(row.event(), hold.event().details().source()))
                  .ifPresent(add));
      // Whether such an event stays depends on whether the correction is completed.
      stored.scanWaiting(
          SourceRows.named(OVER_HTTP).retractions().tagged(Hold.TAG),
          hold -> {
            if (heldBy(hold, finder).filter(goes).isPresent()) {
              throw new Refusal(
                  Refusal.Kind.BAD_INPUT,
                  "an event that would go is also in a correction that waits for another site's"
                      + " part. Complete or withdraw it, and then run this again");
            }
          });
    }
  }

  /** Only its id tells an event of release 0.1's data sets, so those in doubt stay. */
  public void spareOwnIdsAmongLegacy(NewestRows stored, Consumer<Event> add) {
    stored.scan(
        LegacyEvents.ROWS,
        stored.new Marks(),
        _ -> true,
        row -> {
          if (StoredIds.mayBeMadeUp(row.event().id())) {
            add.accept(give(row.event(), SourceNames.SPARED_OF_LEGACY));
          }
        });
  }

  private static Optional<Row> heldBy(Row row, NewestRows.Finder finder) {
    return ControlRow.in(row.event(), Hold.class)
        .flatMap(hold -> finder.find(hold.id()).filter(held -> hold.holds(held.event())));
  }

  private Event give(Event event, String holder) {
    rows++;
    if (!holder.equals(OVER_HTTP)) {
      holders.add(holder);
    }
    if (!event.deleted()) {
      events.merge(SourceNames.shown(holder), 1L, Long::sum);
    }
    return event.with(event.details().withSource(holder));
  }

  /** How many rows it has added, retractions too. */
  long rows() {
    return rows;
  }

  /** The change counts only while the holders' sources keep their rows. */
  public void describeIn(SourceChange.Builder change) {
    change.addAllReliedOn(holders).addAllHeld(holders);
    change.getCountsBuilder().putAllStaying(events);
  }

  Map<String, Long> events() {
    return events;
  }

  public static long count(Map<String, Long> staying) {
    return staying.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Says how many events stay, and who holds them. */
  public static List<String> remarks(Map<String, Long> staying) {
    return new TreeMap<>(staying)
        .entrySet().stream()
            .map(
                held ->
                    String.format(
                        Locale.ROOT,
                        "  Events that stay, as they were %s: %,d",
                        held.getKey().equals(OVER_HTTP)
                            ? "also written over HTTP"
                            : held.getKey().equals(SourceNames.SPARED_OF_LEGACY)
                                ? "given ids that look like your own; they are now the source "
                                    + held.getKey()
                                : "also loaded as the source " + held.getKey(),
                        held.getValue()))
            .toList();
  }
}
