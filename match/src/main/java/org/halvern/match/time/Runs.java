package org.halvern.match.time;

import java.util.Arrays;
import org.halvern.model.Times;

/**
 * A set of instants, as sorted, disjoint runs with both ends included. Mutable, so that a sweep
 * over millions of patients allocates nothing.
 *
 * <p>Runs that overlap are joined, but runs that only touch are not: a set of single instants must
 * stay one, since ALL WITHIN is exact only from single instants.
 */
public final class Runs {
  /** Later than any instant; what {@link #earliest} gives for the empty set. */
  public static final long NEVER = 4 * Times.FOREVER;

  /** Every instant. Never written to. */
  public static final Runs ALWAYS = new Runs().add(Times.EARLIEST, Times.LATEST);

  /** No instant. Never written to. */
  public static final Runs NONE = new Runs();

  private long[] ends = new long[16];
  private int size;

  public int size() {
    return size;
  }

  public boolean isEmpty() {
    return size == 0;
  }

  public long from(int run) {
    return ends[2 * run];
  }

  public long to(int run) {
    return ends[2 * run + 1];
  }

  public long earliest() {
    return size == 0 ? NEVER : ends[0];
  }

  public long latest() {
    return size == 0 ? -NEVER : ends[2 * size - 1];
  }

  public Runs clear() {
    size = 0;
    return this;
  }

  /** Adds a run that starts no earlier than the last one did. An empty one is ignored. */
  public Runs add(long from, long to) {
    if (from > to) {
      return this;
    }
    int next = 2 * size;
    if (next > 0 && from <= ends[next - 1]) {
      ends[next - 1] = Math.max(ends[next - 1], to);
      return this;
    }
    if (next == ends.length) {
      ends = Arrays.copyOf(ends, 2 * next);
    }
    ends[next] = from;
    ends[next + 1] = to;
    size++;
    return this;
  }

  /** Becomes the first {@code count} of some increasing, distinct instants. */
  public Runs setInstants(long[] instants, int count) {
    if (ends.length < 2 * count) {
      ends = new long[Math.max(2 * count, 2 * ends.length)];
    }
    for (int i = 0; i < count; i++) {
      ends[2 * i] = instants[i];
      ends[2 * i + 1] = instants[i];
    }
    size = count;
    return this;
  }

  /** Adds another set, at a cost that depends only on the runs from its earliest onwards. */
  public Runs unite(Runs other, Runs spare) {
    int kept = seek(other.earliest(), 0);
    spare.clear();
    for (int run = kept; run < size; run++) {
      spare.add(from(run), to(run));
    }
    size = kept;
    int mine = 0;
    int theirs = 0;
    while (mine < spare.size || theirs < other.size) {
      if (theirs == other.size || (mine < spare.size && spare.from(mine) <= other.from(theirs))) {
        add(spare.from(mine), spare.to(mine));
        mine++;
      } else {
        add(other.from(theirs), other.to(theirs));
        theirs++;
      }
    }
    return this;
  }

  /** The first run, from {@code start} on, that reaches {@code time}; or the size. */
  public int seek(long time, int start) {
    int low = start;
    int high = start;
    for (int stride = 1; high < size && to(high) < time; stride *= 2) {
      low = high + 1;
      high += stride;
    }
    high = Math.min(high, size);
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (to(middle) < time) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  public boolean contains(long time) {
    int run = seek(time, 0);
    return run < size && from(run) <= time;
  }

  public boolean isSingleInstants() {
    for (int run = 0; run < size; run++) {
      if (from(run) != to(run)) {
        return false;
      }
    }
    return true;
  }
}
