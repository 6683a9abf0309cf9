package org.halvern.storage.read;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import org.halvern.storage.codec.Bitsets;
import org.halvern.storage.codec.PackedColumn;

/**
 * A bit for each row of a series that is live and passes a filter, counted from the start of its
 * first block. Rows are tested a group at a time, when first asked for, since a replica is asked
 * about only some of its patients. Safe for many threads: two that test a group write the same.
 */
final class AcceptedRows {
  private static final int GROUP_SHIFT = 9;
  private static final int BLOCKS_PER_GROUP = (1 << GROUP_SHIFT) / PackedColumn.BLOCK;
  private static final VarHandle IS_TESTED = MethodHandles.arrayElementVarHandle(boolean[].class);

  private final SegmentView view;
  private final EventFilter filter;
  private final int firstRow;
  private final int endRow;
  private final int origin;
  private final long[] bits;
  private final boolean[] isTested;

  AcceptedRows(SegmentView view, EventFilter filter, int firstRow, int endRow) {
    this.view = view;
    this.filter = filter;
    this.firstRow = firstRow;
    this.endRow = endRow;
    origin = firstRow & -PackedColumn.BLOCK;
    bits = new long[Bitsets.wordsFor(endRow - origin)];
    isTested = new boolean[Math.ceilDiv(bits.length, BLOCKS_PER_GROUP)];
  }

  /** A bitset that is right within the stretches. */
  long[] within(Stretches stretches) {
    int last = groupOf(stretches.to[stretches.size - 1] - 1);
    int group = groupOf(stretches.from[0]);
    while (group <= last && isTested(group)) {
      group++;
    }
    for (int i = 0; group <= last && i < stretches.size; ) {
      int from = stretches.from[i];
      do {
        i++;
      } while (i < stretches.size && stretches.from[i] - stretches.to[i - 1] < 1 << GROUP_SHIFT);
      within(from, stretches.to[i - 1]);
    }
    return bits;
  }

  /** A bitset that is right within [from, to), which is not empty. */
  long[] within(int from, int to) {
    for (int first = groupOf(from), last = groupOf(to - 1); first <= last; ) {
      int end = first;
      while (end <= last && !isTested(end)) {
        end++;
      }
      if (end > first) {
        test(first, end);
      }
      first = end + 1;
    }
    return bits;
  }

  private static int groupOf(int place) {
    return place >>> GROUP_SHIFT;
  }

  private boolean isTested(int group) {
    return (boolean) IS_TESTED.getAcquire(isTested, group);
  }

  private void test(int firstGroup, int endGroup) {
    long[] lanes =
        view.acceptedLanes(
            filter,
            Math.max(firstRow, origin + (firstGroup << GROUP_SHIFT)),
            Math.min(endRow, origin + (endGroup << GROUP_SHIFT)));
    System.arraycopy(lanes, 0, bits, firstGroup * BLOCKS_PER_GROUP, lanes.length);
    for (int group = firstGroup; group < endGroup; group++) {
      IS_TESTED.setRelease(isTested, group, true);
    }
  }
}
