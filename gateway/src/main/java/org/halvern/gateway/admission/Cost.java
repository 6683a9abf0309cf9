package org.halvern.gateway.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import org.halvern.node.work.Priority;

/**
 * What a query is expected to cost.
 *
 * @param nanos the core time, over all nodes, that depends on its patients
 * @param size its whole cost, where a usual query's is 1. Queries are compared by this, so that
 *     admission works alike on networks of any size.
 */
public record Cost(long nanos, double size) {
  /** For brief work that is no query. */
  public static final Cost SLIGHT = new Cost(0, 0.5);

  /** Every query also pays for its calls, and for a first round that grows with the network. */
  private static final long CALLS_NANOS = MILLISECONDS.toNanos(20);

  private static final long LONGEST_HANDICAP_NANOS = MILLISECONDS.toNanos(4500);

  private static final int GAPS_PER_COST = 8;

  private static final long SHORTEST_GAP_NANOS = MILLISECONDS.toNanos(40);
  private static final long LONGEST_GAP_NANOS = MILLISECONDS.toNanos(800);

  /** On a network where a usual query's patients cost {@code usualNanos}. */
  public static Cost of(long nanos, long usualNanos) {
    double commonNanos = CALLS_NANOS + usualNanos / 2.0;
    return new Cost(nanos, (commonNanos + nanos) / (commonNanos + usualNanos));
  }

  /** It queues as if it had arrived this much later: a second for each doubling of its size. */
  long handicapNanos() {
    return Math.min(LONGEST_HANDICAP_NANOS, (long) (1e9 * Math.log(size) / Math.log(2)));
  }

  /** The time for its load to show once it has started, in which no further place is given. */
  long gapNanos() {
    long gap = Math.max(nanos / GAPS_PER_COST, (long) (size * SHORTEST_GAP_NANOS));
    return Math.clamp(gap, SHORTEST_GAP_NANOS, LONGEST_GAP_NANOS);
  }

  boolean isHeavy() {
    return nanos >= Priority.HEAVY_COST_NANOS;
  }
}
