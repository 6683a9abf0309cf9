package org.halvern.storage.codec;

/**
 * Moves forwards through a sorted stretch of a {@link PackedColumn}. It searches for what lies far
 * ahead, and unpacks a block in which it stays. For one thread.
 */
public final class SortedCursor {
  public static final long END = Long.MAX_VALUE;

  private static final int LAST_LANE = PackedColumn.BLOCK - 1;
  private static final int VISITS_WORTH_UNPACKING = 4;

  private final PackedColumn column;
  private final int end;
  private long[] numbers = {};
  private int at;
  private int block = -1;
  private int visits;

  public SortedCursor(PackedColumn column, int from, int end) {
    this.column = column;
    this.at = from;
    this.end = end;
  }

  public int index() {
    return at;
  }

  /** Moves to the first number that is at least the target, and returns it, or {@link #END}. */
  public long seek(long target) {
    if (visits >= VISITS_WORTH_UNPACKING && at < end) {
      int last = Math.min(end - 1, at | LAST_LANE);
      if (numbers[last & LAST_LANE] >= target) {
        while (numbers[at & LAST_LANE] < target) {
          at++;
        }
        return numbers[at & LAST_LANE];
      }
      at = last + 1;
    }
    return search(target);
  }

  private long search(long target) {
    at = column.lowerBound(at, end, target);
    if (at == end) {
      return END;
    }
    visits = at >>> PackedColumn.BLOCK_SHIFT == block ? visits + 1 : 1;
    block = at >>> PackedColumn.BLOCK_SHIFT;
    if (visits == VISITS_WORTH_UNPACKING) {
      numbers = numbers.length == 0 ? new long[PackedColumn.BLOCK] : numbers;
      column.unpack(block, numbers);
    }
    return column.get(at);
  }
}
