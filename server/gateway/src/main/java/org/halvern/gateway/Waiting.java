package org.halvern.gateway;

import com.google.common.collect.Comparators;
import com.google.common.collect.Sets;
import io.javalin.http.Context;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.halvern.gateway.flow.Jam;
import org.halvern.ledger.Snapshots;
import org.halvern.model.ErrorCode;
import org.halvern.model.Overload;
import org.halvern.model.Refusal;
import org.halvern.node.Deadline;
import org.halvern.node.http.LastCheck;
import org.halvern.node.work.MemoryBudget;

/**
 * Finishes an incomplete answer by asking again on its snapshot whenever one of its missing sites
 * is back, or is lost for good. It holds no place at the gateway meanwhile.
 *
 * @param downAmong those of some sites that it is no use asking now
 */
record Waiting(Coordinator coordinator, UnaryOperator<Set<String>> downAmong) {
  private static final Duration POLL_PERIOD = Duration.ofMillis(200);

  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(10);

  /** How often the ledger is asked whether a site that stays down has been given up. */
  private static final Duration LOSS_PERIOD = Duration.ofSeconds(3);

  /**
   * The first complete answer, or else the last one. No attempt starts after the request's wait.
   *
   * @param memory is left charged with what that answer holds, which a slow reader keeps in memory
   */
  QueryResult answer(QueryBody request, Asker asker, MemoryBudget.Account memory, Waiter waiter)
      throws InterruptedException {
    Deadline deadline = new Deadline(waiter.sinceNanos() + request.siteWait().toNanos());
    QueryResult answer;
    try {
      answer = coordinator.answer(request, asker, memory, waiter);
    } catch (Overload overload) {
      if (overload.hadStarted()) {
        asker.forgoRefund();
      }
      throw overload;
    }
    asker.noteOutcome(answer.canBeFinished());
    if (!answer.canBeFinished() || !request.siteWait().isPositive()) {
      return answer;
    }
    waiter.noteWaitForASite();
    // Each attempt is a whole query, so one that fails though its sites are up makes the next wait.
    Duration pause = POLL_PERIOD;
    Deadline next = Deadline.now();
    Deadline nextLook = Deadline.after(LOSS_PERIOD);
    Set<String> wasDown = answer.missingSites();
    while (answer.canBeFinished() && !deadline.passed() && !waiter.hasLeft()) {
      Thread.sleep(deadline.leftAtMost(POLL_PERIOD));
      Set<String> down = downAmong.apply(answer.missingSites());
      boolean due = !down.containsAll(answer.missingSites()) && next.passed();
      if (!down.containsAll(Sets.intersection(wasDown, answer.missingSites()))) {
        due = true;
        pause = POLL_PERIOD;
      }
      wasDown = down;
      if (!due && nextLook.passed()) {
        due = isHopeless(answer, deadline);
        nextLook = Deadline.after(LOSS_PERIOD);
      }
      if (due) {
        answer = askAgain(answer, request, asker, memory, waiter);
        pause = Comparators.min(pause.multipliedBy(2), LONGEST_PAUSE);
        next = Deadline.after(pause);
      }
    }
    return answer;
  }

  /** Gives the first answer, so that nothing holds it once it has a successor. */
  interface First {
    QueryResult answer() throws InterruptedException;
  }

  /**
   * Sends the answer, or else its successor if patients have withdrawn by the time of its first
   * byte. Returns the one that was sent.
   */
  QueryResult deliver(
      First first,
      Context http,
      QueryBody request,
      Asker asker,
      MemoryBudget.Account memory,
      Waiter waiter,
      GuardedAnswer.Reply reply)
      throws IOException, InterruptedException {
    long waitEndNanos = waiter.patience().endNanos();
    Deadline due = new Deadline(waitEndNanos + request.timeout().toNanos());
    QueryResult answer = first.answer();
    if (waiter.hasWaitedForASite()) {
      LastCheck.of(http).insist();
    }
    while (true) {
      long heldBytes = memory.heldBytes();
      try {
        GuardedAnswer.send(
            answer, http, coordinator.snapshots(), () -> checkIsDue(request, waiter), reply);
        return answer;
      } catch (GuardedAnswer.Outdated outdated) {
        if (due.passed()) {
          throw outdated;
        }
      }
      long oldBytes = answer.findings().heapBytes();
      memory.shrinkTo(heldBytes);
      long againNanos = Math.min(System.nanoTime(), waitEndNanos);
      try {
        answer = coordinator.answerAgain(answer, request, asker, memory, againNanos, waiter);
      } catch (Refusal refusal) {
        asker.noteRefused(refusal);
        throw refusal;
      }
      memory.shrinkTo(memory.heldBytes() - oldBytes);
    }
  }

  /** A ledger that is away is not load, so only a wait for sites goes to it. */
  private static Deadline checkIsDue(QueryBody request, Waiter waiter) {
    long siteWaitEnd = waiter.sinceNanos() + request.siteWait().toNanos();
    long from = Math.clamp(System.nanoTime(), siteWaitEnd, waiter.patience().endNanos());
    return new Deadline(from + request.timeout().toNanos());
  }

  /** The new answer, or the old one if a later attempt may do better. */
  private QueryResult askAgain(
      QueryResult old, QueryBody request, Asker asker, MemoryBudget.Account memory, Waiter waiter) {
    long before = memory.heldBytes();
    long oldBytes = old.findings().heapBytes();
    long startNanos = System.nanoTime();
    try {
      waiter.checkToken(Deadline.after(request.timeout()));
      QueryResult answer = coordinator.answerAgain(old, request, asker, memory, startNanos, waiter);
      memory.shrinkTo(memory.heldBytes() - oldBytes);
      return answer;
    } catch (Refusal refusal) {
      memory.shrinkTo(before);
      // If several kept what they hold and waited for more, none would finish.
      boolean isInTheWay =
          refusal instanceof Jam || (refusal.code() == ErrorCode.SHORT_OF_MEMORY && oldBytes > 0);
      if (isInTheWay || refusal.code().retry() == ErrorCode.Retry.NEVER) {
        throw refusal;
      }
      return old;
    }
  }

  private boolean isHopeless(QueryResult answer, Deadline deadline) {
    Deadline soon = Deadline.after(deadline.leftAtMost(LOSS_PERIOD));
    try {
      return answer.snapshotIds().stream().anyMatch(id -> !find(id, soon).canBeFinished());
    } catch (Refusal refusal) {
      // An attempt tells the caller of a snapshot that has expired.
      return refusal.code().retry() == ErrorCode.Retry.NEVER;
    }
  }

  private Snapshots.Found find(String snapshotId, Deadline by) {
    return by.await(coordinator.snapshots().find(snapshotId, by.left()), "the ledger is slow");
  }
}
