package org.halvern.gateway.codes;

import com.google.common.collect.Comparators;
import java.time.Duration;

/**
 * How long answers may wait for fresh totals: a few seconds in all, which come back at a hundredth
 * of the time that passes. So a query after a load waits, and queries under steady writes do not.
 */
final class WaitAllowance {
  private static final long MOST_NANOS = Duration.ofSeconds(3).toNanos();
  private static final Duration ONE_WAIT = Duration.ofSeconds(1);
  private static final int TIME_PER_WAIT = 100;

  private long leftNanos = MOST_NANOS;
  private long refilledAt = System.nanoTime();

  /** Takes one wait's worth, or zero. What is not used must be given back. */
  synchronized Duration take(Duration most) {
    long now = System.nanoTime();
    leftNanos = Math.min(MOST_NANOS, leftNanos + (now - refilledAt) / TIME_PER_WAIT);
    refilledAt = now;
    Duration taken = Comparators.min(most, ONE_WAIT);
    if (!taken.isPositive() || leftNanos < ONE_WAIT.toNanos()) {
      return Duration.ZERO;
    }
    leftNanos -= taken.toNanos();
    return taken;
  }

  synchronized void giveBack(long nanos) {
    leftNanos += nanos;
  }
}
