package org.halvern.site.write;

import java.util.function.Supplier;
import org.halvern.model.Refusal;
import org.halvern.node.Deadline;
import org.halvern.replication.Applied;
import org.halvern.replication.Mark;
import org.halvern.replication.Replica;
import org.halvern.site.proto.Command;
import org.halvern.site.proto.Covered;
import org.halvern.site.proto.Logged;
import org.halvern.site.proto.Settlements;
import org.halvern.site.proto.Verdict;
import org.halvern.site.state.Commands;
import org.halvern.site.state.Contents;

/** The steps that writes, parts and loads share, between proposing and answering. */
public record SiteLog(Replica replica, Siblings siblings) {
  /** Commits a command that has one verdict. */
  Logged commit(Command.Builder command, Deadline deadline) {
    Applied applied = replica.propose(Commands.encode(command), deadline.left());
    return logged(applied.mark(), Commands.verdicts(applied).getFirst()).build();
  }

  static Logged.Builder logged(Mark mark, Verdict verdict) {
    return Logged.newBuilder()
        .setPosition(mark.position())
        .setHash(mark.hash())
        .setVerdict(verdict);
  }

  /**
   * Waits until the ledger covers the entry, and learns what it has decided on the site's parts.
   */
  Covered coverWithParts(Logged logged, Deadline deadline) {
    return siblings.cover(markOf(logged), true, deadline);
  }

  /**
   * Runs an attempt to log a request, and throws its refusal if it has one.
   *
   * <p>A waiting part reserves its revisions until this site's log settles it, which is some time
   * after the ledger dropped it. A client who has seen the withdrawal must not meet that stale
   * reservation, so a conflict stands only if it recurs after the ledger's decisions are logged.
   *
   * @param nextStep gives the deadline of each step after an attempt
   */
  Logged accepted(Supplier<Logged> attempt, Supplier<Deadline> nextStep) {
    Logged logged = untilJudged(attempt, nextStep.get());
    if (logged.getVerdict().hasConflict() && logged.getVerdict().getPartsWaiting()) {
      Deadline deadline = nextStep.get();
      settle(coverWithParts(logged, deadline), deadline);
      logged = untilJudged(attempt, deadline);
    }
    Verdict verdict = logged.getVerdict();
    if (verdict.hasConflict()) {
      throw new Refusal(Refusal.Kind.CONFLICT, verdict.getConflict());
    }
    if (verdict.hasTryAgain()) {
      throw new Refusal(Refusal.Kind.UNAVAILABLE, verdict.getTryAgain());
    }
    return logged;
  }

  /**
   * An attempt that was passed to a slow leader and then proposed here too is logged twice. If the
   * first copy was refused, the second learns nothing, so the request is judged again.
   */
  private static Logged untilJudged(Supplier<Logged> attempt, Deadline deadline) {
    Logged logged = attempt.get();
    while (logged.getVerdict().getTryAgain().equals(Contents.LOGGED_TWICE) && !deadline.passed()) {
      logged = attempt.get();
    }
    return logged;
  }

  /** Waits for the ledger to cover a write or a load. */
  Receipt.Saved acknowledge(Logged logged, Deadline deadline) {
    long version =
        logged.hasVersion()
            ? logged.getVersion()
            : siblings.cover(markOf(logged), false, deadline).getVersion();
    return new Receipt.Saved(version, logged.getVerdict().getStored());
  }

  /** Logs the ledger's final decisions on parts, if it has made any. */
  void settle(Covered covered, Deadline deadline) {
    Settlements.Builder settlements = Settlements.newBuilder();
    covered
        .getPartsMap()
        .forEach(
            (stamp, status) -> {
              if (status.hasDroppedBecause()) {
                settlements.addDroppedStamps(stamp);
              } else if (status.getWaitingForCount() == 0) {
                settlements.addReleasedStamps(stamp);
              }
            });
    if (settlements.getDroppedStampsCount() + settlements.getReleasedStampsCount() > 0) {
      record(Command.newBuilder().setSettlements(settlements), deadline);
    }
  }

  /** Commits a command that has no verdict. */
  void record(Command.Builder command, Deadline deadline) {
    replica.propose(Commands.encode(command), deadline.left());
  }

  private static Mark markOf(Logged logged) {
    return new Mark(logged.getPosition(), logged.getHash());
  }
}
