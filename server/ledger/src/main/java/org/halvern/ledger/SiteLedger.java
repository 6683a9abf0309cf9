package org.halvern.ledger;

import java.util.concurrent.CompletableFuture;
import org.halvern.ledger.wire.Outcome;
import org.halvern.ledger.wire.Standing;
import org.halvern.model.SiteVersion;

/**
 * The ledger as one site uses it. Every answer is as fresh as a write committed after the call, and
 * lists some of the decisions on corrections that the site has yet to log.
 */
public interface SiteLedger {
  /** The longest correction id, in characters. */
  int MAX_CORRECTION_ID_LENGTH = 200;

  /** Begins the id of a correction whose parts stand for the shares of a dealt load. */
  String DEAL_PREFIX = "dealt-load:";

  static boolean isOfDeal(Outcome outcome) {
    return outcome.getCorrectionId().startsWith(DEAL_PREFIX);
  }

  /** Tells whether the site's committed log has this running hash at this position. */
  @FunctionalInterface
  interface Lineage {
    /** Position 0 with hash 0 is the empty log, and is never asked. */
    boolean holds(long position, long hash);

    /** Refuses if the replica made something else of the entries than the ledger was told. */
    default void requireAgreement(Standing standing) {}
  }

  /**
   * Asks for a version that covers the report, and sends the names and notes that the ledger lacks.
   * Unless the answer shows that the site {@link SiteReport#isEnrolledAt must enrol} first, every
   * write up to the report's position may be acknowledged with its version. Repeating the last
   * report changes nothing, and is the way to poll for decisions and the oldest readable position.
   *
   * <p>Fails with {@link LineageRefusal} if the ledger holds a position that the caller does not,
   * and with {@code FORBIDDEN} once the site is retired. A few reports may be in flight at once.
   */
  CompletableFuture<Standing> report(SiteReport report, Lineage lineage);

  CompletableFuture<Standing> standing();

  LedgerContact contact();

  /** The site's newest version, at the furthest position that it has reported. */
  default CompletableFuture<SiteVersion> floor() {
    return standing().thenApply(SiteLedger::floorOf);
  }

  static SiteVersion floorOf(Standing standing) {
    return Messages.floor(standing);
  }

  /** The standing, whose first outcome is that of a reported part, unless that is settled. */
  CompletableFuture<Standing> findPart(long stamp);

  /**
   * Withdraws a correction for good, even one of which no part has been reported yet, unless it has
   * taken effect. The first outcome says which. Fails with {@code CONFLICT} if the correction is
   * not one of this site's.
   */
  CompletableFuture<Standing> withdraw(String correctionId);
}
