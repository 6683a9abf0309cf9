package org.halvern.node.work;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.function.BooleanSupplier;
import org.halvern.model.Cancellation;

/** Runs slices, and adds up the time for which the operating system really gave them a core. */
final class SliceMeter {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final boolean HAS_CPU_CLOCK = THREADS.isCurrentThreadCpuTimeSupported();

  private long totalNanos;
  private long longestNanos;

  /** Returns the time that it had. */
  long run(BooleanSupplier cancelled, Runnable slice) {
    long start = clock();
    Cancellation.run(cancelled, slice);
    long nanos = clock() - start;
    synchronized (this) {
      totalNanos += nanos;
      longestNanos = Math.max(longestNanos, nanos);
    }
    return nanos;
  }

  /** The least time in which that many idle cores could have run them. */
  synchronized long leastNanos(int cores) {
    return Math.max(longestNanos, totalNanos / cores);
  }

  /** A virtual thread has no clock of its own, and so never seems to wait. */
  static long clock() {
    return HAS_CPU_CLOCK && !Thread.currentThread().isVirtual()
        ? THREADS.getCurrentThreadCpuTime()
        : System.nanoTime();
  }
}
