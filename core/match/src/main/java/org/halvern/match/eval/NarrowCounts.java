package org.halvern.match.eval;

import com.carrotsearch.hppc.sorting.IndirectSort;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.halvern.match.plan.Leaf;
import org.halvern.match.plan.Op;
import org.halvern.model.Cancellation;
import org.halvern.model.Keys;
import org.halvern.model.query.Guard;
import org.jspecify.annotations.Nullable;

/**
 * Works out an {@link Op.NarrowCount}. The counted rows are put in groups by patient, visit or
 * site, and kinds of edges, and each step searches its groups for the box that its limits make. So
 * a long window does not cost its length for every step.
 */
final class NarrowCounts {
  private static final int ROWS_BETWEEN_CHECKS = 1 << 6;

  /** Its place in the order and in a sort, and a group of its own at worst. */
  private static final int LONGS_PER_ROW = 8;

  /** A tree counts up to so many for each step more quickly than a box slides. */
  private static final int FEW_KEYS = 16;

  private static final int DATE_END = 1;
  private static final int FIRST_DATE = 2;

  private final Rows among;
  private final boolean areSpans;
  private final Op.NarrowCount test;
  private final Scratch scratch;
  private final List<long[]> coordinates = new ArrayList<>();

  /** The dimensions of the starts' and the ends' instants. Those of their clocks follow each. */
  private final int[] dimensions = new int[2];

  /** The other rows are grouped apart from these, and are counted without a look at their keys. */
  private final BitSet sharesKey = new BitSet();

  /** By limit; null where no step has one. */
  private final List<@Nullable Column> orTimes = new ArrayList<>();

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
    test.limits().forEach(limit -> orTimes.add(orTimesOf(limit, rows, times)));
    boolean isOneBox = orTimes.stream().allMatch(Objects::isNull);
    if (isOneBox && SiteCounts.suits(test, among, limits)) {
      return SiteCounts.test(test, rows, among, limits, scratch);
    }
    hasClocks =
        !isOneBox
            || among.datings != null
            || limits.stream().anyMatch(each -> each.datings() != null);
    long[] keys = keys();
    long[] scanned = hasClocks ? null : WindowScan.test(test, rows, among, limits, keys, scratch);
    if (scanned != null) {
      return scanned;
    }
    if (isOneBox
        && keys != null
        && (test.atLeast() > FEW_KEYS || SiteCounts.slides(test, among, limits))) {
      long[] slid =
          new KeyCounts(among, keys, test.where(), scratch).test(test, rows, limits, scratch);
      if (slid != null) {
        return slid;
      }
    }
    addDimensions(false);
    addDimensions(true);
    scratch.charge((long) LONGS_PER_ROW * among.size);
    if (keys != null) {
      findSharedKeys(keys);
    }
    int[] order = IndirectSort.mergesort(0, among.size, this::compare);
    RowTree tree =
        new RowTree(coordinates.toArray(long[][]::new), keys, test.atLeast(), order, scratch);
    List<Group> groups = new ArrayList<>();
    for (int from = 0, to = 1; from < among.size; to++) {
      if (to == among.size || compare(order[from], order[to]) != 0) {
        groups.add(new Group(order[from], tree.root(from, to, sharesKey.get(order[from]))));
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
      boolean mayShare = test.where() != Guard.Where.SAME_VISIT || origin(rows, row) != 0;
      for (int at = firstGroup(groups, rows, row);
          mayShare
              && at < groups.size()
              && !tree.hasEnough()
              && compareWithStep(groups.get(at).member, rows, row) == 0;
          at++) {
        Group group = groups.get(at);
        if (test.where() != Guard.Where.ELSEWHERE
            || origin(among, group.member) != origin(rows, row)) {
          Arrays.setAll(box, side -> side % 2 == 0 ? Long.MIN_VALUE : Long.MAX_VALUE);
          count(tree, group, box, limits, 0, row);
        }
      }
      passes[row] = tree.hasEnough() ? 1 : 0;
    }
    return passes;
  }

