package org.halvern.match.eval;

import java.util.Collection;
import java.util.Comparator;
import java.util.PriorityQueue;

/** Merges sorted numbers, held as the starts of {@link Rows}. Repeats stay. */
public final class Merges {
  private Merges() {}

  /** The shortest go first, so that the longest are copied least often. */
  public static Rows merged(Collection<Rows> runs, Scratch scratch) {
    PriorityQueue<Rows> left = new PriorityQueue<>(Comparator.comparingInt(rows -> rows.size));
    runs.stream().filter(rows -> rows.size > 0).forEach(left::add);
    while (left.size() > 1) {
      left.add(merged(left.remove(), left.remove(), scratch));
    }
    return left.isEmpty() ? Rows.NONE : left.remove();
  }

  static Rows merged(Rows one, Rows other, Scratch scratch) {
    long[] left = one.starts;
    long[] right = other.starts;
    int size = one.size + other.size;
    long[] merged = scratch.longs(size);
    // Each step waits for the one before, so four quarters are merged side by side.
    int quarter = size / 4;
    int a = 0;
    int b = keysPassed(left, one.size, right, other.size, 1, quarter);
    int c = keysPassed(left, one.size, right, other.size, 1, 2 * quarter);
    int d = keysPassed(left, one.size, right, other.size, 1, 3 * quarter);
    for (int at = 0; at < quarter; at++) {
      a = step(left, a, right, merged, at);
      b = step(left, b, right, merged, at + quarter);
      c = step(left, c, right, merged, at + 2 * quarter);
      d = step(left, d, right, merged, at + 3 * quarter);
    }
    for (int at = 4 * quarter; at < size; at++) {
      d = step(left, d, right, merged, at);
    }
    return new Rows(merged, size);
  }

  /** Adds instants that all have one dating, which is later than any that the rows have. */
  public static Rows withDated(Rows rows, Rows instants, long dating, Scratch scratch) {
    if (instants.size == 0 || (rows.size == 0 && dating == 0)) {
      return instants.size == 0 ? rows : instants;
    }
    int size = rows.size + instants.size;
    long[] starts = scratch.longs(size);
    long[] datings = scratch.longs(size);
    for (int at = 0, taken = 0; at < size; at++) {
      int next = step(rows.starts, taken, instants.starts, starts, at);
      datings[at] = dating ^ ((dating ^ rows.dating(taken)) & (taken - next));
      taken = next;
    }
    return new Rows(starts, size, null, null, null, datings);
  }

  /** Writes one number, and returns how many have then come from the left. */
  private static int step(long[] left, int taken, long[] right, long[] merged, int at) {
    long next = left[taken];
    long lead = right[at - taken] - next;
    long isRight = lead >> 63;
    merged[at] = next + (lead & isRight);
    return taken + 1 + (int) isRight;
  }

  /**
   * How many of the first {@code steps} of two merged lists are keys. A key goes first if it is
   * below the other number plus {@code offset}.
   */
  static int keysPassed(
      long[] keys, int keyCount, long[] others, int otherCount, long offset, int steps) {
    int low = Math.max(0, steps - otherCount);
    for (int left = Math.min(steps, keyCount) - low; left > 0; left >>>= 1) {
      int middle = low + (left >>> 1);
      low +=
          (left - (left >>> 1))
              & (int) ((keys[middle] - offset - others[steps - middle - 1]) >> 63);
    }
    return low;
  }
}
