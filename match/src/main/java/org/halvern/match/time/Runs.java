package org.halvern.match.time;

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

  private static final int SCANNED_RUNS = 8;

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
      ends = Scratch.grow(ends, 2 * next);
    }
    ends[next] = from;
    ends[next + 1] = to;
    size++;
    return this;
  }

  /** Becomes the first {@code count} of some increasing, distinct instants. */
  public Runs setInstants(long[] instants, int count) {
    reserve(count);
    for (int i = 0; i < count; i++) {
      ends[2 * i] = instants[i];
      ends[2 * i + 1] = instants[i];
    }
    size = count;
    return this;
  }

  /** Becomes the union of two other sets. */
  Runs setUnion(Runs left, Runs right) {
    size = 0;
    return addUnion(left, right);
  }

  /** Adds another set, at a cost that depends only on the runs from its earliest onwards. */
  public Runs unite(Runs other, Runs spare) {
    int kept = seek(other.earliest(), 0);
    spare.reserve(size - kept);
    System.arraycopy(ends, 2 * kept, spare.ends, 0, 2 * (size - kept));
    spare.size = size - kept;
    size = kept;
    return addUnion(spare, other);
  }

  /** Appends two sets that lie after all of this one. */
  private Runs addUnion(Runs left, Runs right) {
    reserve(size + left.size + right.size);
    long[] out = ends;
    long[] lefts = left.ends;
    long[] rights = right.ends;
    int leftEnd = 2 * left.size;
    int rightEnd = 2 * right.size;
    int next = 2 * size;
    long reached = -NEVER;
    int l = 0;
    int r = 0;
    // Which side is next, and whether it overlaps, are coin tosses: masks, so nothing is
    // mispredicted.
    while (l < leftEnd && r < rightEnd) {
      long takeRight = (rights[r] - lefts[l]) >> 63;
      long from = Math.min(lefts[l], rights[r]);
      long to = lefts[l + 1] ^ ((lefts[l + 1] ^ rights[r + 1]) & takeRight);
      r += (int) takeRight & 2;
      l += ~(int) takeRight & 2;
      out[next] = from;
      next += (int) ((reached - from) >> 63) & 2;
      reached = Math.max(reached, to);
      out[next - 1] = reached;
    }
    long[] rest = l < leftEnd ? lefts : rights;
    for (int at = l < leftEnd ? l : r, end = l < leftEnd ? leftEnd : rightEnd; at < end; at += 2) {
      out[next] = rest[at];
      next += (int) ((reached - rest[at]) >> 63) & 2;
      reached = Math.max(reached, rest[at + 1]);
      out[next - 1] = reached;
    }
    size = next / 2;
    return this;
  }

  /**
   * Becomes the instants of {@code set} that lie from min to max after one of {@code anchors}: the
   * heart of THEN and of every window. With 0 and 0 it is a plain intersection.
   */
  Runs setNear(Runs set, Runs anchors, long min, long max, int maxRuns) {
    int fewer = Math.min(set.size, anchors.size);
    return maxRuns > 1 && Math.max(set.size, anchors.size) <= SCANNED_RUNS * (fewer + 1)
        ? scanNear(set, anchors, min, max)
        : seekNear(set, anchors, min, max, maxRuns);
  }

  /** For sets of like size, where each choice is a coin toss. With masks, none is mispredicted. */
  private Runs scanNear(Runs set, Runs anchors, long min, long max) {
    reserve(set.size + anchors.size + 1);
    long[] out = ends;
    long[] own = set.ends;
    long[] near = anchors.ends;
    int ownEnd = 2 * set.size;
    int nearEnd = 2 * anchors.size;
    int next = 0;
    long reached = -NEVER;
    for (int run = 0, anchor = 0; run < ownEnd && anchor < nearEnd; ) {
      long closing = near[anchor + 1] + max;
      long from = Math.max(own[run], near[anchor] + min);
      long to = Math.min(own[run + 1], closing);
      long meets = ~((to - from) >> 63);
      int anchorEndsFirst = (int) ((closing - own[run + 1]) >> 63);
      anchor += anchorEndsFirst & 2;
      run += ~anchorEndsFirst & 2;
      out[next] = from;
      next += (int) (meets & ((reached - from) >> 63)) & 2;
      reached += (to - reached) & meets;
      out[Math.max(1, next - 1)] = reached;
    }
    size = next / 2;
    return this;
  }

  private Runs seekNear(Runs set, Runs anchors, long min, long max, int maxRuns) {
    size = 0;
    long[] own = set.ends;
    long[] near = anchors.ends;
    int run = 0;
    int anchor = 0;
    while (run < set.size && anchor < anchors.size && size < maxRuns) {
      long from = own[2 * run];
      long to = own[2 * run + 1];
      long opening = near[2 * anchor] + min;
      long closing = near[2 * anchor + 1] + max;
      if (to < opening) {
        run = set.seek(opening, run + 1);
      } else if (closing < from) {
        anchor = anchors.seek(from - max, anchor + 1);
      } else {
        add(Math.max(from, opening), Math.min(to, closing));
        if (to <= closing) {
          run++;
        } else {
          anchor++;
        }
      }
    }
    return this;
  }

  /** Makes room, keeping the contents. */
  private void reserve(int runs) {
    if (ends.length < 2 * runs) {
      ends = Scratch.grow(ends, Math.max(2 * runs, 2 * ends.length));
    }
  }

  /** The first run, from {@code start} on, that reaches {@code time}; or the size. */
  public int seek(long time, int start) {
    int low = start;
    // Most seeks are short, and a scan predicts better than a search.
    for (int end = Math.min(size, start + SCANNED_RUNS); low < end; low++) {
      if (to(low) >= time) {
        return low;
      }
    }
    int high = low;
    for (int stride = SCANNED_RUNS; high < size && to(high) < time; stride *= 2) {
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
