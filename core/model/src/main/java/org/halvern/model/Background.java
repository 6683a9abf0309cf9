package org.halvern.model;

import com.google.common.base.Throwables;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Threads for long work that has no deadline, such as loads, exports and compaction. The work may
 * use every core. While queries wait for cores, the node holds it to a share by pausing it in
 * {@link #giveWay}. A thread holds no turn that another could wait for, so it may block on
 * anything.
 */
public final class Background {
  /** For a process that answers no query, such as a command. */
  public static final Background ALONE = new Background(() -> () -> {});

  private record Worker(Background owner, Runnable pace) {}

  private static final ScopedValue<Worker> WORKER = ScopedValue.newInstance();

  private final Supplier<Runnable> paces;

  /**
   * @param paces called on each thread as it starts, for what that thread runs to give way
   */
  public Background(Supplier<Runnable> paces) {
    this.paces = paces;
  }

  /** The one that this thread works for, so that its helpers do too; else {@link #ALONE}. */
  public static Background current() {
    return WORKER.isBound() ? WORKER.get().owner : ALONE;
  }

  /**
   * May pause a background thread, and does nothing on any other. Call it about once for each
   * millisecond of work, and never under a lock that a query, a write or a flush needs.
   */
  public static void giveWay() {
    if (WORKER.isBound()) {
      WORKER.get().pace.run();
    }
  }

  /** The same, for work that must give way no longer once something urgent waits for it. */
  public Background until(BooleanSupplier isAwaited) {
    return new Background(
        () -> {
          Runnable pace = paces.get();
          return () -> {
            if (!isAwaited.getAsBoolean()) {
              pace.run();
            }
          };
        });
  }

  /** The task as background work, for a platform thread that the caller has. */
  public Runnable paced(Runnable task) {
    return () -> ScopedValue.where(WORKER, new Worker(this, paces.get())).run(task);
  }

  /** So many threads, which the caller closes. */
  public ExecutorService pool(String name, int threads) {
    ThreadFactory plain = Thread.ofPlatform().name(name + "-", 1).daemon().factory();
    return Executors.newFixedThreadPool(threads, task -> plain.newThread(paced(task)));
  }

  /**
   * Runs pieces 0 to {@code count - 1} on up to all cores. It returns, or throws the first failure,
   * only when none is running any more.
   */
  public void forEach(String name, int count, IntConsumer piece) {
    AtomicInteger next = new AtomicInteger();
    AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
    Runnable work =
        () -> {
          try {
            for (int index = next.getAndIncrement();
                index < count && failure.get() == null;
                index = next.getAndIncrement()) {
              piece.accept(index);
              giveWay();
            }
          } catch (RuntimeException | Error thrown) {
            failure.compareAndSet(null, thrown);
          }
        };
    int helpers = Math.min(count, Runtime.getRuntime().availableProcessors()) - 1;
    try (ExecutorService threads = pool(name, Math.max(1, helpers))) {
      for (int i = 0; i < helpers; i++) {
        threads.execute(work);
      }
      work.run();
    }
    Throwable first = failure.get();
    if (first != null) {
      Throwables.throwIfUnchecked(first);
    }
  }
}
