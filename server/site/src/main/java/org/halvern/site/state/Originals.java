package org.halvern.site.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.halvern.formats.source.CorrectedIds;
import org.halvern.formats.source.Original;
import org.halvern.formats.source.SourceNames;
import org.halvern.formats.source.StoredIds;
import org.halvern.model.Event;
import org.halvern.storage.EventStore;
import org.halvern.storage.NewestRows;
import org.halvern.storage.NewestRows.Row;

/**
 * What one write's corrections replace, as far as later loads of a data set need to know.
 *
 * @param rows the {@link Original}s to store with the write
 * @param sources those that have an event corrected
 */
record Originals(List<Event> rows, Set<String> sources) {
  static final Originals NONE = new Originals(List.of(), Set.of());

  static Originals of(List<Event> write, EventStore store) {
    List<String> ids =
        write.stream()
            .filter(event -> event.revision() > 1 && CorrectedIds.mayBeOfDataSet(event.id()))
            .map(Event::id)
            .distinct()
            .toList();
    if (ids.isEmpty()) {
      return NONE;
    }
    var found = new Originals(new ArrayList<>(), new TreeSet<>());
    try (NewestRows stored = store.newestRows();
        NewestRows.Finder finder = stored.new Finder()) {
      ids.forEach(id -> finder.find(id).ifPresent(row -> found.note(row.event(), finder)));
    }
    return found;
  }

  private void note(Event old, NewestRows.Finder finder) {
    if (StoredIds.isLegacy(old)) {
      sources.add(SourceNames.LEGACY);
    } else if (Original.isDue(old)) {
      sources.add(old.details().source());
      Original.of(old.id(), old)
          .rowAfter(finder.find(Original.rowIdOf(old.id())).map(Row::event))
          .ifPresent(rows::add);
    }
  }
}
