package org.halvern.ledger;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.halvern.model.SiteVersion;

/** The ledger as one site uses it. Every answer is as fresh as a write committed after the call. */
public interface SiteLedger {
  /** Tells whether the site's committed log has this running hash at this position. */
  @FunctionalInterface
  interface Lineage {
    /** Position 0 with hash 0 is the empty log, and is never asked. */
    boolean holds(long position, long hash);
  }

  /**
   * The site-local number of each patient, in order. A patient keeps its number for good. Millions
   * may be passed at once: they travel in slices that give way to other sites' reports.
   */
  CompletableFuture<int[]> register(List<String> patients);

  /**
   * Asks for a version that covers the report. It succeeds only if the ledger's position for the
   * site is then at least the report's, and is one that {@code lineage} holds; so every write up to
   * the report's position may be acknowledged with the returned version. Repeating the last report
   * changes nothing, and is the way to poll for outcomes and the oldest readable position.
   *
   * <p>Fails with {@link LineageRefusal} if the ledger holds a position that the caller does not,
   * and with {@code FORBIDDEN} once the site is retired. A few reports may be in flight at once.
   */
  CompletableFuture<Coverage> report(SiteReport report, Lineage lineage);

  /** The site's newest version. No replica may lead unless its log holds that position and hash. */
  CompletableFuture<SiteVersion> floor();

  /**
   * Withdraws a correction for good, even one of which no part has been reported yet. Fails with
   * {@code CONFLICT} if it has taken effect, or is not one of this site's.
   */
  CompletableFuture<Void> withdraw(String correctionId);
}
