package org.halvern.match.eval;

import com.carrotsearch.hppc.LongIntHashMap;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.halvern.match.plan.Op;
import org.halvern.model.query.Guard;
import org.jspecify.annotations.Nullable;

/**
 * Works out an {@link Op.NarrowCount} of distinct keys from the rows that enter and leave a {@link
 * SlidingBox}. Searching would take up to the wanted count for every step. An <em>origin</em> is
 * the site or visit that the guard compares.
 */
final class KeyCounts {
  /** In the arrays and the maps, if no two rows have a key or an origin in common. */
  private static final int LONGS_PER_ROW = 16;

  private final Rows among;
  private final Guard.Where where;

  // By row: the number of its key, and that of its pair of key and origin.
  private final int[] keys;
  private final int[] pairs;

  // The rest is of the rows in the window.
  private final int[] rowsOfPair;
  private final int[] originsOfKey;

  /** Of a key with one origin, this is that origin. */
  private final long[] sumOfOrigins;

  /** By origin, the keys that it has; for ELSEWHERE, those that no other has. */
  private final LongIntHashMap keysOfOrigin = new LongIntHashMap();

  private int allKeys;

  KeyCounts(Rows among, long[] keysByRow, Guard.Where where, Scratch scratch) {
    scratch.charge((long) LONGS_PER_ROW * among.size);
    this.among = among;
    this.where = where;
    keys = numbered(among.size, row -> keysByRow[row]);
    int[] origins = numbered(among.size, row -> RowOrigins.comparedBy(where, among, row));
    pairs = numbered(among.size, row -> ((long) keys[row] << Integer.SIZE) | origins[row]);
    rowsOfPair = new int[among.size];
    originsOfKey = new int[among.size];
    sumOfOrigins = new long[among.size];
  }

  /** For each row, the first row with the same value. */
  static int[] numbered(int rows, IntToLongFunction values) {
    var firsts = new LongIntHashMap();
    int[] numbers = new int[rows];
    for (int row = 0; row < rows; row++) {
      numbers[row] = firsts.putOrAdd(values.applyAsLong(row), row, 0);
    }
    return numbers;
  }

  /** 1 for each row that passes, and 0 for the others; or null if the box jumps about too much. */
  long @Nullable [] test(Op.NarrowCount test, Rows rows, List<Column> limits, Scratch scratch) {
    long[] passes = scratch.longs(rows.size);
    boolean isDone =
        new SlidingBox(among, test.limits(), limits, this::addRow, scratch)
            .visit(
                rows,
                test.atLeast(),
                row ->
                    passes[row] =
                        seenFrom(RowOrigins.comparedBy(where, rows, row)) >= test.atLeast()
                            ? 1
                            : 0);
    return isDone ? passes : null;
  }

  private void addRow(int row, int sign) {
    rowsOfPair[pairs[row]] += sign;
    if (rowsOfPair[pairs[row]] == (sign > 0 ? 1 : 0)) {
      addPair(row, sign);
    }
  }

  private int seenFrom(long origin) {
    return switch (where) {
      case ANYWHERE -> allKeys;
      case ELSEWHERE -> allKeys - keysOfOrigin.get(origin);
      case SAME_SITE -> keysOfOrigin.get(origin);
      case SAME_VISIT -> origin == 0 ? 0 : keysOfOrigin.get(origin);
    };
  }

  /**
   * @param sign 1 as a row's pair enters the window, and -1 as it leaves
   */
  private void addPair(int row, int sign) {
    int key = keys[row];
    long origin = RowOrigins.comparedBy(where, among, row);
    countKey(key, -1);
    originsOfKey[key] += sign;
    sumOfOrigins[key] += sign * origin;
    countKey(key, 1);
    if (where != Guard.Where.ELSEWHERE) {
      keysOfOrigin.addTo(origin, sign);
    }
  }

  private void countKey(int key, int sign) {
    allKeys += originsOfKey[key] > 0 ? sign : 0;
    if (where == Guard.Where.ELSEWHERE && originsOfKey[key] == 1) {
      keysOfOrigin.addTo(sumOfOrigins[key], sign);
    }
  }
}
