package org.halvern.site.write;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.halvern.ledger.Coverage;
import org.halvern.ledger.LineageRefusal;
import org.halvern.ledger.PartOutcome;
import org.halvern.ledger.SiteLedger;
import org.halvern.model.Refusal;
import org.halvern.model.SiteVersion;
import org.halvern.node.Deadline;
import org.halvern.node.rpc.Failures;
import org.halvern.replication.Mark;
import org.halvern.replication.Replica;
import org.halvern.site.proto.Covered;
import org.halvern.site.proto.PartStatus;
import org.halvern.site.state.SiteState;
import org.jspecify.annotations.Nullable;

/**
 * Reports what this replica has applied to the ledger. One report is in flight at a time, and it
 * serves everyone who waits for a position at or below its own. Any replica may report, because
 * whatever it has applied is committed.
 */
public final class Reporter {
  private static final Duration RETRY_PAUSE = Duration.ofMillis(50);
  private static final Duration LAG_ALLOWANCE = Duration.ofSeconds(2);
  private static final String LATE =
      "the ledger did not confirm the write in time; it may have lost its majority."
          + " Send the same request again";

  private final Replica replica;
  private final SiteState state;
  private final SiteLedger ledger;
  private volatile @Nullable Coverage latest;
  private volatile @Nullable Throwable lastFailure;
  private @Nullable CompletableFuture<Coverage> inFlight;

  public Reporter(Replica replica, SiteState state, SiteLedger ledger) {
    this.replica = replica;
    this.state = state;
    this.ledger = ledger;
  }

  /** Waits until a committed ledger entry covers the mark. */
  Coverage cover(Mark mark, Deadline deadline) {
    replica.await(mark, deadline.left());
    while (true) {
      Coverage known = latest;
      if (known != null
          && known.version().position() >= mark.position()
          && replica.holds(markOf(known.version()))) {
        return known;
      }
      try {
        report(deadline);
      } catch (Refusal refusal) {
        if (refusal instanceof LineageRefusal
            || refusal.kind() != Refusal.Kind.UNAVAILABLE
            || deadline.passed()) {
          throw refusal;
        }
        LockSupport.parkNanos(RETRY_PAUSE.toNanos());
      }
    }
  }

  /** Makes a report, or joins the one in flight. */
  Coverage report(Deadline deadline) {
    try {
      return deadline.await(reportInFlight(), LATE);
    } catch (LineageRefusal refusal) {
      try {
        replica.await(markOf(refusal.floor()), LAG_ALLOWANCE);
      } catch (Refusal stillMissing) {
        replica.recheckFloor();
        throw refusal;
      }
      throw new Refusal(Refusal.Kind.UNAVAILABLE, "another replica reported first");
    }
  }

  /** The site's {@link SiteLedger.Lineage}. */
  public boolean holds(long position, long hash) {
    return replica.holds(new Mark(position, hash));
  }

  /** What to tell the operator if the last report failed. */
  public Optional<String> problem() {
    return Optional.ofNullable(lastFailure)
        .map(failure -> "writes are not acknowledged: " + Failures.unwrap(failure).getMessage());
  }

  /** The position that the ledger is known to cover; -1 before its first answer. */
  long coveredPosition() {
    Coverage known = latest;
    return known == null ? -1 : known.version().position();
  }

  static Covered describe(Coverage coverage, boolean withParts) {
    Covered.Builder covered = Covered.newBuilder().setVersion(coverage.version().version());
    if (withParts) {
      coverage.outcomes().forEach((stamp, outcome) -> covered.putParts(stamp, describe(outcome)));
    }
    return covered.build();
  }

  private static PartStatus describe(PartOutcome outcome) {
    PartStatus.Builder status = PartStatus.newBuilder();
    return switch (outcome) {
      case PartOutcome.Waiting waiting -> status.addAllWaitingFor(waiting.waitingFor()).build();
      case PartOutcome.Dropped dropped -> status.setDroppedBecause(dropped.reason()).build();
      case PartOutcome.Released _ -> status.build();
    };
  }

  private synchronized CompletableFuture<Coverage> reportInFlight() {
    if (inFlight == null || inFlight.isDone()) {
      inFlight =
          ledger
              .report(state.contents().progress(), this::holds)
              .thenApply(
                  coverage -> {
                    latest = coverage;
                    return coverage;
                  })
              .whenComplete((_, failure) -> lastFailure = failure);
    }
    return inFlight;
  }

  private static Mark markOf(SiteVersion version) {
    return new Mark(version.position(), version.hash());
  }
}