  private void findSharedKeys(long[] keys) {
    int[] firsts = KeyCounts.numbered(among.size, row -> keys[row]);
    for (int row = 0; row < among.size; row++) {
      if (firsts[row] != row) {
        sharesKey.set(firsts[row]);
        sharesKey.set(row);
      }
    }
  }

  /** Rows of one patient, visit and kinds of edges, and one of them. */
  private record Group(int member, RowTree.Node root) {}

  private int firstGroup(List<Group> groups, Rows rows, int row) {
    int low = 0;
    for (int high = groups.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (compareWithStep(groups.get(middle).member, rows, row) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Compares the groups of two counted rows. */
  private int compare(int one, int other) {
    int order = Integer.compare(Keys.lane(among.starts[one]), Keys.lane(among.starts[other]));
    order = order != 0 ? order : Long.compare(origin(among, one), origin(among, other));
    order = order != 0 ? order : Boolean.compare(sharesKey.get(one), sharesKey.get(other));
    return order != 0 ? order : Integer.compare(kinds(one), kinds(other));
  }

  /** Whether a counted row's group comes before, among or after those that a step looks at. */
  private int compareWithStep(int counted, Rows rows, int row) {
    int order = Integer.compare(Keys.lane(among.starts[counted]), Keys.lane(rows.starts[row]));
    return order != 0 || test.where() == Guard.Where.ELSEWHERE
        ? order
        : Long.compare(origin(among, counted), origin(rows, row));
  }

  private long origin(Rows rows, int row) {
    return RowOrigins.comparedBy(test.where(), rows, row);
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

  private static @Nullable Column orTimesOf(Op.Limit limit, Rows rows, IntFunction<Column> times) {
    Column column = limit.orTime() == null ? null : times.apply(limit.orTime());
    return column != null && IntStream.range(0, rows.size).anyMatch(row -> isFound(column, row))
        ? column
        : null;
  }

  private static boolean isFound(Column times, int row) {
    return Math.abs(Keys.time(times.get(row))) < Keys.NEVER;
  }

  /** Narrows the box by the limits from the first on. One with two times splits it in two. */
  private void count(
      RowTree tree, Group group, long[] box, List<Column> times, int first, int row) {
    int kinds = kinds(group.member);
    for (int i = first; i < times.size(); i++) {
      Op.Limit limit = test.limits().get(i);
      Column other = orTimes.get(i);
      if (other != null && isFound(other, row)) {
        long[] beyond = box.clone();
        narrow(beyond, limit, /* within= */ false, times.get(i), row, kinds);
        narrow(beyond, limit, /* within= */ true, other, row, kinds);
        count(tree, group, beyond, times, i + 1, row);
      }
      narrow(box, limit, /* within= */ true, times.get(i), row, kinds);
    }
    tree.count(group.root, box);
  }

  private void narrow(
      long[] box, Op.Limit limit, boolean within, Column times, int row, int kinds) {
    long time = times.get(row);
    long dating = times.dating(row);
    int low = 2 * dimensions[limit.ofEnd() ? 1 : 0];
    if (!limit.ofEnd() && (kinds & FIRST_DATE) != 0) {
      time = Datings.local(time, dating);
    } else if (Datings.isDateEnd(dating) || (limit.ofEnd() && (kinds & DATE_END) != 0)) {
      time = Datings.clock(time, dating);
      low += 2;
    }
    int past = within ? 0 : 1;
    if (limit.high() == within) {
      box[low + 1] = Math.min(box[low + 1], time - past);
    } else {
      box[low] = Math.max(box[low], time + past);
    }
  }

  /** Null if no two rows count as one. */
  private long @Nullable [] keys() {
    if (test.key() == Leaf.Key.EVENT) {
      return null;
    }
    if (test.key() == Leaf.Key.SITE) {
      long[] sites = scratch.longs(among.size);
      for (int row = 0; row < among.size; row++) {
        sites[row] = RowOrigins.site(among, row);
      }
      return sites;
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
