package org.halvern.site.source;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import org.halvern.formats.source.Original;
import org.halvern.formats.source.SourceNames;
import org.halvern.site.state.RowFields;
import org.halvern.storage.NewestRows;
import org.halvern.storage.NewestRows.Row;

/**
 * What sources held when they were unloaded, so that a reload is judged as a refresh would be. All
 * of it is there until the older snapshots expire. Safe for many threads.
 */
final class UnloadedRows {
  private final Map<String, Long> lastUnloads = new TreeMap<>();

  /** The newest first. */
  private final List<Long> stamps;

  UnloadedRows(LoadRequest request, NewestRows stored) {
    var all = new TreeSet<Long>(Comparator.reverseOrder());
    request
        .sources()
        .forEach(
            (name, source) -> {
              for (long stamp : source.getEraseAtList()) {
                // Only an unload empties a source's corrections.
                if (name.equals(SourceNames.correctionsOf(name)) && stored.hasAllRemovedAt(stamp)) {
                  all.add(stamp);
                  lastUnloads.merge(SourceNames.shown(name), stamp, Math::max);
                }
              }
            });
    stamps = List.copyOf(all);
  }

  /** Their stamps, by the sources' names. */
  Map<String, Long> lastUnloads() {
    return lastUnloads;
  }

  Optional<Row> find(NewestRows.Finder finder, String id) {
    return stamps.isEmpty()
        ? Optional.empty()
        : stamps.stream().flatMap(stamp -> finder.findRemovedAt(stamp, id).stream()).findFirst();
  }

  /** A correction that came after the unload got none, but then its row was still there. */
  Optional<Original> originalOf(NewestRows.Finder finder, String id) {
    return find(finder, Original.rowIdOf(id))
        .map(Row::event)
        .flatMap(Original::in)
        .or(
            () ->
                find(finder, id)
                    .map(Row::event)
                    .filter(row -> Original.isDue(row) || Original.isOfExtract(row))
                    .map(RowFields::originalOf));
  }
}
