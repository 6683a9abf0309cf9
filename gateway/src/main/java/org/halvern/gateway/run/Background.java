package org.halvern.gateway.run;

import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Work on another thread, for a thread that must keep an eye on other things meanwhile. */
record Background<T>(Thread thread, CompletableFuture<T> result) {
  /** Admission bounds how many there are. */
  private static final Executor COMPUTING_THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("merge-", 1).daemon().factory());

  /** For work that only waits, and that an interrupt stops. */
  static <T> Background<T> start(Callable<T> work) {
    CompletableFuture<T> result = new CompletableFuture<>();
    return new Background<>(Thread.startVirtualThread(() -> complete(result, work)), result);
  }

  /**
   * For work that computes between its waits. Virtual threads are not preempted, so on those a few
   * merges would hold every carrier, and with them the threads that must answer by a deadline.
   */
  static <T> CompletableFuture<T> compute(Callable<T> work) {
    CompletableFuture<T> result = new CompletableFuture<>();
    COMPUTING_THREADS.execute(() -> complete(result, work));
    return result;
  }

  private static <T> void complete(CompletableFuture<T> result, Callable<T> work) {
    try {
      result.complete(work.call());
    } catch (Throwable failure) {
      result.completeExceptionally(failure);
    }
  }

  /** Waits at most that long, and returns whether the future is done, in whichever way. */
  static boolean await(CompletableFuture<?> future, long nanos) throws InterruptedException {
    try {
      future.get(nanos, TimeUnit.NANOSECONDS);
    } catch (TimeoutException | ExecutionException | CancellationException e) {
      // The caller looks at the outcome itself.
    }
    return future.isDone();
  }
}
