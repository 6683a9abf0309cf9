package org.halvern.storage.read;

import org.halvern.model.Keys;
import org.halvern.model.Timelines;

/**
 * Cuts long stretches down to about the times that are wanted. All are halved side by side, so that
 * the searches' cache misses overlap. Reused by one thread.
 */
final class Narrowing {
  /** So many times share a cache line, and are quicker to read than to search. */
  private static final int FEW_PLACES = 16;

  /** For each search: its stretch, and the places among which the edge lies. */
  private int[] searched = new int[0];

  private int[] lows = searched;
  private int[] highs = searched;
  private long[] probes = new long[0];

  /**
   * @param wanted see {@link Timelines.Batch}
   */
  void apply(KeySource source, Stretches stretches, long[] wanted) {
    if (searched.length < stretches.size) {
      searched = new int[2 * stretches.size];
      lows = new int[searched.length];
      highs = new int[searched.length];
      probes = new long[searched.length];
    }
    for (int edge = 0; edge < 2; edge++) {
      int count = start(stretches);
      while (count > 0) {
        for (int i = 0; i < count; i++) {
          probes[i] = Keys.of(stretches.lanes[searched[i]], (lows[i] + highs[i]) >>> 1);
        }
        source.toTimes(probes, count);
        count = halve(stretches, wanted, edge, count);
      }
    }
  }

  private int start(Stretches stretches) {
    int count = 0;
    for (int i = 0; i < stretches.size; i++) {
      searched[count] = i;
      lows[count] = stretches.from[i];
      highs[count] = stretches.to[i];
      count += (FEW_PLACES - stretches.to[i] + stretches.from[i]) >>> 31;
    }
    return count;
  }

  /** Moves the start of each stretch, or for edge 1 its end. Returns the searches that go on. */
  private int halve(Stretches stretches, long[] wanted, int edge, int count) {
    int[] edges = edge == 0 ? stretches.from : stretches.to;
    int left = 0;
    for (int i = 0; i < count; i++) {
      int stretch = searched[i];
      int low = lows[i];
      int high = highs[i];
      int middle = (low + high) >>> 1;
      int isBefore = (int) ((probes[i] - wanted[2 * stretches.lanes[stretch] + edge] - edge) >> 63);
      low += (middle - low) & isBefore;
      high += (middle - high) & ~isBefore;
      edges[stretch] = low + edge * (high - low);
      searched[left] = stretch;
      lows[left] = low;
      highs[left] = high;
      left += (FEW_PLACES - high + low) >>> 31;
    }
    return left;
  }
}
