package org.halvern.match.time;

import java.util.Arrays;
import org.halvern.model.Times;

/**
 * Operations on sets of instants, each one linear sweep. Results come from a pool and last until it
 * is released past them; one may be an argument itself, so callers do not write to them.
 */
public final class Sweeps {
  private final Runs spare = new Runs();
  private Runs[] pool = new Runs[0];
  private int used;
  private long[] gaps = new long[16];

  /** An empty set that the caller may fill. */
  public Runs fresh() {
    if (used == pool.length) {
      pool = Arrays.copyOf(pool, used + 16);
      for (int i = used; i < pool.length; i++) {
        pool[i] = new Runs();
      }
    }
    return pool[used++].clear();
  }

  public int mark() {
    return used;
  }

  /** Takes back every set handed out since the mark. */
  public void release(int mark) {
    used = mark;
  }

  /** Takes back all but one of them, so that a long pattern needs no more sets than a short one. */
  public Runs keepOnly(Runs kept, int mark) {
    int handedOut = used;
    used = mark;
    for (int i = handedOut - 1; i >= mark; i--) {
      if (pool[i] == kept) {
        pool[i] = pool[mark];
        pool[used++] = kept;
        break;
      }
    }
    return kept;
  }

  /** Adds {@code other} to a set that the caller got from {@link #fresh}. */
  public Runs uniteInto(Runs target, Runs other) {
    return target.unite(other, spare);
  }

  public Runs union(Runs left, Runs right) {
    if (left.isEmpty() || right.isEmpty()) {
      return left.isEmpty() ? right : left;
    }
    return fresh().setUnion(left, right);
  }

  public Runs intersect(Runs left, Runs right) {
    if (left == Runs.ALWAYS || right == Runs.ALWAYS) {
      return clip(left == Runs.ALWAYS ? right : left, Times.EARLIEST, Times.LATEST);
    }
    return near(left, right, 0, 0);
  }

  /** The instants of the set that lie from {@code min} to {@code max} after an anchor. */
  public Runs near(Runs set, Runs anchors, long min, long max) {
    return min > max ? Runs.NONE : fresh().setNear(set, anchors, min, max, Integer.MAX_VALUE);
  }

  /** The beginning of {@link #near}, for a caller that asks only whether it is empty. */
  public Runs firstNear(Runs set, Runs anchors, long min, long max) {
    return min > max ? Runs.NONE : fresh().setNear(set, anchors, min, max, 1);
  }

  public Runs subtract(Runs set, Runs removed) {
    if (removed.isEmpty()) {
      return set;
    }
    Runs rest = fresh();
    int hole = 0;
    for (int run = 0; run < set.size(); run++) {
      long from = set.from(run);
      hole = removed.seek(from, hole);
      for (int h = hole; h < removed.size() && removed.from(h) <= set.to(run); h++) {
        rest.add(from, removed.from(h) - 1);
        from = removed.to(h) + 1;
      }
      rest.add(from, set.to(run));
    }
    return rest;
  }

  public Runs clip(Runs set, long from, long to) {
    if (set.earliest() >= from && set.latest() <= to) {
      return set;
    }
    Runs inside = fresh();
    for (int run = set.seek(from, 0); run < set.size() && set.from(run) <= to; run++) {
      inside.add(Math.max(from, set.from(run)), Math.min(to, set.to(run)));
    }
    return inside;
  }

  /** Every p + d, for p in the set and d from {@code min} to {@code max}. */
  public Runs shift(Runs set, long min, long max) {
    Runs shifted = fresh();
    for (int run = 0; min <= max && run < set.size(); run++) {
      shifted.add(set.from(run) + min, set.to(run) + max);
    }
    return shifted;
  }

  /** The set with time running backwards. */
  public Runs mirror(Runs set) {
    Runs mirrored = fresh();
    for (int run = set.size() - 1; run >= 0; run--) {
      mirrored.add(-set.to(run), -set.from(run));
    }
    return mirrored;
  }

