package org.halvern.site.write;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.halvern.ledger.SiteLedger;
import org.halvern.node.Deadline;

/**
 * Refuses a large write in the usual time after the ledger falls silent, however long its logging
 * may still take. Logging cannot be called off, so it goes on by itself.
 */
record LedgerWatch(SiteLedger ledger) {
  /** With {@link EventWriter#TIMEOUT}, it is within the promised 10 s. */
  private static final Duration PAUSE = Duration.ofMillis(400);

  /**
   * @param whenEnded is run once the work has ended, which may be after the refusal
   */
  <T> T during(Supplier<T> work, Runnable whenEnded) {
    CompletableFuture<T> outcome =
        CompletableFuture.supplyAsync(work, Thread::startVirtualThread)
            .whenComplete((_, _) -> whenEnded.run());
    Deadline silence = null;
    while (!endsWithin(outcome, silence == null ? PAUSE : silence.leftAtMost(PAUSE))) {
      if (silence == null) {
        silence = Deadline.after(EventWriter.TIMEOUT);
      } else if (silence.passed()) {
        break;
      }
      CompletableFuture<?> heard = ledger.standing();
      if (endsWithin(CompletableFuture.anyOf(outcome, heard), silence.left())
          && heard.state() == Future.State.SUCCESS) {
        silence = null;
      }
    }
    return Deadline.now().await(outcome, SiteLog.LEDGER_LATE);
  }

  private static boolean endsWithin(CompletableFuture<?> future, Duration time) {
    return future
        .handle((_, _) -> true)
        .completeOnTimeout(false, time.toNanos(), TimeUnit.NANOSECONDS)
        .join();
  }
}
