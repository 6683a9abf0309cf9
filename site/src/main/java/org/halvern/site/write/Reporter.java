package org.halvern.site.write;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.halvern.ledger.Coverage;
import org.halvern.ledger.LineageRefusal;
import org.halvern.ledger.PartOutcome;
import org.halvern.ledger.SiteLedger;
import org.halvern.ledger.SiteReport;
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
 * Reports what this replica has applied to the ledger. A report in flight serves everyone who waits
 * for a position at or below its own, and a few may be in flight. Any replica may report, because
 * whatever it has applied is committed.
 */
public final class Reporter {
  /** One for each of the writer's entries in flight, and one for parts and loads. */
  static final int MAX_IN_FLIGHT = 5;

  private static final Duration RETRY_PAUSE = Duration.ofMillis(50);
  private static final Duration LAG_ALLOWANCE = Duration.ofSeconds(2);
  private static final String LATE =
      "the ledger did not confirm the write in time; it may have lost its majority."
          + " Send the same request again";

  private record Sent(long position, CompletableFuture<Coverage> answer) {}

  private final Replica replica;
  private final SiteState state;
  private final SiteLedger ledger;
  private volatile @Nullable Coverage latest;
  private volatile @Nullable Throwable lastFailure;
  private final List<Sent> inFlight = new ArrayList<>();
  private long sentReports;
  private long latestNumber;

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
      if (known != null && covers(known, mark)) {
        return known;
      }
      try {
        Coverage answer = report(mark.position(), deadline);
        if (covers(answer, mark)) {
          return answer;
        }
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

  private boolean covers(Coverage coverage, Mark mark) {
    return coverage.version().position() >= mark.position()
        && replica.holds(markOf(coverage.version()));
  }

  /** Makes a report, or joins one in flight. */
  Coverage report(Deadline deadline) {
    return report(0, deadline);
  }

  private Coverage report(long position, Deadline deadline) {
    try {
      return deadline.await(reportInFlight(position), LATE);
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

  /** A report that reaches the position or, if too many are in flight, the oldest of those. */
  private synchronized CompletableFuture<Coverage> reportInFlight(long position) {
    inFlight.removeIf(sent -> sent.answer.isDone());
    for (Sent sent : inFlight) {
      if (sent.position >= position) {
        return sent.answer;
      }
    }
    if (inFlight.size() >= MAX_IN_FLIGHT) {
      return inFlight.getFirst().answer;
    }
    SiteReport progress = state.contents().progress();
    long number = ++sentReports;
    CompletableFuture<Coverage> answer =
        ledger
            .report(progress, this::holds)
            .thenApply(coverage -> noteAnswer(number, coverage))
            .whenComplete((_, failure) -> lastFailure = failure);
    inFlight.add(new Sent(progress.position(), answer));
    return answer;
  }

  private synchronized Coverage noteAnswer(long reportNumber, Coverage coverage) {
    if (reportNumber > latestNumber) {
      latestNumber = reportNumber;
      latest = coverage;
    }
    return coverage;
  }

  private static Mark markOf(SiteVersion version) {
    return new Mark(version.position(), version.hash());
  }
}
