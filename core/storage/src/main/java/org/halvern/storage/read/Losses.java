package org.halvern.storage.read;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import org.halvern.storage.codec.PackedColumn;
import org.halvern.storage.codec.Sorted;

/** Some dead rows of a {@link Rollup}, and the moments that it loses with them. Immutable. */
final class Losses {
  static final Losses NONE = new Losses(new int[0], new int[0], new int[0]);

  /** Those that have no other row. Each array increases. */
  final int[] lostMoments;

  private final int[] rows;

  /** One for each row. */
  private final int[] moments;

  private Losses(int[] rows, int[] moments, int[] lostMoments) {
    this.rows = rows;
    this.moments = moments;
    this.lostMoments = lostMoments;
  }

  int deadRows() {
    return rows.length;
  }

  /** The losses with other dead rows. If those include these, only the rest are looked up. */
  Losses after(int[] dead, PackedColumn postings, IntUnaryOperator rowsOfMoment) {
    if (Arrays.equals(dead, rows)) {
      return this;
    }
    var added = new IntArrayList();
    int known = 0;
    for (int row : dead) {
      if (known < rows.length && rows[known] == row) {
        known++;
      } else {
        added.add(row);
      }
    }
    if (known < rows.length) {
      return NONE.after(dead, postings, rowsOfMoment);
    }
    // Looked up in loops of their own, the cache misses overlap.
    int[] struck = new int[added.size()];
    Arrays.setAll(struck, i -> (int) postings.get(added.get(i)));
    Arrays.sort(struck);
    int[] held = new int[struck.length];
    Arrays.setAll(held, i -> rowsOfMoment.applyAsInt(struck[i]));
    int[] all = merge(moments, struck);
    var lost = new IntArrayList();
    for (int i = 0, first = 0; i < struck.length; i++) {
      first = Sorted.gallop(all, first, all.length, struck[i]);
      int last = first + held[i] - 1;
      if ((i == 0 || struck[i] != struck[i - 1]) && last < all.length && all[last] == struck[i]) {
        lost.add(struck[i]);
      }
    }
    return new Losses(dead, all, merge(lostMoments, lost.toArray()));
  }

  private static int[] merge(int[] many, int[] few) {
    int[] all = Arrays.copyOf(many, many.length + few.length);
    for (int i = few.length - 1, end = many.length; i >= 0; i--) {
      int at = Sorted.lowerBound(many, end, few[i]);
      System.arraycopy(many, at, all, at + i + 1, end - at);
      all[at + i] = few[i];
      end = at;
    }
    return all;
  }
}
