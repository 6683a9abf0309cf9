package org.halvern.node.work;

import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * Holds all of a node's background work to a quarter of its cores while queries wait for them. A
 * thread pays afterwards for the core time that it has had, by pausing, so time that it spends
 * blocked costs nothing and keeps nobody out.
 */
final class BackgroundShare {
  private static final double SHARE = 0.25;

  /** A query comes in rounds, and under any traffic another soon follows. */
  static final long MEMORY_NANOS = 1_000_000_000;

  /** Reading a thread's core time is a system call. */
  private static final long PIECE_NANOS = 1_000_000;

  /** A long piece may have run before any query waited. */
  private static final long MOST_CHARGED_NANOS = 50_000_000;

  private final double allowedCores;
  private final LongSupplier clock;
  private volatile long limitedUntil;

  /** When the work that has been done so far would have ended on the allowed cores. */
  private long paidUntil;

  BackgroundShare(int cores, LongSupplier clock) {
    this.allowedCores = SHARE * cores;
    this.clock = clock;
    limitedUntil = clock.getAsLong();
    paidUntil = limitedUntil;
  }

  void queryWaited() {
    limitedUntil = clock.getAsLong() + MEMORY_NANOS;
  }

  /** How long a thread that has just had so much core time must pause. */
  synchronized long pauseAfter(long spentNanos) {
    long now = clock.getAsLong();
    if (now - limitedUntil >= 0) {
      paidUntil = now;
      return 0;
    }
    long charged = Math.min(spentNanos, MOST_CHARGED_NANOS);
    paidUntil = now + Math.max(paidUntil - now, -charged) + (long) (charged / allowedCores);
    return Math.clamp(paidUntil - now, 0, limitedUntil - now);
  }

  /** What the calling thread is to run between its pieces. */
  Runnable paceOfThisThread() {
    return new Runnable() {
      private long lookedAt = clock.getAsLong();
      private long coreNanos = SliceMeter.clock();

      @Override
      public void run() {
        if (clock.getAsLong() - lookedAt >= PIECE_NANOS) {
          long before = coreNanos;
          coreNanos = SliceMeter.clock();
          LockSupport.parkNanos(pauseAfter(coreNanos - before));
          lookedAt = clock.getAsLong();
        }
      }
    };
  }
}
