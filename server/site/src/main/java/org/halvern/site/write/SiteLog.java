package org.halvern.site.write;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.halvern.ledger.SiteLedger;
import org.halvern.ledger.wire.Outcome;
import org.halvern.ledger.wire.Standing;
import org.halvern.model.Refusal;
import org.halvern.node.Deadline;
import org.halvern.replication.Applied;
import org.halvern.replication.Mark;
import org.halvern.replication.Replica;
import org.halvern.site.proto.Command;
import org.halvern.site.proto.Decisions;
import org.halvern.site.proto.Logged;
import org.halvern.site.proto.Verdict;
import org.halvern.site.state.Commands;
import org.halvern.site.state.RefusedRequests;

/** The steps that writes, parts and loads share, between proposing and answering. */
public record SiteLog(Replica replica, Siblings siblings, SiteLedger ledger) {
  static final String LEDGER_LATE =
      "the ledger did not answer in time; send the same request again";

  /** With the time that it takes to miss a leader, it is within the promised 10 s. */
  private static final Duration MOST_WITHOUT_LEADER = Duration.ofSeconds(6);

  /** One try to log a request. */
  interface Attempt {
    /**
     * @param followsDecisions whether a conflict is final even if parts wait
     */
    Logged run(boolean followsDecisions);
  }

  /** Commits a command that has one verdict. */
  Logged commit(Command.Builder command, Deadline deadline) {
    return logged(replica.propose(Commands.encode(command, replica), deadline.left()));
  }

  /** Likewise, for one with a far deadline, which only a site that has its majority may use up. */
  Logged commitLarge(Command.Builder command, Deadline deadline) {
    return logged(
        replica.proposeWhileLed(
            Commands.encodeLarge(command, replica), deadline.left(), MOST_WITHOUT_LEADER));
  }

  private static Logged logged(Applied applied) {
    return logged(applied.mark(), Commands.verdicts(applied).getFirst()).build();
  }

  static Logged.Builder logged(Mark mark, Verdict verdict) {
    return Logged.newBuilder()
        .setPosition(mark.position())
        .setHash(mark.hash())
        .setVerdict(verdict);
  }

  /**
   * Runs attempts to log a request until one is judged, and throws its refusal if it has one.
   *
   * <p>An attempt that was passed to a leader and then to its successor may be logged twice. If the
   * first copy was refused, the second learns nothing.
   *
   * <p>A waiting part reserves its revisions until this site's log settles it, which is some time
   * after the ledger dropped it. A client who has seen the withdrawal must not meet that stale
   * reservation, so a conflict stands only if it recurs after the ledger's decisions are logged.
   *
   * @param nextStep gives the deadline of each step after an attempt
   */
  Logged accepted(Attempt attempt, Supplier<Deadline> nextStep) {
    boolean decisionsLogged = false;
    while (true) {
      Logged logged = attempt.run(decisionsLogged);
      Verdict verdict = logged.getVerdict();
      switch (verdict.getKindCase()) {
        case LOGGED_TWICE -> {
          if (nextStep.get().passed()) {
            throw new Refusal(Refusal.Kind.UNAVAILABLE, "the request was logged twice");
          }
        }
        case CONFLICT -> {
          if (decisionsLogged || !verdict.getPartsWaiting()) {
            throw refusalOf(verdict);
          }
          logDecisions(markOf(logged), nextStep.get());
          decisionsLogged = true;
        }
        case TRY_AGAIN -> throw new Refusal(Refusal.Kind.UNAVAILABLE, verdict.getTryAgain());
        case STORED, PART_STAMP, SOURCE_CHANGED, FORGOTTEN, KIND_NOT_SET -> {
          return logged;
        }
      }
    }
  }