  /** Every t that has at least {@code count} (1 or more) of the set from t + min to t + max. */
  public Runs seeing(Runs set, long count, long min, long max) {
    Runs seeing = fresh();
    int headRun = 0;
    long skipped = count - 1;
    while (headRun < set.size() && skipped > set.to(headRun) - set.from(headRun)) {
      skipped -= set.to(headRun) - set.from(headRun) + 1;
      headRun++;
    }
    // Tail and head stay count - 1 instants apart, and move in step while neither leaves its run.
    int tailRun = 0;
    long tailOffset = 0;
    long headOffset = skipped;
    while (headRun < set.size()) {
      long tail = set.from(tailRun) + tailOffset;
      long head = set.from(headRun) + headOffset;
      long stride = Math.min(set.to(tailRun) - tail, set.to(headRun) - head);
      if (head - tail <= max - min) {
        seeing.add(head - max, tail + stride - min);
      }
      boolean tailLeaves = tail + stride == set.to(tailRun);
      boolean headLeaves = head + stride == set.to(headRun);
      tailRun += tailLeaves ? 1 : 0;
      tailOffset = tailLeaves ? 0 : tailOffset + stride + 1;
      headRun += headLeaves ? 1 : 0;
      headOffset = headLeaves ? 0 : headOffset + stride + 1;
    }
    return seeing;
  }

  /**
   * Every t, from min to max after some p of the set, such that strictly between the two each of
   * {@code required} reaches its rank and none of {@code forbidden} does. The forbidden sets must
   * be single instants unless the set is.
   */
  public Runs reach(Runs set, long min, long max, Ranks[] required, Ranks[] forbidden) {
    Runs reached = fresh();
    for (int run = 0; run < set.size(); run++) {
      long from = set.from(run);
      while (from <= set.to(run)) {
        // Take the longest stretch of starts over which every limit stands still or moves along.
        long to = set.to(run);
        long opening = from + min;
        long least = min;
        long closing = Runs.NEVER;
        for (Ranks term : required) {
          long after = term.after(from) + 1;
          opening = Math.max(opening, after);
          least = term.isMoving() ? Math.max(least, after - from) : least;
          to = Math.min(to, term.steadyUntil());
        }
        for (Ranks term : forbidden) {
          closing = Math.min(closing, term.after(from));
          to = Math.min(to, term.steadyUntil());
        }
        if (least <= max) {
          reached.add(opening, Math.min(to + max, closing));
        }
        from = to + 1;
      }
    }
    return reached;
  }

  /** At most {@code maxRuns} runs that cover the set and end in it, cut at its widest gaps. */
  public Runs cover(Runs set, int maxRuns) {
    if (set.size() <= maxRuns) {
      return set;
    }
    if (maxRuns == 1) {
      return fresh().add(set.earliest(), set.latest());
    }
    int gapCount = set.size() - 1;
    if (gaps.length < gapCount) {
      gaps = Scratch.grow(gaps, 2 * gapCount);
    }
    for (int run = 0; run < gapCount; run++) {
      gaps[run] = set.from(run + 1) - set.to(run);
    }
    Arrays.sort(gaps, 0, gapCount);
    int firstCut = gapCount - (maxRuns - 1);
    long narrowestCut = gaps[firstCut];
    int tiedCuts = 0;
    while (firstCut + tiedCuts < gapCount && gaps[firstCut + tiedCuts] == narrowestCut) {
      tiedCuts++;
    }
    Runs cover = fresh();
    long from = set.earliest();
    for (int run = 0; run < gapCount; run++) {
      long gap = set.from(run + 1) - set.to(run);
      if (gap > narrowestCut || (gap == narrowestCut && tiedCuts-- > 0)) {
        cover.add(from, set.to(run));
        from = set.from(run + 1);
      }
    }
    return cover.add(from, set.latest());
  }

  /** The ends of the runs, as single instants. */
  public Runs ends(Runs set) {
    if (set.isSingleInstants()) {
      return set;
    }
    Runs ends = fresh();
    for (int run = 0; run < set.size(); run++) {
      ends.add(set.from(run), set.from(run)).add(set.to(run), set.to(run));
    }
    return ends;
  }
}
