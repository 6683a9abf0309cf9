package org.halvern.gateway;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.halvern.model.ErrorCode;
import org.halvern.model.Refusal;
import org.halvern.node.Deadline;
import org.halvern.node.work.MemoryBudget;

/**
 * Finishes an incomplete answer by asking again on its snapshot once its sites are back. It holds
 * no place at the gateway meanwhile.
 *
 * @param anyDown whether asking some sites now is sure to fail
 */
record Waiting(Coordinator coordinator, MemoryBudget memory, Predicate<Set<String>> anyDown) {
  private static final Duration POLL_PERIOD = Duration.ofMillis(200);

  /**
   * The first complete answer, or else the last one. No attempt starts after the request's wait.
   */
  QueryResult finish(
      QueryResult first, QueryBody request, Asker asker, long startNanos, BooleanSupplier abandoned)
      throws InterruptedException {
    Deadline deadline = new Deadline(startNanos + request.siteWait().toNanos());
    QueryResult answer = first;
    // Each attempt is a whole query, so one that fails though its sites are up makes the next wait.
    Duration pause = POLL_PERIOD;
    Deadline next = Deadline.now();
    // A snapshot with an unknown site can never be finished.
    while (!answer.isComplete()
        && !answer.snapshot().hasUnknownSites()
        && !deadline.passed()
        && !abandoned.getAsBoolean()) {
      Thread.sleep(deadline.leftAtMost(POLL_PERIOD));
      if (next.passed() && !anyDown.test(answer.missingSites())) {
        try (MemoryBudget.Account account = memory.openFor(asker.name())) {
          QueryBody again = request.at(answer.snapshot().id());
          answer = coordinator.answer(again, asker, account, System.nanoTime(), abandoned);
        } catch (Refusal refusal) {
          if (refusal.code().retry() == ErrorCode.Retry.NEVER) {
            throw refusal;
          }
        }
        pause = Comparators.min(pause.multipliedBy(2), Duration.ofSeconds(10));
        next = Deadline.after(pause);
      }
    }
    return answer;
  }
}
