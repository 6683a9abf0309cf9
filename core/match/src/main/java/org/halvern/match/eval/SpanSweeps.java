package org.halvern.match.eval;

import org.halvern.match.plan.Op;
import org.halvern.model.Keys;

/** The loops that read rows' ends. */
public final class SpanSweeps {

  private SpanSweeps() {}

  /** See {@link Op.Join}. */
  public static Rows joined(Rows rows, long gap, Scratch scratch) {
    long[] starts = scratch.longs(rows.size);
    long[] ends = scratch.longs(rows.size);
    long[] ownEnds = rows.endsOrStarts();
    int count = 0;
    long latest = -Keys.SENTINEL;
    for (int row = 0; row < rows.size; row++) {
      long isNew = (latest + gap - rows.starts[row]) >> 63;
      starts[count] = rows.starts[row];
      count -= (int) isNew;
      ends[count - 1] = latest = Math.max((latest & ~isNew) | (ownEnds[row] & isNew), ownEnds[row]);
    }
    return new Rows(starts, count, ends, null, null);
  }

  /** See {@link Op.Cover}. */
  static long[] cover(Rows rows, Rows spans, Column at, boolean end, Scratch scratch) {
    long[] edges = scratch.longs(rows.size);
    Sweeps.ranks(spans, at, 1, rows.size, edges);
    long[] ends = spans.endsOrStarts();
    for (int row = 0; row < rows.size; row++) {
      int span = (int) edges[row] - 1;
      edges[row] =
          span >= 0 && ends[span] >= at.get(row)
              ? (end ? ends : spans.starts)[span]
              : Keys.origin(rows.starts[row]) + (end ? -Keys.NEVER : Keys.NEVER);
    }
    return edges;
  }

  /** See {@link Op.FindEnd}. It is linear while the windows only move forwards. */
  static long[] extremeEnds(
      Rows rows, Rows among, Column low, Column high, boolean greatest, Scratch scratch) {
    long[] found = scratch.longs(rows.size);
    long[] past = scratch.longs(rows.size);
    Sweeps.ranks(among, low, 0, rows.size, found);
    Sweeps.ranks(among, high, 1, rows.size, past);
    long[] ends = among.endsOrStarts();
    long sign = greatest ? 1 : -1;
    if (Sweeps.isSorted(ends, among.size)) {
      for (int row = 0; row < rows.size; row++) {
        long none = Keys.origin(rows.starts[row]) - sign * Keys.NEVER;
        long best =
            ends[Math.clamp(greatest ? past[row] - 1 : found[row], 0, Math.max(0, among.size - 1))];
        found[row] = none + ((best - none) & ((found[row] - past[row]) >> 63));
      }
      return found;
    }
    // The rows of the window that no later one beats, the best first.
    long[] queue = scratch.longs(among.size);
    int head = 0;
    int tail = 0;
    int next = 0;
    int first = 0;
    for (int row = 0; row < rows.size; row++) {
      if (found[row] < first || past[row] < next) {
        head = tail = 0;
        next = (int) found[row];
      }
      first = (int) found[row];
      for (next = Math.min(Math.max(next, first), (int) past[row]); next < past[row]; next++) {
        while (tail > head && sign * (ends[next] - ends[(int) queue[tail - 1]]) >= 0) {
          tail--;
        }
        queue[tail++] = next;
      }
      while (head < tail && queue[head] < first) {
        head++;
      }
      found[row] =
          head < tail ? ends[(int) queue[head]] : Keys.origin(rows.starts[row]) - sign * Keys.NEVER;
    }
    return found;
  }
}
