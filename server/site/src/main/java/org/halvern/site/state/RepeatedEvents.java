package org.halvern.site.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.halvern.formats.source.Hold;
import org.halvern.formats.source.SourceNames;
import org.halvern.formats.source.StoredIds;
import org.halvern.model.Event;
import org.halvern.site.proto.SourceChange;
import org.halvern.storage.EventStore;
import org.halvern.storage.NewestRows;
import org.halvern.storage.NewestRows.Row;
import org.halvern.storage.PreparedBulk;

/**
 * The events of a write that a source has stored already.
 *
 * @param holds the rows that make the write their holder too
 * @param sources those that had the events first
 */
record RepeatedEvents(List<Event> holds, Set<String> sources) {
  /** The store writes its tail out between batches, so that millions fit in any heap. */
  private static final int HOLDS_PER_BATCH = 1 << 14;

  /**
   * Finds the holders' rows that a write is due.
   *
   * @param waits whether it is a part of a correction, whose new events a source may yet bring
   */
  static RepeatedEvents in(List<Event> write, EventStore store, FileSources files, boolean waits) {
    var found = new RepeatedEvents(new ArrayList<>(), new TreeSet<>());
    try (NewestRows stored = store.newestRows();
        NewestRows.Finder finder = stored.new Finder()) {
      for (Event sent : write) {
        Event first = finder.find(sent.id()).map(Row::event).orElse(null);
        boolean isNew = first == null || first.revision() < sent.revision();
        Optional<Event> hold =
            first == null || isNew
                ? Optional.of(sent).filter(_ -> waits && !sent.deleted()).map(Hold::of)
                : Hold.of(sent, first, files::isOfDataSet);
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
   * Stores those of the events that came after an extract was compared, and that it has now
   * revised. Sending it again instead might never end beside a steady feed.
   *
   * @param lateIds those of all such events, if they are known. Otherwise it looks at each revision
   * @param before finds the rows as they were before its adoption
   * @return the sources whose events have gained a holder
   */
  static Set<String> holdRevised(
      long stamp,
      PreparedBulk extract,
      Optional<SortedSet<String>> lateIds,
      SourceChange change,
      NewestRows.Finder before,
      FileSources files,
      EventStore store) {
    var found = new RepeatedEvents(new ArrayList<>(), new TreeSet<>());
    try (NewestRows stored = store.newestRows();
        NewestRows.Finder now = stored.new Finder()) {
      Consumer<Event> check =
          sent -> {
            before
                .find(sent.id())
                .map(Row::event)
                .filter(first -> first.revision() < sent.revision() && !goes(first, change))
                .flatMap(first -> Hold.ofRevised(first, sent, files::isOfDataSet))
                .filter(hold -> isLacking(hold, now))
                .ifPresent(
                    hold -> {
                      found.holds.add(hold);
                      found.sources.add(sent.details().source());
                    });
            if (found.holds.size() == HOLDS_PER_BATCH) {
              found.storeHolds(stamp, store);
            }
          };
      lateIds.ifPresentOrElse(
          ids -> ids.forEach(id -> now.find(id).map(Row::event).ifPresent(check)),
          () -> extract.forEachRevising(store.patients(), check));
    }
    found.storeHolds(stamp, store);
    return found.sources;
  }

  private void storeHolds(long stamp, EventStore store) {
    if (!holds.isEmpty()) {
      var _ = store.apply(stamp, holds);
      holds.clear();
    }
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
