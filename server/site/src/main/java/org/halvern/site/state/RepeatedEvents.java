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

/** Remembers that a write was acknowledged for events which a source had stored already. */
final class RepeatedEvents {
  private RepeatedEvents() {}

  /** For a write that has been applied. Returns the sources whose events have gained a holder. */
  static Set<String> hold(long stamp, List<Event> write, EventStore store) {
    Set<String> sources = new TreeSet<>();
    List<Event> holds = new ArrayList<>();
    try (NewestRows stored = store.newestRows();
        NewestRows.Finder finder = stored.new Finder()) {
      for (Event sent : write) {
        Event first = finder.find(sent.id()).map(Row::event).orElse(sent);
        Optional<Event> hold = HolderRows.of(sent, first);
        if (hold.isPresent() && !hold.equals(finder.find(hold.get().id()).map(Row::event))) {
          holds.add(hold.get());
          sources.add(first.details().source());
        }
      }
    }
    if (!holds.isEmpty()) {
      var _ = store.apply(stamp, holds);
    }
    return sources;
  }
}