  /** A 409 says that no copy will be saved, so only a conflict that is remembered gets one. */
  static Refusal refusalOf(Verdict conflict) {
    return conflict.getNotRemembered()
        ? new Refusal(
            Refusal.Kind.TOO_LARGE,
            ("%s. The site has refused %,d requests within a day and can remember no more, so an"
                    + " earlier copy that had no answer may still be saved")
                .formatted(conflict.getConflict(), RefusedRequests.MOST))
        : new Refusal(Refusal.Kind.CONFLICT, conflict.getConflict());
  }

  /** A replica of release 0.6.0 would not remember it, and so would judge its copies otherwise. */
  long numberOf(RequestId request) {
    return replica.hasSwitched() ? request.number() : 0;
  }

  /** The ledger gives its decisions in pages, and the next once it has been told of the last. */
  private void logDecisions(Mark after, Deadline deadline) {
    Optional<Mark> settled = Optional.of(after);
    while (settled.isPresent()) {
      siblings.cover(settled.get(), deadline);
      settled = settle(deadline.await(ledger.standing(), LEDGER_LATE), deadline);
    }
  }

  /** Waits for the ledger to cover a write or a load. */
  Receipt.Saved acknowledge(Logged logged, Deadline deadline) {
    long version = logged.hasVersion() ? logged.getVersion() : cover(logged, deadline);
    return new Receipt.Saved(version, logged.getVerdict().getStored());
  }

  /** The version that covers the entry. It is committed, so no refusal may say that it is not. */
  long cover(Logged logged, Deadline deadline) {
    try {
      return siblings.cover(markOf(logged), deadline).getVersion();
    } catch (Refusal refusal) {
      // A retired site's writes are in no snapshot, however often they are sent.
      throw refusal.kind() == Refusal.Kind.UNAVAILABLE || refusal.kind() == Refusal.Kind.FORBIDDEN
          ? refusal
          : new Refusal(
              Refusal.Kind.UNAVAILABLE,
              "the write is logged but not acknowledged: " + refusal.getMessage());
    }
  }

  /**
   * Logs the ledger's final decisions, if it has made any, and returns the last entry's mark. A
   * deal's comes first and alone, since some versions see its stamp and not those before it.
   */
  Optional<Mark> settle(Standing standing, Deadline deadline) {
    Optional<Mark> last = Optional.empty();
    for (boolean ofDeal : List.of(true, false)) {
      Decisions.Builder decisions = Decisions.newBuilder();
      standing.getOutcomesList().stream()
          .filter(outcome -> outcome.getState() != Outcome.State.WAITING)
          .filter(outcome -> SiteLedger.isOfDeal(outcome) == ofDeal)
          .forEach(outcome -> decisions.addOutcomes(outcome.toByteString()));
      if (decisions.getOutcomesCount() > 0) {
        last = Optional.of(record(Command.newBuilder().setDecisions(decisions), deadline));
      }
    }
    return last;
  }

  /** Withdraws a correction unless it has taken effect, and logs and returns its outcome. */
  Outcome withdraw(String correctionId, Deadline deadline) {
    // The ledger must know this site's parts, and with them which other sites have a say.
    siblings.cover(record(nothing(), deadline), deadline);
    Standing standing = deadline.await(ledger.withdraw(correctionId), LEDGER_LATE);
    var _ = settle(standing, deadline);
    return standing.getOutcomes(0);
  }

  /** Commits a command that has no verdict. */
  Mark record(Command.Builder command, Deadline deadline) {
    return replica.propose(Commands.encode(command, replica), deadline.left()).mark();
  }

  /** Likewise, and returns once this replica has applied it. */
  void apply(Command.Builder command) {
    replica.await(record(command, Deadline.after(EventWriter.TIMEOUT)), EventWriter.TIMEOUT);
  }

  /** A command that changes nothing, and so only gives a mark after all that is committed. */
  static Command.Builder nothing() {
    return Command.newBuilder().setDecisions(Decisions.getDefaultInstance());
  }

  static Mark markOf(Logged logged) {
    return new Mark(logged.getPosition(), logged.getHash());
  }
}
