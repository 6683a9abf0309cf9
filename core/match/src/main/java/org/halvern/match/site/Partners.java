package org.halvern.match.site;

import com.carrotsearch.hppc.sorting.IndirectSort;
import java.math.BigDecimal;
import java.util.Arrays;
import org.halvern.model.Keys;
import org.halvern.model.query.Comparison;
import org.halvern.model.query.Guard;
import org.halvern.model.query.ValueChange;
import org.jspecify.annotations.Nullable;

/**
 * The values that one ITS VALUE compares a batch's events with. Of those in a window only the most
 * extreme matters, and a tree finds that, so a long window does not cost its length for every
 * event.
 */
final class Partners {
  /** So many are tried one by one before the tree is asked. */
  private static final int FEW = 12;

  private final Guard.Changed guard;
  private final ValueRows rows;
  private final Comparison comparison;

  // The guard compares ofOwn * v + ofOther * w + constant with 0.
  private final double ofOwn;
  private final double ofOther;
  private final double constant;

  /**
   * The rows that can be partners, by patient, any visit and time. For "=", by value before time.
   */
  private final int[] order;

  /** By lane, its first place in the order. */
  private final int[] firsts;

  /** The likeliest partner under each node. Place p is node {@code order.length + p}. */
  private int @Nullable [] tree;

  private @Nullable Scaling lastScaling;
  private boolean isLastInUnit;

  /** Where the window of the last event began. */
  private int cursor;

  Partners(Guard.Changed guard, ValueRows rows, int lanes) {
    this.guard = guard;
    this.rows = rows;
    ValueChange change = guard.change();
    comparison = change.comparison();
    boolean isRatio = change.kind() == ValueChange.Kind.TIMES;
    ofOwn = change.kind() == ValueChange.Kind.BELOW ? -1 : 1;
    ofOther = isRatio ? -change.amount() : -ofOwn;
    constant = isRatio ? 0 : -change.amount();

    firsts = new int[lanes + 1];
    int[] usable = new int[rows.keys.size()];
    int count = 0;
    for (int row : rows.inTimeOrder()) {
      if (canPair(rows.stored.buffer[row], rows.scalings.get(row), visitOf(row))) {
        usable[count++] = row;
        firsts[Keys.lane(rows.keys.buffer[row]) + 1]++;
      }
    }
    for (int lane = 0; lane < lanes; lane++) {
      firsts[lane + 1] += firsts[lane];
    }
    usable = Arrays.copyOf(usable, count);
    order =
        guard.sameVisit() || comparison == Comparison.EQUAL
            ? IndirectSort.mergesort(usable, this::compare)
            : usable;
  }

  /** Whether an event with this key, visit and value has a partner. */
  boolean pairWith(long key, long visit, double value, Scaling scaling) {
    if (!canPair(value, scaling, visit)) {
      return false;
    }
    int end = firsts[Keys.lane(key) + 1];
    int from =
        seek(firsts[Keys.lane(key)], end, key + guard.offsets().min(), visit, value, scaling);
    long beyond = key + guard.offsets().max() + 1;
    for (int at = from; at < end && isBefore(order[at], beyond, visit, value, scaling); at++) {
      if (at - from == FEW) {
        int best = likeliest(at, firstFrom(at, end, beyond, visit, value, scaling));
        return comparison.holds(sign(value, scaling, best), 0);
      } else if (comparison.holds(sign(value, scaling, order[at]), 0)) {
        return true;
      }
    }
    return false;
  }

  @SuppressWarnings("ReferenceEquality") // It only spares asking again.
  private boolean canPair(double value, Scaling scaling, long visit) {
    if (scaling != lastScaling) {
      lastScaling = scaling;
      isLastInUnit = guard.change().unit().admits(scaling.unit);
    }
    return isLastInUnit && !Double.isNaN(value) && (visit != 0 || !guard.sameVisit());
  }

  private long visitOf(int row) {
    return guard.sameVisit() ? rows.visits.buffer[row] : 0;
  }

  private int compare(int one, int other) {
    long[] keys = rows.keys.buffer;
    int sign = Integer.compare(Keys.lane(keys[one]), Keys.lane(keys[other]));
    sign = sign != 0 ? sign : Long.compare(visitOf(one), visitOf(other));
    if (sign == 0 && comparison == Comparison.EQUAL) {
      sign = (int) Math.signum(ofOther) * rows.compare(one, other);
    }
    return sign != 0 ? sign : Long.compare(keys[one], keys[other]);
  }

  /**
   * As {@link #firstFrom}. Events mostly come in order, so it is mostly at the cursor or next to
   * it.
   */
  private int seek(int from, int to, long key, long visit, double value, Scaling scaling) {
    int at = Math.clamp(cursor, from, to);
    if (at > from && !isBefore(order[at - 1], key, visit, value, scaling)) {
      at = firstFrom(from, at, key, visit, value, scaling);
    } else {
      for (int steps = 0; at < to && isBefore(order[at], key, visit, value, scaling); steps++) {
        at = steps < FEW ? at + 1 : firstFrom(at, to, key, visit, value, scaling);
      }
    }
    cursor = at;
    return at;
  }

  /** The first of some places of a lane that is not {@link #isBefore before} the key. */
  private int firstFrom(int from, int to, long key, long visit, double value, Scaling scaling) {
    int low = from;
    for (int high = to; low < high; ) {
      int middle = (low + high) >>> 1;
      if (isBefore(order[middle], key, visit, value, scaling)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Whether in the order a row comes before where an event's partner with this key would. */
  private boolean isBefore(int row, long key, long visit, double value, Scaling scaling) {
    int sign = guard.sameVisit() ? Long.compare(visitOf(row), visit) : 0;
    if (sign == 0 && comparison == Comparison.EQUAL) {
      sign = sign(value, scaling, row);
    }
    return sign != 0 ? sign < 0 : rows.keys.buffer[row] < key;
  }

  /** The exact sign of what the guard compares with 0. Doubles decide unless it is nearly 0. */
  private int sign(double value, Scaling scaling, int row) {
    double other = rows.stored.buffer[row];
    Scaling its = rows.scalings.get(row);
    double sum = ofOwn * scaling.rough(value) + ofOther * its.rough(other) + constant;
    if (Double.isFinite(sum)
        && Math.abs(sum) > scaling.error(value) + Math.abs(ofOther) * its.error(other)) {
      return sum < 0 ? -1 : 1;
    }
    return scaling
        .exact(value)
        .multiply(BigDecimal.valueOf(ofOwn))
        .add(its.exact(other).multiply(BigDecimal.valueOf(ofOther)))
        .add(BigDecimal.valueOf(constant))
        .signum();
  }

  /** Of the rows at some places, at least one, that which passes if any does. */
  private int likeliest(int from, int to) {
    int size = order.length;
    if (tree == null) {
      tree = new int[2 * size];
      System.arraycopy(order, 0, tree, size, size);
      for (int node = size - 1; node > 0; node--) {
        tree[node] = likelier(tree[2 * node], tree[2 * node + 1]);
      }
    }
    int best = order[from];
    for (int low = from + size, high = to + size; low < high; low /= 2, high /= 2) {
      best = low % 2 == 1 ? likelier(best, tree[low++]) : best;
      best = high % 2 == 1 ? likelier(best, tree[--high]) : best;
    }
    return best;
  }

  private int likelier(int one, int other) {
    boolean givesMore = ofOther * rows.compare(one, other) > 0;
    return givesMore == comparison.holds(1, 0) ? one : other;
  }
}
