package org.halvern.match.eval;

import java.util.List;
import org.halvern.match.plan.Op;
import org.halvern.model.Keys;
import org.halvern.model.query.Guard;
import org.jspecify.annotations.Nullable;

/**
 * Works out an {@link Op.NarrowCount} that has no local dates, by looking at each row in a step's
 * window, from the latest back. Most windows hold few. It gives up once it has looked at so many
 * that {@link NarrowCounts}' trees would have been quicker.
 */
final class WindowScan {
  private static final int LOOKS_PER_ROW = 48;

  private WindowScan() {}

  /**
   * 1 for each row that passes, and 0 for the others; or null if it gave up.
   *
   * @param keys rows with the same one count once
   */
  static long @Nullable [] test(
      Op.NarrowCount test,
      Rows rows,
      Rows among,
      List<Column> limits,
      long @Nullable [] keys,
      Scratch scratch) {
    long[] passes = scratch.longs(rows.size);
    // The least and the greatest start, and then the same of ends.
    long[][] box = new long[4][];
    for (int side = 0; side < box.length; side++) {
      box[side] = tightest(test, limits, side >= 2, side % 2 == 1, rows, scratch);
    }
    Sweeps.ranks(among, new Column(box[1], 0, false), 1, rows.size, passes);
    long[] latestEnds = scratch.longs(among.size);
    long[] ends = among.endsOrStarts();
    for (int at = 0; at < among.size; at++) {
      latestEnds[at] = at == 0 ? ends[0] : Math.max(latestEnds[at - 1], ends[at]);
    }
    long[] seen = scratch.longs(Math.min(test.atLeast(), among.size));
    Guard.Where where = test.where();
    long looksLeft = (long) LOOKS_PER_ROW * (rows.size + among.size);
    for (int row = 0; row < rows.size && looksLeft > 0; row++) {
      long origin = RowOrigins.comparedBy(where, rows, row);
      int count = 0;
      for (int at = where == Guard.Where.SAME_VISIT && origin == 0 ? -1 : (int) passes[row] - 1;
          at >= 0
              && count < test.atLeast()
              && among.starts[at] >= box[0][row]
              && latestEnds[at] >= box[2][row]
              && --looksLeft > 0;
          at--) {
        if (ends[at] >= box[2][row]
            && ends[at] <= box[3][row]
            && (RowOrigins.comparedBy(where, among, at) == origin)
                != (where == Guard.Where.ELSEWHERE)) {
          looksLeft -= keys == null ? 0 : count;
          count += keys == null || addIfNew(keys[at], seen, count) ? 1 : 0;
        }
      }
      passes[row] = count == test.atLeast() ? 1 : 0;
    }
    List.of(seen, latestEnds, box[3], box[2], box[1], box[0]).forEach(scratch::release);
    return looksLeft > 0 ? passes : null;
  }

  private static boolean addIfNew(long key, long[] seen, int count) {
    seen[count] = key;
    int first = 0;
    while (seen[first] != key) {
      first++;
    }
    return first == count;
  }

  /** With no such limit, the edge of the row's lane. */
  private static long[] tightest(
      Op.NarrowCount test,
      List<Column> times,
      boolean ofEnd,
      boolean high,
      Rows rows,
      Scratch scratch) {
    long[] tightest = scratch.longs(rows.size);
    for (int row = 0; row < rows.size; row++) {
      tightest[row] = Keys.origin(rows.starts[row]) + (high ? Keys.HALF_LANE - 1 : -Keys.HALF_LANE);
    }
    for (int i = 0; i < times.size(); i++) {
      Op.Limit limit = test.limits().get(i);
      Column time = times.get(i);
      for (int row = 0; limit.ofEnd() == ofEnd && limit.high() == high && row < rows.size; row++) {
        tightest[row] =
            high ? Math.min(tightest[row], time.get(row)) : Math.max(tightest[row], time.get(row));
      }
    }
    return tightest;
  }
}
