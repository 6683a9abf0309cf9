package org.halvern.node.work;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import org.halvern.node.Deadline;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats the starts of threads that the system refused. The JVM reports that as an {@link
 * OutOfMemoryError}, but not one that {@code ExitOnOutOfMemoryError} ends it for.
 */
final class LateStarts {
  private static final Logger LOG = LoggerFactory.getLogger(LateStarts.class);
  private static final Duration PAUSE = Duration.ofMillis(100);

  /** A start that failed, and when to give it up, and the node with it. */
  private record Refused(Runnable start, Deadline patience) {}

  private final BlockingQueue<Refused> refused = new LinkedBlockingQueue<>();
  private final Duration patience;

  LateStarts(Duration patience) {
    this.patience = patience;
    Thread.ofPlatform().name("late-starts").daemon().start(NodeThreads.vital(this::keepTrying));
  }

  void start(Runnable start) {
    try {
      start.run();
    } catch (OutOfMemoryError noThread) {
      if (refused.isEmpty()) {
        LOG.warn("Cannot start a thread, and will try again: {}", noThread.getMessage());
      }
      refused.add(new Refused(start, Deadline.after(patience)));
    }
  }

  private void keepTrying() {
    while (true) {
      Refused next = Uninterruptibles.takeUninterruptibly(refused);
      while (!succeeds(next)) {
        Uninterruptibles.sleepUninterruptibly(PAUSE);
      }
    }
  }

  private static boolean succeeds(Refused attempt) {
    try {
      attempt.start.run();
    } catch (RejectedExecutionException _) {
      // Its pool has been closed meanwhile.
    } catch (OutOfMemoryError noThread) {
      if (attempt.patience.passed()) {
        throw noThread;
      }
      return false;
    }
    return true;
  }
}
