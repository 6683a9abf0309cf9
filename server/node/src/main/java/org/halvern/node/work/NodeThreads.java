package org.halvern.node.work;

import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How a node starts threads and repeats work, so that after any failure it recovers or exits.
 * Nothing here throws for lack of threads, so a caller may note a task as started before it is.
 */
public final class NodeThreads {
  private static final Logger LOG = LoggerFactory.getLogger(NodeThreads.class);

  /** That of a JVM which has run out of heap. */
  private static final int EXIT_CODE = 3;

  private static final LateStarts LATE_STARTS = new LateStarts(Duration.ofSeconds(30));

  private static final class VitalThreadFailed extends Error {
    private static final long serialVersionUID = 1;

    VitalThreadFailed(Throwable cause) {
      super("the node cannot go on without this thread", cause);
    }
  }

  private NodeThreads() {}

  /**
   * For a process that is one node. It then ends when a {@link #vital} thread fails, or when any
   * other, such as a library's, dies for lack of threads or memory.
   */
  public static void exitOnFatalFailures() {
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, failure) -> {
          boolean fatal =
              failure instanceof VitalThreadFailed || failure instanceof OutOfMemoryError;
          try {
            LOG.error(
                "The thread {} failed{}",
                thread.getName(),
                fatal ? ", so the node exits" : "",
                failure);
          } finally {
            if (fatal) {
              Runtime.getRuntime().halt(EXIT_CODE);
            }
          }
        });
  }

  /** The body of a thread without which the node would seem to serve, and not do so. */
  public static Runnable vital(Runnable loop) {
    return () -> {
      try {
        loop.run();
      } catch (RuntimeException | Error failure) {
        throw new VitalThreadFailed(failure);
      }
    };
  }

  /** For a schedule, which would silently end with the task's first failure. */
  public static Runnable repeatable(Runnable task) {
    return () -> {
      try {
        task.run();
      } catch (RuntimeException | Error failure) {
        LOG.warn("A background task failed, and will be tried again", failure);
      }
    };
  }

  /** Runs a task on a thread of its own, as soon as the system gives one. */
  public static void start(String name, Runnable task) {
    LATE_STARTS.start(() -> Thread.ofPlatform().name(name).daemon().start(task));
  }

  /** A pool whose tasks wait while it cannot start a thread. */
  public static Executor waitingForThreads(Executor pool) {
    return task -> LATE_STARTS.start(() -> pool.execute(task));
  }

  /** Likewise, with a thread for each task that runs. Idle threads are kept for a minute. */
  public static ExecutorService pool(String namePrefix) {
    return pool(Thread.ofPlatform().name(namePrefix, 1).daemon().factory());
  }

  static ExecutorService pool(ThreadFactory threads) {
    return new ThreadPoolExecutor(
        0, Integer.MAX_VALUE, 1, TimeUnit.MINUTES, new SynchronousQueue<>(), threads) {
      @Override
      public void execute(Runnable task) {
        LATE_STARTS.start(() -> super.execute(task));
      }
    };
  }
}
