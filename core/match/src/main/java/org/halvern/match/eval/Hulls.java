package org.halvern.match.eval;

import org.halvern.model.Keys;
import org.halvern.model.query.Range;

/**
 * For each lane, the first and the last key that lies at some offsets from one of its spans. A lane
 * with no span ends before it starts.
 */
@SuppressWarnings("ArrayRecordComponent") // Hulls are never compared.
public record Hulls(long[] edges) {
  /** The spans' starts and ends both rise. */
  public static Hulls of(Rows spans, Range offsets, int lanes, Scratch scratch) {
    long[] edges = scratch.longs(2 * lanes - 1);
    for (int lane = 0; lane < lanes; lane++) {
      edges[2 * lane] = Keys.SENTINEL;
      edges[2 * lane + 1] = Keys.SENTINEL - 1;
    }
    long[] ends = spans.endsOrStarts();

    for (int span = 0; span < spans.size; span++) {
      int at = 2 * Keys.lane(spans.starts[span]);
      long first = spans.starts[span] + offsets.min();

      edges[at] = Math.min(edges[at], first);
      edges[at + 1] = ends[span] + offsets.max();
    }
    return new Hulls(edges);
  }
}
