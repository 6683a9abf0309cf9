package org.halvern.node.work;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Where a query stands against others. It travels with every call, so all nodes favour the same
 * queries: one that is hurried at some sites and held back at others gains nothing.
 */
public final class Priority {
  /** A query that is expected to cost this much core time, over all nodes, is heavy. */
  public static final long HEAVY_COST_NANOS = SECONDS.toNanos(18);

  /** So that even the costliest query outranks newcomers in the end. */
  private static final long MOST_COUNTED_COST_NANOS = SECONDS.toNanos(120);

  private final long startNanos;
  private volatile long costNanos;
  private volatile long heldNanos;
  private volatile long allowanceNanos;

  private Priority(long startNanos, long costNanos) {
    this.startNanos = startNanos;
    expect(costNanos);
  }

  /** For work that starts now, and is not known to be costly. */
  public static Priority fresh() {
    return of(0, 0);
  }

  /** As another node has stated it. */
  public static Priority of(long ageMicros, long costMicros) {
    return new Priority(
        System.nanoTime() - MICROSECONDS.toNanos(ageMicros), MICROSECONDS.toNanos(costMicros));
  }

  /** Replaces the guess of its cost with a better one. Work that is queued moves accordingly. */
  public synchronized void expect(long nanos) {
    costNanos = Math.clamp(nanos, 0, MOST_COUNTED_COST_NANOS);
    allowanceNanos += costNanos;
  }

  /** Time for which it was held back, unseen by other nodes, does not make it older. */
  public synchronized void heldFor(long nanos) {
    heldNanos += nanos;
  }

  public boolean isHeavy() {
    return costNanos >= HEAVY_COST_NANOS;
  }

  /** By {@link System#nanoTime}. */
  public long startNanos() {
    return startNanos;
  }

  public long ageMicros() {
    return NANOSECONDS.toMicros(System.nanoTime() - startNanos - heldNanos);
  }

  public long costMicros() {
    return NANOSECONDS.toMicros(costNanos);
  }

  /** Earlier goes first. A query gives way to cheaper ones that start within half its cost. */
  long rank() {
    return startNanos + heldNanos + costNanos / 2;
  }

  /**
   * The core time that it may use in one place before its estimate is doubted. Each estimate is of
   * the work still to come, so they add up.
   */
  long allowanceNanos() {
    return allowanceNanos;
  }
}
