package org.halvern.site.state;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.halvern.formats.source.ControlRow;
import org.halvern.formats.source.FormerValue;
import org.halvern.formats.source.Hold;
import org.halvern.formats.source.SourceNames;
import org.halvern.formats.source.StoredIds;
import org.halvern.model.Event;
import org.halvern.site.proto.SourceChange;
import org.halvern.storage.EventStore;
import org.halvern.storage.NewestRows;
import org.halvern.storage.NewestRows.Row;
import org.halvern.storage.PreparedBulk;
import org.halvern.storage.SourceRows;

/**
 * The events of a write that a source has stored already.
 *
 * @param holds the rows that make the write their holder too
 * @param sources those that had the events first
 */
record RepeatedEvents(List<Event> holds, Set<String> sources) {
  /**
   * Finds the holders' rows that a write is due.
   *
   * @param waits whether it is a part of a correction, whose new events a source may yet bring
   */
  static RepeatedEvents in(List<Event> write, EventStore store, boolean waits) {
    var found = new RepeatedEvents(new ArrayList<>(), new TreeSet<>());
    try (NewestRows stored = store.newestRows();
        NewestRows.Finder finder = stored.new Finder()) {
      for (Event sent : write) {
        Event first = finder.find(sent.id()).map(Row::event).orElse(null);
        boolean isNew = first == null || first.revision() < sent.revision();
        Optional<Event> hold =
            first == null || isNew
                ? Optional.of(sent).filter(_ -> waits && !sent.deleted()).map(Hold::of)
                : Hold.of(sent, first, /* isOfDataSet= */ false);
        if (hold.isPresent() && isLacking(hold.get(), finder)) {
          found.holds.add(hold.get());
          if (first != null && !isNew) {
            found.sources.add(first.details().source());
          }
        }
      }
    }
    return found;
  }

  /**
   * Likewise for the events that came after an extract was compared, and that it has now revised.
   * Sending it again instead might never end beside a steady feed.
   *
   * @param before finds the rows as they were before its adoption
   */
  static RepeatedEvents revisedBy(
      PreparedBulk extract, SourceChange change, NewestRows.Finder before, EventStore store) {
    var found = new RepeatedEvents(new ArrayList<>(), new TreeSet<>());
    try (NewestRows stored = store.newestRows();
        NewestRows.Finder now = stored.new Finder()) {
      extract.forEachRevising(
          store.patients(),
          sent ->
              before
                  .find(sent.id())
                  .map(Row::event)
                  .filter(first -> first.revision() < sent.revision() && !goes(first, change))
                  .flatMap(first -> Hold.ofRevised(first, sent))
                  .filter(hold -> isLacking(hold, now))
                  .ifPresent(
                      hold -> {
                        found.holds.add(hold);
                        found.sources.add(sent.details().source());
                      }));
    }
    found.holds.sort(Comparator.comparing(Event::id));
    return found;
  }

  /**
   * The holders' rows and former values of the events that a purge took. They would speak of the
   * next one with such an id.
   */
  static NewestRows.Marks holdsOfNothing(NewestRows stored) {
    NewestRows.Marks found = stored.new Marks();
    try (NewestRows.Finder finder = stored.new Finder()) {
      Consumer<Row> check =
          row ->
              ControlRow.in(row.event())
                  .filter(hold -> finder.findWithWaiting(hold.id()).isEmpty())
                  .ifPresent(_ -> found.add(row));
      for (String holder : Iterables.concat(List.of(""), stored.sources())) {
        SourceRows holds =
            SourceRows.named(holder)
                .retractions()
                .where(row -> Hold.mayBeOne(row) || FormerValue.isIn(row));
        stored.scan(holds, stored.new Marks(), _ -> true, check);
        stored.scanWaiting(holds, check);
      }
    }
    return found;
  }

  private static boolean goes(Event row, SourceChange change) {
    return change
        .getEmptiedList()
        .contains(StoredIds.isLegacy(row) ? SourceNames.LEGACY : row.details().source());
  }

  private static boolean isLacking(Event hold, NewestRows.Finder finder) {
    return finder
        .find(hold.id())
        .filter(row -> row.event().revision() >= hold.revision())
        .isEmpty();
  }
}
