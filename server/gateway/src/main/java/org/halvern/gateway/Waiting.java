package org.halvern.gateway;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.halvern.model.ErrorCode;
import org.halvern.model.Refusal;
import org.halvern.node.Deadline;

/**
 * Finishes an incomplete answer by asking again on its snapshot once its sites are back. It holds
 * no place at the gateway meanwhile.
 *
 * @param anyDown whether asking some sites now would be in vain
 */
record Waiting(Predicate<Set<String>> anyDown) {
  private static final Duration POLL_PERIOD = Duration.ofMillis(200);

  interface Attempt {
    QueryResult on(String snapshotId) throws InterruptedException;
  }

  /** The first complete answer, or else the last one. No attempt starts after the deadline. */
  QueryResult finish(
      QueryResult first, Deadline deadline, BooleanSupplier abandoned, Attempt attempt)
      throws InterruptedException {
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
        try {
          answer = attempt.on(answer.snapshot().id());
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
