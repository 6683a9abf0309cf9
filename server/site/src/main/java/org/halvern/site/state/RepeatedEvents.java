package org.halvern.site.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.halvern.formats.source.HolderRows;
import org.halvern.model.Event;
import org.halvern.storage.EventStore;
import org.halvern.storage.NewestRows;
import org.halvern.storage.NewestRows.Row;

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
                ? Optional.of(sent).filter(_ -> waits && !sent.deleted()).map(HolderRows::of)
                : HolderRows.of(sent, first, /* isOfDataSet= */ false);
        if (hold.isPresent()
            && finder
                .find(hold.get().id())
                .filter(row -> row.event().revision() >= sent.revision())
                .isEmpty()) {
          found.holds.add(hold.get());
          if (first != null && !isNew) {
            found.sources.add(first.details().source());
          }
        }
      }
    }
    return found;
  }
}
