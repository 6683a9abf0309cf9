package org.halvern.site.source;

import com.google.common.collect.Sets;
import java.util.Collections;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.halvern.formats.source.CorrectedIds;
import org.halvern.formats.source.Original;
import org.halvern.formats.source.SourceNames;
import org.halvern.site.state.UnloadedRows;
import org.halvern.storage.NewestRows;
import org.halvern.storage.NewestRows.Row;
import org.halvern.storage.SourceRows;

/**
 * Finds the corrections that may bear on a load. A feed leaves millions of revised events, so an
 * event file starts from its own source's rows, which tell of each correction of theirs.
 */
record CorrectionScan(LoadRequest request, NewestRows stored, UnloadedRows unloaded) {
  /** Passes on, once each, at least all such stored rows past revision 1 that have a wanted id. */
  void forEach(Predicate<String> wanted, Consumer<Row> action) {
    if (mayMeetAny()) {
      stored.scanCorrections(wanted, action, _ -> {});
      return;
    }
    NewestRows.Marks passed = stored.new Marks();
    try (NewestRows.Finder finder = stored.new Finder()) {
      forEachIdOfSource(
          id -> {
            if (wanted.test(id)) {
              finder
                  .find(id)
                  .filter(row -> row.event().revision() > 1 && passed.add(row))
                  .ifPresent(action);
            }
          });
    }
  }

  /** Corrected ids of data sets that are known to be other sources', found without a look-up. */
  IdSet ofOtherSources() {
    var ids = new IdSet();
    if (mayMeetAny()) {
      Set<String> names = ownNames();
      stored.forEachStoredId(
          correctionsOf(name -> !names.contains(name)).retractions().tagged(Original.TAG),
          id -> Original.idsIn(id).stream().filter(CorrectedIds::mayBeOfDataSet).forEach(ids::add));
    }
    return ids;
  }

  private Set<String> ownNames() {
    return Sets.union(Set.of(request.name()), request.lineage().formerNames());
  }

  private static SourceRows correctionsOf(Predicate<String> sources) {
    return SourceRows.ofSources(
        name ->
            name.equals(SourceNames.correctionsOf(name)) && sources.test(SourceNames.shown(name)));
  }

  /** Whether a correction may concern it even though no row of its source tells of that. */
  private boolean mayMeetAny() {
    return request.isDataSet() || request.isDealt() || request.replacesLegacy();
  }

  private void forEachIdOfSource(Consumer<String> action) {
    // Unloaded rows may come again under any name.
    Set<String> names =
        request.mayReloadUnloaded()
            ? Sets.union(ownNames(), unloaded.lastUnloads().keySet())
            : ownNames();
    SourceRows corrections = correctionsOf(names::contains);
    if (request.holdsRows()
        && !request.removesRows()
        && Collections.disjoint(names, unloaded.lastUnloads().keySet())) {
      // What only adds can bring back a row that has left, and no more.
      stored.scan(
          corrections.retractions().tagged(Original.TAG).where(Original::hasLeftIn),
          stored.new Marks(),
          _ -> true,
          row -> Original.in(row.event()).map(Original::id).ifPresent(action));
      return;
    }
    Consumer<String> orItsEvents = id -> Original.idsIn(id).forEach(action);
    stored.forEachId(corrections, /* onlyGone= */ false, orItsEvents);
    stored.forEachId(SourceRows.ofSources(names::contains), /* onlyGone= */ true, action);
  }
}
