package org.halvern.site.write;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.halvern.ledger.LineageRefusal;
import org.halvern.ledger.SiteLedger;
import org.halvern.ledger.SiteReport;
import org.halvern.ledger.wire.Enrolment;
import org.halvern.ledger.wire.Enrolments;
import org.halvern.ledger.wire.Standing;
import org.halvern.model.Refusal;
import org.halvern.model.SiteVersion;
import org.halvern.node.Deadline;
import org.halvern.node.rpc.Failures;
import org.halvern.replication.Mark;
import org.halvern.replication.Replica;
import org.halvern.site.proto.Command;
import org.halvern.site.state.Commands;
import org.halvern.site.state.Contents;
import org.halvern.site.state.SiteState;
import org.halvern.site.state.VerdictCheck;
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

  private record Sent(long position, CompletableFuture<Standing> answer) {}

  private final Replica replica;
  private final SiteState state;
  private final SiteLedger ledger;
  private final LostMerges lostMerges;
  private final VerdictCheck check;
  private volatile @Nullable Standing latest;
  private volatile @Nullable Throwable lastFailure;
  private final List<Sent> inFlight = new ArrayList<>();
  private long sentReports;
  private long latestNumber;

  public Reporter(
      Replica replica,
      SiteState state,
      SiteLedger ledger,
      LostMerges lostMerges,
      VerdictCheck check) {
    this.lostMerges = lostMerges;
    this.check = check;
    this.replica = replica;
    this.state = state;
    this.ledger = ledger;
  }

  /** Waits until a committed ledger entry covers every change up to the mark. */
  Standing cover(Mark mark, Deadline deadline) {
    replica.await(mark, deadline.left());
    long lastChange = lastChangeThrough(mark);
    while (true) {
      Standing known = latest;
      if (known != null && covers(known, mark.position())) {
        return known;
      }
      try {
        Standing answer = report(lastChange, deadline);
        if (covers(answer, lastChange)) {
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

  boolean isCutOff() {
    return ledger.contact().isLost();
  }

  private long lastChangeThrough(Mark mark) {
    Contents contents = state.contents();
    // A replica that has just gone back to its checkpoint cannot tell.
    return contents.progress().position() < mark.position()
        ? mark.position()
        : Math.min(mark.position(), contents.reportable().position());
  }

  private boolean covers(Standing coverage, long position) {
    return coverage.getFloor().getPosition() >= position
        && check.holds(coverage.getFloor().getPosition(), coverage.getFloor().getHash());
  }

  /** Makes a report, or joins one in flight. */
  Standing report(Deadline deadline) {
    return report(0, deadline);
  }

  private Standing report(long position, Deadline deadline) {
    try {
      return deadline.await(reportInFlight(position), LATE);
    } catch (LineageRefusal refusal) {
      try {
        replica.await(markOf(refusal.floor()), deadline.leftAtMost(LAG_ALLOWANCE));
      } catch (Refusal stillMissing) {
        replica.recheckFloor();
        throw refusal;
      }
      throw new Refusal(Refusal.Kind.UNAVAILABLE, "another replica reported first");
    }
  }

  /** What to tell the operator if the last report failed. */
  public Optional<String> problem() {
    return Optional.ofNullable(lastFailure)
        .map(failure -> "writes are not acknowledged: " + Failures.unwrap(failure).getMessage());
  }

  /** The digest of the ledger's list at the last report, unless that failed. */
  OptionalLong withdrawalsAtLedger() {
    Standing known = latest;
    return known == null || lastFailure != null
        ? OptionalLong.empty()
        : OptionalLong.of(known.getWithdrawals());
  }

  /** Whether the ledger may lack something that this replica has applied. */
  boolean isAhead(SiteReport progress) {
    Standing known = latest;
    return known == null
        || lastFailure != null
        || known.getFloor().getPosition() < progress.position()
        || known.getMaySpellOtherwise()
        || known.getOutcomesCount() > 0;
  }

  /** A report that reaches the position or, if too many are in flight, the oldest of those. */
  private synchronized CompletableFuture<Standing> reportInFlight(long position) {
    inFlight.removeIf(sent -> sent.answer.isDone());
    for (Sent sent : inFlight) {
      if (sent.position >= position) {
        return sent.answer;
      }
    }
    if (inFlight.size() >= MAX_IN_FLIGHT) {
      return inFlight.getFirst().answer;
    }
    Contents contents = state.contents();
    SiteReport reportable = contents.reportable();
    SiteReport progress = position > reportable.position() ? contents.progress() : reportable;
    long number = ++sentReports;
    CompletableFuture<Standing> answer =
        send(progress)
            .thenCompose(
                standing ->
                    progress.isEnrolledAt(standing)
                        ? CompletableFuture.completedFuture(standing)
                        : CompletableFuture.supplyAsync(
                            () -> enrolAndReport(standing), Thread::startVirtualThread))
            .thenApply(coverage -> noteAnswer(number, coverage))
            .whenComplete((_, failure) -> lastFailure = failure);
    inFlight.add(new Sent(progress.position(), answer));
    return answer;
  }

  /**
   * Logs which ledger the site reports to. The entry follows every write that an earlier ledger
   * acknowledged, so a report that covers it covers those.
   */
  private Standing enrolAndReport(Standing standing) {
    Enrolment logged = state.contents().progress().enrolment();
    if (!standing.getDoubt().isEmpty()) {
      throw new Refusal(Refusal.Kind.UNAVAILABLE, standing.getDoubt());
    }
    if (Enrolments.contradicts(logged, standing.getLedgerId(), standing.getEpoch())) {
      throw new Refusal(
          Refusal.Kind.UNAVAILABLE,
          "this site has reported to another ledger; an admin must run \"halvern rebuild-ledger\"");
    }
    Enrolment next = Enrolments.at(standing);
    Command.Builder command = Command.newBuilder().setEnrolment(next.toByteString());
    lostMerges.dueWith(next, state.contents()).ifPresent(command::setMergesAtLoss);
    if (command.hasMergesAtLoss() && !replica.hasSwitched()) {
      throw new Refusal(
          Refusal.Kind.UNAVAILABLE, "this site can recover once all its replicas run this release");
    }
    byte[] entry = Commands.encode(command, replica);
    replica.await(replica.propose(entry, EventWriter.TIMEOUT).mark(), EventWriter.TIMEOUT);
    SiteReport progress = state.contents().reportable();
    Standing answer = send(progress).join();
    if (!progress.isEnrolledAt(answer)) {
      throw new Refusal(Refusal.Kind.UNAVAILABLE, "the ledger is being rebuilt");
    }
    return answer;
  }

  private CompletableFuture<Standing> send(SiteReport progress) {
    return ledger.report(progress.withExpiredBefore(state.contents().expiredBefore()), check);
  }

  private synchronized Standing noteAnswer(long reportNumber, Standing coverage) {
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
