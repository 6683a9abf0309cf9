package org.halvern.site;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.halvern.model.Refusal;
import org.halvern.node.Problem;
import org.halvern.node.work.NodeThreads;

/** A task that repeats on a thread of its own, may block, and outlives its failures. */
final class Chore implements AutoCloseable {
  /** Fewer may be a passing fault. */
  private static final int FAILURES_TO_TELL = 3;

  private final String name;
  private final AtomicInteger failuresInARow = new AtomicInteger();
  private final ScheduledExecutorService executor;
  private volatile boolean closed;

  Chore(String name, Duration pause, Runnable task) {
    this.name = name;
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

  /** Nothing else would show that, say, erasures have stopped. */
  Optional<Problem> problem() {
    String text = "its background task \"%s\" keeps failing; its log has the fault".formatted(name);
    return failuresInARow.get() < FAILURES_TO_TELL
        ? Optional.empty()
        : Optional.of(new Problem(Problem.Cause.OTHER, text));
  }

  private void attempt(Runnable task) {
    try {
      task.run();
      failuresInARow.set(0);
    } catch (Refusal _) {
      // No leader or no ledger for now. The node's status says so, and the next turn tries again.
    } catch (RuntimeException | Error e) {
      failuresInARow.incrementAndGet();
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
