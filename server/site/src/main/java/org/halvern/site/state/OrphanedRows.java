package org.halvern.site.state;

import java.util.function.Consumer;
import org.halvern.formats.source.FormerValue;
import org.halvern.formats.source.Hold;
import org.halvern.storage.EventStore;
import org.halvern.storage.NewestRows;
import org.halvern.storage.NewestRows.Row;
import org.halvern.storage.SourceRows;

/**
 * The rule by which a purge of release 0.5 or 0.6 takes holders' rows and former values: all go
 * whose events are gone. Later purges take the {@link ErasedControlRows}.
 *
 * <p>Looking all of them up takes long on an old site, and release 0.6 then logged the same purge
 * again and again. So a search is skipped where it is sure to find nothing, which changes no
 * result. For the thread that applies.
 */
final class OrphanedRows {
  private static final SourceRows OF_EVENTS =
      SourceRows.ALL.retractions().tagged(Hold.TAG, FormerValue.TAG);

  private final EventStore store;

  // The last search, and the store's losses before it.
  private long searchedAt = -1;
  private long losses;

  OrphanedRows(EventStore store) {
    this.store = store;
  }

  void purge(long stamp, long expiredBefore) {
    boolean onlyNewOnes = searchedAt >= expiredBefore && losses == store.losses();
    long bornAfter = onlyNewOnes ? searchedAt : -1;
    losses = store.losses();
    store.purgeAlso(stamp, stored -> find(stored, bornAfter));
    searchedAt = stamp;
  }

  private static NewestRows.Marks find(NewestRows stored, long bornAfter) {
    NewestRows.Marks found = stored.new Marks();
    try (NewestRows.Finder finder = stored.new Finder()) {
      Consumer<Row> check =
          row ->
              ErasedControlRows.eventIdOf(row)
                  .filter(id -> finder.findWithWaiting(id).isEmpty())
                  .ifPresent(_ -> found.add(row));
      stored.scanBornAfter(
          bornAfter,
          OF_EVENTS,
          row -> {
            check.accept(row);
            return true;
          });
      stored.scanWaiting(OF_EVENTS, check);
    }
    return found;
  }
}
