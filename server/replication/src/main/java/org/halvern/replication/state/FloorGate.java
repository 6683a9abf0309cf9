package org.halvern.replication.state;

import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.halvern.model.Refusal;
import org.halvern.node.Deadline;
import org.halvern.node.Problem;
import org.halvern.replication.Mark;
import org.halvern.replication.Witness;
import org.halvern.replication.peers.Timing;
import org.halvern.replication.peers.Waits;
import org.halvern.replication.wire.Standing;
import org.jspecify.annotations.Nullable;

/** Finds out whether a member's log holds what the {@link Witness} vouches for. */
public final class FloorGate {
  /** The member that is checked. */
  public interface Candidate {
    boolean isTrusted();

    /** Whether its log holds the mark, applied or not. */
    boolean hasLogged(Mark mark);

    Standing standing();

    /** Whether it has won an election, and has yet to pass this gate. */
    boolean hasJustWon();
  }

  private interface Question {
    Mark putTo(Witness witness) throws IOException;
  }

  /**
   * An election asks several times in a row; one answer serves them all. It only spares the group a
   * useless election, since the winner asks afresh.
   */
  private static final Duration ANSWER_LIFE = Duration.ofSeconds(4);

  private static final Duration WITNESS_TIMEOUT = Duration.ofSeconds(10);

  private final ReplicaContext context;
  private final Candidate member;
  private final AtomicLong highestTerm = new AtomicLong();
  private @Nullable CompletableFuture<Mark> floor;
  private volatile Deadline staleAt = Deadline.now();
  private volatile Deadline calledUntil = Deadline.now();
  private volatile boolean below;
  private volatile Mark lastFloor = Mark.START;
  private volatile Optional<Problem> problem = Optional.empty();

  public FloorGate(ReplicaContext context, Candidate member) {
    this.context = context;
    this.member = member;
  }

  /** Whether the last check that got an answer failed. */
  public boolean isBelow() {
    return below;
  }

  /** The last answer that was checked. Some replica has applied it, so it is committed. */
  public Mark lastFloor() {
    return lastFloor;
  }

  /**
   * The highest term that a check has heard of. A candidate must stand above it, or the vote of a
   * rolled-back member could make it the second winner of one term.
   */
  public long highestTerm() {
    return highestTerm.get();
  }

  private void noteTerm(long term) {
    highestTerm.accumulateAndGet(term, Math::max);
  }

  /** Why the last check failed; empty if it passed. */
  public Optional<Problem> problem() {
    return problem;
  }

  /** Notes that the leader, whose whole log this member has, has called it to take over. */
  public void noteCall() {
    calledUntil = Deadline.after(Timing.ELECTION_TIMEOUT);
  }

  /**
   * A named successor may stand for election before it asks the witness, so a site can change
   * leader while the ledger does.
   */
  public boolean allowsCampaign() {
    return !calledUntil.passed() || passes();
  }

  /** Checks against an answer at most a moment old. */
  public boolean passes() {
    return check(recentFloor());
  }

  /** Asks ahead of a likely election, which then need not wait for the answer. */
  public void prepare() {
    var _ = recentFloor();
  }

  /** Checks against an answer given after this call began. */
  public boolean passesAfresh() {
    return check(ask(Witness::floor));
  }

  /** Likewise, for a member that has just won an election. */
  public boolean passesAsWinner() {
    return check(ask(Witness::floorForElection));
  }

  /** Under a verified leader the floor moves on, and a follower gets whatever it lacked before. */
  public synchronized void forget() {
    floor = null;
    below = false;
    problem = Optional.empty();
  }

  private boolean check(CompletableFuture<Mark> answer) {
    Mark mark;
    try {
      mark = Waits.get(answer, WITNESS_TIMEOUT);
    } catch (Refusal e) {
      if (!Thread.currentThread().isInterrupted()) {
        problem =
            Optional.of(
                new Problem(
                    Problem.behind(e).map(Problem::cause).orElse(Problem.Cause.UNREACHABLE),
                    "cannot lead: " + e.getMessage()));
      }
      return false;
    }
    if (context.applier().progress().history().contradicts(mark) && member.isTrusted()) {
      context.signals().distrust("its history differs from the acknowledged one");
    }
    lastFloor = mark;
    below = !member.hasLogged(mark);
    String lack = "cannot lead, since its log lacks acknowledged position " + mark.position();
    problem = below ? Optional.of(new Problem(Problem.Cause.OTHER, lack)) : Optional.empty();
    return !below;
  }

  private synchronized CompletableFuture<Mark> recentFloor() {
    CompletableFuture<Mark> known = floor;
    boolean usable =
        known != null
            && (!known.isDone() || (!known.isCompletedExceptionally() && !staleAt.passed()));
    return usable ? Objects.requireNonNull(known) : ask(Witness::floorForCampaign);
  }

  private Witness witness() {
    Witness usual = context.witness();
    Witness thorough = usual.thorough().orElse(null);
    if (thorough == null) {
      return usual;
    }
    var check =
        new RollbackCheck(
            context.peers().group().size(),
            member.hasJustWon(),
            usual.trustsFourOfFive(),
            member::hasLogged);
    Witness inFull = check.hasJustWon() ? thorough::floorForElection : thorough;
    return switch (check.find(context.peers(), member::standing, this::noteTerm)) {
      case WHOLE -> usual;
      case WHOLE_UNLESS_TWO_FORGOT ->
          () -> {
            if (check.hasJustWon()) {
              usual.relyOnFourOfFive();
            }
            return usual.floor();
          };
      case UNSURE -> () -> floorOrLack(inFull, usual);
      case TOO_FEW ->
          () ->
              floorOrLack(
                  () -> {
                    usual.excuseTooFew();
                    return inFull.floor();
                  },
                  usual);
    };
  }

  /**
   * A member that lacks even the best effort's floor need not wait for a thorough one. Saying so
   * lets the group see that none of its members can lead.
   */
  private Mark floorOrLack(Witness thorough, Witness usual) throws IOException {
    try {
      return thorough.floor();
    } catch (IOException tooFewAnswered) {
      Mark known = usual.floor();
      if (!member.hasLogged(known)) {
        return known;
      }
      throw tooFewAnswered;
    }
  }

  /** On a thread of its own, since Ratis interrupts an election that takes long. */
  private synchronized CompletableFuture<Mark> ask(Question question) {
    CompletableFuture<Mark> answer = new CompletableFuture<>();
    Thread.startVirtualThread(
        () -> {
          try {
            Mark mark = question.putTo(witness());
            staleAt = Deadline.after(ANSWER_LIFE);
            answer.complete(mark);
          } catch (IOException | RuntimeException e) {
            answer.completeExceptionally(e);
          }
        });
    floor = answer;
    return answer;
  }
}
