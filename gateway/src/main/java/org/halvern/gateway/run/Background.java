package org.halvern.gateway.run;

import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Work on a virtual thread, for a thread that must keep an eye on other things meanwhile. */
record Background<T>(Thread thread, CompletableFuture<T> result) {
  static <T> Background<T> start(Callable<T> work) {
    CompletableFuture<T> result = new CompletableFuture<>();
    Thread thread =
        Thread.startVirtualThread(
            () -> {
              try {
                result.complete(work.call());
              } catch (Throwable failure) {
                result.completeExceptionally(failure);
              }
            });
    return new Background<>(thread, result);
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
