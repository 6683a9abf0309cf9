package org.halvern.site.write;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntSupplier;
import org.halvern.ledger.SiteReport;
import org.halvern.ledger.wire.Outcome;
import org.halvern.ledger.wire.Standing;
import org.halvern.node.Deadline;
import org.halvern.replication.Mark;
import org.halvern.site.proto.Command;
import org.halvern.site.proto.HoldLoad;
import org.halvern.site.proto.RefusalStep;
import org.halvern.site.proto.WithdrawalsState;
import org.halvern.site.state.Contents;
import org.halvern.site.state.RefusedRequests;
import org.halvern.site.state.SiteState;

/**
 * The leader's chores. They start from the replicated state alone, so a new leader finishes what a
 * dead replica began, and two leaders at once do no harm.
 */
public final class LeaderChores {
  /** How often a site with nothing to report asks which of its versions have expired. */
  private static final Duration IDLE_REPORT_INTERVAL = Duration.ofSeconds(15);

  /** A command pledges all shares within moments, and other loads wait meanwhile. */
  private static final Duration LONGEST_PLEDGE = Duration.ofSeconds(20);

  /** An erasure waits for all loads, so then an orphan is dropped so many times sooner. */
  private static final int HASTE_FOR_ERASURE = 6;

  private final SiteLog log;
  private final SiteState state;
  private final Reporter reporter;
  private final IntSupplier ledgerEpoch;
  private final Duration orphanAge;
  private final Map<HoldLoad, Stopwatch> silences = new HashMap<>();
  private Deadline idleReport = Deadline.now();
  private String lastDeal = "";
  private Deadline endOfDeal = Deadline.now();
  private long watchedPeriod = -1;
  private Deadline endOfPeriod = Deadline.now();

  /**
   * @param ledgerEpoch the highest that this replica has heard of
   * @param orphanAge a prepared load that nobody adopts or holds on to for this long is dropped.
   *     Dropping one too early only makes its client send it again.
   */
  public LeaderChores(
      SiteLog log,
      SiteState state,
      Reporter reporter,
      IntSupplier ledgerEpoch,
      Duration orphanAge) {
    this.ledgerEpoch = ledgerEpoch;
    this.log = log;
    this.state = state;
    this.reporter = reporter;
    this.orphanAge = orphanAge;
  }

  /** Does whatever is due. For one thread. */
  public void tidy() {
    if (log.replica().isLeader()) {
      Contents contents = state.contents();
      Deadline deadline = Deadline.after(EventWriter.TIMEOUT);
      dropOrphans(contents, deadline);
      report(contents, deadline);
      respell(contents, deadline);
      contents.notes().waitingShare().ifPresent(share -> withdrawIfOld(share, deadline));
      ageRefusals(contents.finished().refused(), deadline);
    } else {
      idleReport = Deadline.now();
    }
  }

  /**
   * Covers entries that no client waits for any more: a durable part must take effect by itself.
   */
  private void report(Contents contents, Deadline deadline) {
    SiteReport progress = contents.reportable();
    boolean idleReportDue = idleReport.passed();
    if (!idleReportDue
        && !reporter.isAhead(progress)
        && contents.notes().waitingCount() == 0
        && !contents.isRecovering()
        && progress.enrolment().getEpoch() >= ledgerEpoch.getAsInt()) {
      return;
    }
    Standing coverage = reporter.report(deadline);
    Optional<Mark> settled = log.settle(coverage, deadline);
    while (settled.isPresent()) {
      settled = log.settle(reporter.cover(settled.get(), deadline), deadline);
    }
    if (idleReportDue) {
      long oldest = coverage.getOldestReadablePosition();
      if (oldest > contents.expiredBefore()) {
        log.record(Command.newBuilder().setExpireBefore(oldest), deadline);
      }
      idleReport = Deadline.after(IDLE_REPORT_INTERVAL);
    }
  }

  /** Any entry of this release does it. This one gives no version unless some text changes. */
  private void respell(Contents contents, Deadline deadline) {
    if (contents.mayHaveOldSpellingsAt(contents.progress().position())) {
      idleReport = Deadline.now();
      Mark mark =
          log.record(Command.newBuilder().setExpireBefore(contents.expiredBefore()), deadline);
      log.replica().await(mark, deadline.left());
      report(contents, deadline);
    }
  }

  private void withdrawIfOld(Outcome share, Deadline deadline) {
    if (!share.getCorrectionId().equals(lastDeal)) {
      lastDeal = share.getCorrectionId();
      endOfDeal = Deadline.after(Comparators.min(orphanAge, LONGEST_PLEDGE));
    } else if (endOfDeal.passed()) {
      var _ = log.withdraw(lastDeal, deadline);
    }
  }

  private void ageRefusals(RefusedRequests refused, Deadline deadline) {
    long period = refused.period();
    if (period != watchedPeriod) {
      watchedPeriod = period;
      endOfPeriod = Deadline.after(RefusedRequests.PERIOD);
    } else if (endOfPeriod.passed() && !refused.isEmpty()) {
      var end = RefusalStep.newBuilder().setEndsPeriod(period);
      log.record(Command.newBuilder().setRefusals(end), deadline);
    }
  }

  private void dropOrphans(Contents contents, Deadline deadline) {
    List<HoldLoad> prepared = contents.loads().prepared();
    WithdrawalsState erasure = contents.withdrawals().progress();
    boolean erasureWaits = erasure.getOrderedAt() > erasure.getScrubbedThrough();
    silences.keySet().retainAll(prepared);
    for (HoldLoad load : prepared) {
      Duration silence = silences.computeIfAbsent(load, _ -> Stopwatch.createStarted()).elapsed();
      // A load that a replica still works on cannot be renewed yet.
      if (silence.compareTo(orphanAge) >= 0
          || (erasureWaits
              && silence.multipliedBy(HASTE_FOR_ERASURE).compareTo(orphanAge) >= 0
              && !log.siblings().anyLoads())) {
        log.record(Command.newBuilder().setDropLoad(load.getLoadId()), deadline);
      }
    }
  }
}
