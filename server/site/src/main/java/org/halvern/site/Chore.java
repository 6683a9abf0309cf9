package org.halvern.site;

import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.halvern.model.Refusal;
import org.halvern.node.work.NodeThreads;

/** A task that repeats on a thread of its own, may block, and outlives its failures. */
final class Chore implements AutoCloseable {
  private final ScheduledExecutorService executor;
  private volatile boolean closed;

  Chore(String name, Duration pause, Runnable task) {
    executor =
        Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name(name).daemon().factory());
    var _ =
        executor.scheduleWithFixedDelay(
            NodeThreads.repeatable(() -> attempt(task)),
            pause.toNanos(),
            pause.toNanos(),
            TimeUnit.NANOSECONDS);
  }

  private void attempt(Runnable task) {
    try {
      task.run();
    } catch (Refusal _) {
      // No leader or no ledger for now. The node's status says so, and the next turn tries again.
    } catch (RuntimeException e) {
      if (!closed) {
        throw e;
      }
    }
  }

  @Override
  public void close() {
    closed = true;
    executor.shutdown();
  }
}
