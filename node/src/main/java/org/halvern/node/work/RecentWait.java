package org.halvern.node.work;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * How long work has lately waited for cores. One long sample, as from a paused process, is not
 * taken for a queue, and nor is an old one: where nothing ends, queries wait for something else.
 */
public final class RecentWait {
  private static final int SAMPLES_AVERAGED = 4;
  private static final long FRESH_NANOS = MILLISECONDS.toNanos(700);

  private final long longNanos;
  private long meanNanos;
  private long lastSampleNanos;

  /** Waits are long if they average more than that. */
  public RecentWait(long longNanos) {
    this.longNanos = longNanos;
  }

  public synchronized void note(long waitedNanos, long now) {
    long mean = nanos(now);
    long sample = Math.min(waitedNanos, (SAMPLES_AVERAGED - 1) * Math.max(longNanos, mean));
    meanNanos = mean + (sample - mean) / SAMPLES_AVERAGED;
    lastSampleNanos = now;
  }

  public synchronized long nanos(long now) {
    return now - lastSampleNanos > FRESH_NANOS + meanNanos ? 0 : meanNanos;
  }

  public boolean isLong(long now) {
    return nanos(now) > longNanos;
  }
}
