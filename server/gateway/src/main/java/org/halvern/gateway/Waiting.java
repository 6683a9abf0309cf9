package org.halvern.gateway;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.halvern.model.ErrorCode;
import org.halvern.model.Refusal;
import org.halvern.node.Deadline;
import org.halvern.node.http.TokenCheck;
import org.halvern.node.work.MemoryBudget;

/**
 * Finishes an incomplete answer by asking again on its snapshot once its sites are back. It holds
 * no place at the gateway meanwhile.
 *
 * @param anyDown whether asking some sites now is sure to fail
 */
record Waiting(Coordinator coordinator, Predicate<Set<String>> anyDown) {
  private static final Duration POLL_PERIOD = Duration.ofMillis(200);

  /** A request that has taken longer has its token checked again before it is answered. */
  private static final Duration LONG_REQUEST = Duration.ofSeconds(10);

  private static final Duration LEAST_FOR_A_CHECK = Duration.ofMillis(100);

  /**
   * The first complete answer, or else the last one. No attempt starts after the request's wait.
   *
   * @param memory is left charged with what that answer holds, which a slow reader keeps in memory
   */
  QueryResult answer(
      QueryBody request,
      Asker asker,
      MemoryBudget.Account memory,
      TokenCheck token,
      long startNanos,
      BooleanSupplier abandoned)
      throws InterruptedException {
    Deadline deadline = new Deadline(startNanos + request.siteWait().toNanos());
    long bodyBytes = memory.heldBytes();
    QueryResult answer = coordinator.answer(request, asker, memory, startNanos, abandoned);
    asker.noteOutcome(answer.canBeFinished());
    // Each attempt is a whole query, so one that fails though its sites are up makes the next wait.
    Duration pause = POLL_PERIOD;
    Deadline next = Deadline.now();
    while (answer.canBeFinished() && !deadline.passed() && !abandoned.getAsBoolean()) {
      Thread.sleep(deadline.leftAtMost(POLL_PERIOD));
      if (next.passed() && !anyDown.test(answer.missingSites())) {
        long before = memory.heldBytes();
        long attemptNanos = System.nanoTime();
        try {
          token.repeat(Deadline.after(request.timeout()));
          QueryBody again = request.at(answer.snapshot().id());
          answer = coordinator.answer(again, asker, memory, attemptNanos, abandoned);
          memory.shrinkTo(bodyBytes + memory.heldBytes() - before);
        } catch (Refusal refusal) {
          memory.shrinkTo(before);
          if (refusal.code().retry() == ErrorCode.Retry.NEVER) {
            throw refusal;
          }
        }
        pause = Comparators.min(pause.multipliedBy(2), Duration.ofSeconds(10));
        next = Deadline.after(pause);
      }
    }
    if (System.nanoTime() - startNanos > LONG_REQUEST.toNanos()) {
      checkBeforeSending(
          answer, token, new Deadline(deadline.endNanos() + request.timeout().toNanos()));
    }
    return answer;
  }

  /**
   * Without the ledger, bounds are still given, since the caller needs their snapshot to finish.
   */
  private static void checkBeforeSending(QueryResult answer, TokenCheck token, Deadline due) {
    try {
      token.repeat(Deadline.after(Comparators.max(due.left(), LEAST_FOR_A_CHECK)));
    } catch (Refusal refusal) {
      if (refusal.code().retry() == ErrorCode.Retry.NEVER
          || answer.isComplete()
          || answer.findings().memberBytes() > 0) {
        throw refusal;
      }
    }
  }
}
