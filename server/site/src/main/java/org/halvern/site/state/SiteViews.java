package org.halvern.site.state;

import java.time.Duration;
import org.halvern.model.SiteVersion;
import org.halvern.replication.Mark;
import org.halvern.storage.CorruptStoreException;
import org.halvern.storage.StoreView;

/** How queries and exports read a replica. It needs no leader and no ledger. */
public interface SiteViews extends StoreCache {
  /**
   * The site's contents at a version, once this replica has applied it. The caller closes the view.
   *
   * @throws org.halvern.model.Refusal {@code UNAVAILABLE} if the replica is not serving, holds
   *     another history or still lags after {@code timeout}; {@code EXPIRED} if the version is gone
   */
  StoreView open(SiteVersion version, Duration timeout);

  /** For when there is no ledger: all that this replica has applied, once that holds the mark. */
  StoreView openApplied(Mark acknowledged, Duration timeout);

  /** The rows of the correction parts that the log had not settled by a version that is open. */
  long rowsWaitingAt(SiteVersion version);

  /** A query that knows of fewer erased patients must not use the views that were opened so far. */
  int erasedPatients();

  /** False while the replica starts, rejoins, or holds less than its site has acknowledged. */
  boolean isServing();

  /** Says that the ledger's directory has the version's patients in another order. */
  void reportOtherPatients(SiteVersion version);

  /** All that this replica holds, even while it stands aside. The caller closes it. */
  StoreView openOwn(Duration timeout);

  /** Whether this replica has passed the version in another history, so that no wait will help. */
  boolean contradicts(SiteVersion version);

  /** Says that a read met a corrupt file. The replica stops serving and repairs itself. */
  void reportDamage(CorruptStoreException found);
}
