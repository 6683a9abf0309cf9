package org.halvern.site.state;

import java.util.Comparator;
import java.util.Optional;
import java.util.OptionalLong;
import org.halvern.ledger.SiteLedger;
import org.halvern.ledger.wire.Standing;
import org.halvern.model.Refusal;
import org.halvern.model.SiteVersion;
import org.halvern.replication.Mark;
import org.halvern.replication.Replica;

/**
 * Holds this replica's {@link VerdictHashes} against the one that the ledger was told with the
 * newest acknowledged write, and has the replica stand aside while they differ. So the replica that
 * acknowledged is right, however many others agree with each other. Safe for many threads.
 */
public final class VerdictCheck implements SiteLedger.Lineage {
  /** The ledger's answers may overtake each other. */
  private static final Comparator<Standing> BY_AGE =
      Comparator.comparingInt(Standing::getEpoch)
          .thenComparingInt(Standing::getLosses)
          .thenComparingLong(standing -> standing.getFloor().getPosition())
          .thenComparing(standing -> standing.getVerdicts() != 0);

  private static final int NO_HISTORY = -1;

  private final Replica replica;
  private final SiteState state;
  private Standing newest = Standing.getDefaultInstance();
  private volatile long comparedThrough;
  private volatile boolean hasOtherVerdicts;
  private volatile boolean hasOtherPatients;
  private volatile boolean isSuspect;

  /** The ledger's list of the site's patients that a query found to be in another order. */
  private volatile int otherHistory = NO_HISTORY;

  public VerdictCheck(Replica replica, SiteState state) {
    this.replica = replica;
    this.state = state;
  }

  /**
   * Whether contents that hold the version's entries made the same of them. The version may be of a
   * history that was given up, so only the ledger's next answer makes the replica stand aside.
   */
  public boolean admits(Contents contents, SiteVersion version) {
    OptionalLong own = contents.verdictsAt(version.position());
    if (version.verdicts() == 0 || own.isEmpty()) {
      return true;
    } else if (own.getAsLong() != version.verdicts()) {
      isSuspect = true;
      return false;
    }
    comparedThrough = Math.max(comparedThrough, version.position());
    return true;
  }

  public void noteOtherPatients(SiteVersion version) {
    otherHistory = Math.max(otherHistory, version.history());
    isSuspect = true;
  }

  /** Whether the ledger should be asked without delay. */
  public boolean isInDoubt() {
    return isSuspect || objects();
  }

  /** Whether there are changes that no report, query or answer of the ledger has covered here. */
  public boolean isBehind() {
    return state.contents().reportable().position() > comparedThrough;
  }

  public boolean objects() {
    return hasOtherVerdicts || hasOtherPatients;
  }

  @Override
  public boolean holds(long position, long hash) {
    return replica.holds(new Mark(position, hash));
  }

  @Override
  public void requireAgreement(Standing standing) {
    compare(standing);
    if (objects()) {
      throw new Refusal(
          Refusal.Kind.UNAVAILABLE, "this replica differs from what the site has acknowledged");
    }
  }

  /** Takes any answer of the ledger. */
  public synchronized void compare(Standing standing) {
    if (!standing.hasFloor() || BY_AGE.compare(standing, newest) < 0) {
      return;
    }
    newest = standing;
    isSuspect = false;
    if (standing.getVerdicts() == 0) {
      hasOtherVerdicts = false;
    } else {
      long position = standing.getFloor().getPosition();
      ownAt(new Mark(position, standing.getFloor().getHash()))
          .ifPresent(
              own -> {
                hasOtherVerdicts = own != standing.getVerdicts();
                comparedThrough = position;
              });
    }
    hasOtherPatients =
        standing.getVersion().getHistory() == otherHistory && !standing.getLossPending();
    replica.setObjection(
        Optional.of(
                hasOtherVerdicts
                    ? "it has not given its log's entries the verdicts that were acknowledged"
                    : "it has numbered its patients otherwise than the ledger was told")
            .filter(_ -> objects()));
  }

  /** Empty unless it is applied, and no restore falls between the looks. */
  private OptionalLong ownAt(Mark mark) {
    try {
      Contents contents = state.contents();
      return contents.progress().position() >= mark.position()
              && replica.holds(mark)
              && !contents.isReplaced()
          ? contents.verdictsAt(mark.position())
          : OptionalLong.empty();
    } catch (Refusal loading) {
      return OptionalLong.empty();
    }
  }
}
