package org.halvern.match.eval;

import com.carrotsearch.hppc.sorting.IndirectSort;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.halvern.match.plan.Leaf;
import org.halvern.match.plan.Op;
import org.halvern.model.Cancellation;
import org.halvern.model.Keys;
import org.jspecify.annotations.Nullable;

/**
 * Works out an {@link Op.NarrowCount}. The counted rows are put in groups by patient, visit and
 * kinds of edges, and each step searches its groups for the box that its limits make. So a long
 * window does not cost its length for every step.
 */
final class NarrowCounts {
  private static final int ROWS_BETWEEN_CHECKS = 1 << 6;

  /** Its place in the order and in a sort, and a group of its own at worst. */
  private static final int LONGS_PER_ROW = 8;

  private static final int DATE_END = 1;
  private static final int FIRST_DATE = 2;
  private static final int ANY_KINDS = DATE_END | FIRST_DATE;

  private final Rows among;
  private final boolean areSpans;
  private final Op.NarrowCount test;
  private final Scratch scratch;
  private final List<long[]> coordinates = new ArrayList<>();

  /** The dimensions of the starts' and the ends' instants. Those of their clocks follow each. */
  private final int[] dimensions = new int[2];

  private boolean hasClocks;

  /**
   * @param areSpans whether the rows are asked what they hold
   */
  NarrowCounts(Rows among, boolean areSpans, Op.NarrowCount test, Scratch scratch) {
    this.areSpans = areSpans;
    this.among = among;
    this.test = test;
    this.scratch = scratch;
  }

  /** 1 for each row that passes, and 0 for the others. */
  long[] test(Rows rows, IntFunction<Column> times) {
    List<Column> limits = test.limits().stream().map(limit -> times.apply(limit.time())).toList();
    hasClocks = among.datings != null || limits.stream().anyMatch(each -> each.datings() != null);
    addDimensions(false);
    addDimensions(true);
    scratch.charge((long) LONGS_PER_ROW * among.size);
    int[] order = IndirectSort.mergesort(0, among.size, (a, b) -> compare(a, among, b, kinds(b)));
    RowTree tree =
        new RowTree(coordinates.toArray(long[][]::new), keys(), test.atLeast(), order, scratch);
    List<Group> groups = new ArrayList<>();
    for (int from = 0, to = 1; from < among.size; to++) {
      if (to == among.size || compare(order[from], among, order[to], kinds(order[to])) != 0) {
        groups.add(new Group(order[from], tree.root(from, to)));
        from = to;
      }
    }

    long[] passes = scratch.longs(rows.size);
    long[] box = new long[2 * coordinates.size()];
    for (int row = 0; row < rows.size; row++) {
      if (row % ROWS_BETWEEN_CHECKS == 0) {
        Cancellation.check();
      }
      tree.startCount();
      boolean mayShare = !test.sameVisit() || visit(rows, row) != 0;
      for (int at = firstGroup(groups, rows, row);
          mayShare
              && at < groups.size()
              && !tree.hasEnough()
              && compare(groups.get(at).member, rows, row, ANY_KINDS) <= 0;
          at++) {
        fill(box, limits, row, kinds(groups.get(at).member));
        tree.count(groups.get(at).root, box);
      }
      passes[row] = tree.hasEnough() ? 1 : 0;
    }
    return passes;
  }

  /** Rows of one patient, visit and kinds of edges, and one of them. */
  private record Group(int member, RowTree.Node root) {}

  private int firstGroup(List<Group> groups, Rows rows, int row) {
    int low = 0;
    for (int high = groups.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (compare(groups.get(middle).member, rows, row, 0) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Compares the group of a counted row with that of any row's patient and visit. */
  private int compare(int counted, Rows rows, int row, int kinds) {
    int order = Integer.compare(Keys.lane(among.starts[counted]), Keys.lane(rows.starts[row]));
    order = order != 0 ? order : Long.compare(visit(among, counted), visit(rows, row));
    return order != 0 ? order : Integer.compare(kinds(counted), kinds);
  }

  private long visit(Rows rows, int row) {
    return test.sameVisit() && rows.visits != null ? rows.visits[row] : 0;
  }

  private int kinds(int counted) {
    return (Datings.isDateEnd(among.endDating(counted)) ? DATE_END : 0)
        | (areSpans && Datings.isFirstDate(among.startDating(counted)) ? FIRST_DATE : 0);
  }

  private void addDimensions(boolean ofEnds) {
    dimensions[ofEnds ? 1 : 0] = coordinates.size();
    if (test.limits().stream().noneMatch(limit -> limit.ofEnd() == ofEnds)) {
      return;
    }
    long[] instants = ofEnds ? among.endsOrStarts() : among.starts;
    coordinates.add(instants);
    if (hasClocks) {
      long[] clocks = scratch.longs(among.size);
      for (int row = 0; row < among.size; row++) {
        clocks[row] =
            Datings.clock(instants[row], ofEnds ? among.endDating(row) : among.startDating(row));
      }
      coordinates.add(clocks);
    }
  }

  private void fill(long[] box, List<Column> times, int row, int kinds) {
    Arrays.setAll(box, at -> at % 2 == 0 ? Long.MIN_VALUE : Long.MAX_VALUE);
    for (int i = 0; i < times.size(); i++) {
      Op.Limit limit = test.limits().get(i);
      long time = times.get(i).get(row);
      long dating = times.get(i).dating(row);
      int low = 2 * dimensions[limit.ofEnd() ? 1 : 0];
      if (!limit.ofEnd() && (kinds & FIRST_DATE) != 0) {
        time = Datings.local(time, dating);
      } else if (Datings.isDateEnd(dating) || (limit.ofEnd() && (kinds & DATE_END) != 0)) {
        time = Datings.clock(time, dating);
        low += 2;
      }
      if (limit.high()) {
        box[low + 1] = Math.min(box[low + 1], time);
      } else {
        box[low] = Math.max(box[low], time);
      }
    }
  }

  /** Null if no two rows count as one. */
  private long @Nullable [] keys() {
    if (test.key() == Leaf.Key.EVENT) {
      return null;
    }
    if (test.key() != Leaf.Key.NONE && among.keys != null) {
      return among.keys;
    }
    for (int row = 1; row < among.size; row++) {
      if (among.starts[row] == among.starts[row - 1]) {
        return among.starts;
      }
    }
    return null;
  }
}
