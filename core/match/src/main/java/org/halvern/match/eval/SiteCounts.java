package org.halvern.match.eval;

import java.util.List;
import org.halvern.match.plan.Leaf;
import org.halvern.match.plan.Op;
import org.halvern.model.query.Guard;

/**
 * Works out in one sweep an {@link Op.NarrowCount} that has one window and tells sites apart. The
 * window slides over the counted rows, and keeps how many each site has in it.
 */
final class SiteCounts {
  private SiteCounts() {}

  static boolean suits(Op.NarrowCount test, Rows among, List<Column> limits) {
    return test.where() != Guard.Where.SAME_VISIT
        && (test.atLeast() == 1 || test.key() == Leaf.Key.EVENT || test.key() == Leaf.Key.SITE)
        && slides(test, among, limits);
  }

  /** Whether it has one window on the starts, which only moves forwards from step to step. */
  static boolean slides(Op.NarrowCount test, Rows among, List<Column> limits) {
    return among.datings == null
        && limits.size() == 2
        && !test.limits().getFirst().high()
        && test.limits().getLast().high()
        && test.limits().stream().noneMatch(Op.Limit::ofEnd)
        && limits.stream().allMatch(limit -> limit.sorted() && limit.datings() == null);
  }

  /** 1 for each row that passes, and 0 for the others. */
  static long[] test(
      Op.NarrowCount test, Rows rows, Rows among, List<Column> limits, Scratch scratch) {
    int sites = 1;
    for (int row = 0; among.visits != null && row < among.size; row++) {
      sites = Math.max(sites, RowOrigins.site(among, row) + 1);
    }
    long[] passes = scratch.longs(rows.size);
    long[] ends = scratch.longs(rows.size);
    Sweeps.ranks(among, limits.getFirst(), 0, rows.size, passes);
    Sweeps.ranks(among, limits.getLast(), 1, rows.size, ends);
    int[] inWindow = new int[sites + 1];
    int most = test.key() == Leaf.Key.SITE ? 1 : Integer.MAX_VALUE;
    for (int row = 0, from = 0, to = 0, all = 0; row < rows.size; row++) {
      for (; to < ends[row]; to++) {
        all += inWindow[RowOrigins.site(among, to)]++ < most ? 1 : 0;
      }
      for (; from < Math.min(to, passes[row]); from++) {
        all -= --inWindow[RowOrigins.site(among, from)] < most ? 1 : 0;
      }
      int here = Math.min(most, inWindow[Math.min(sites, RowOrigins.site(rows, row))]);
      int found =
          switch (test.where()) {
            case ANYWHERE -> all;
            case ELSEWHERE -> all - here;
            case SAME_SITE, SAME_VISIT -> here;
          };
      passes[row] = found >= test.atLeast() ? 1 : 0;
    }
    scratch.release(ends);
    return passes;
  }
}
