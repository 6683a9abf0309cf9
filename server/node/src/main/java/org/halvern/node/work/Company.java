package org.halvern.node.work;

import java.time.Duration;

/**
 * Tells a {@link Batcher} whether one more caller is worth waiting for. For one thread at a time.
 *
 * <p>Only a caller who comes while another is being served is company, and only such time counts.
 * So a client that calls in a loop is never kept waiting for its own next call.
 */
final class Company {
  private static final int GAPS_REMEMBERED = 16;

  /** A gap of this many times a batch's worth shows that the traffic has gone. */
  private static final int WORTHS_OF_LONGEST_GAP = 5;

  private final long worthNanos;
  private final long longestGapNanos;
  private long meanGapNanos;
  private long busyNanosSinceCompany;
  private long lastChangeNanos;
  private long lastCompanyNanos;
  private int callers;

  /**
   * @param worth the waiting, added up over callers, that one batch fewer is worth
   */
  Company(Duration worth) {
    worthNanos = worth.toNanos();
    longestGapNanos = WORTHS_OF_LONGEST_GAP * worthNanos;
    meanGapNanos = worthNanos;
  }

  void noteArrival(long nowNanos) {
    advanceTo(nowNanos);
    if (callers++ > 0) {
      long gapNanos = Math.min(busyNanosSinceCompany, longestGapNanos);
      meanGapNanos += (gapNanos - meanGapNanos) / GAPS_REMEMBERED;
      busyNanosSinceCompany = 0;
      lastCompanyNanos = nowNanos;
    }
  }

  void noteLeaving(int count, long nowNanos) {
    advanceTo(nowNanos);
    callers -= count;
  }

  /**
   * Batches of n + 1 cost each caller half a gap more than batches of n, and save each 1 / (n (n +
   * 1)) of a batch (journal/how-long-writes-gather.md).
   */
  boolean isWorthAwaiting(int waiting, long nowNanos) {
    return waiting * (waiting + 1.0) / 2 * meanGapNanos < worthNanos
        && nowNanos - lastCompanyNanos < longestGapNanos;
  }

  private void advanceTo(long nowNanos) {
    busyNanosSinceCompany += callers > 0 ? nowNanos - lastChangeNanos : 0;
    lastChangeNanos = nowNanos;
  }
}
