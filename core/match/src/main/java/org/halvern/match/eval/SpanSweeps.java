package org.halvern.match.eval;

import java.util.Arrays;
import org.halvern.match.plan.Op;
import org.halvern.model.Keys;

/** The loops that read rows' ends. */
public final class SpanSweeps {

  private SpanSweeps() {}

  /** Takes the rows from one to before another, which are one span or period. */
  private interface Run {
    void accept(int from, int to);
  }

  /** See {@link Op.Join}. */
  public static Rows joined(Rows rows, long gap, Scratch scratch) {
    long[] starts = scratch.longs(rows.size);
    long[] ends = scratch.longs(rows.size);
    long[] datings = rows.datings == null ? null : scratch.longs(rows.size);
    long[] ownEnds = rows.endsOrStarts();
    Utmost end = new Utmost(true);
    int[] count = {0};
    forEachRun(
        rows,
        gap,
        scratch,
        (from, to) -> {
          end.clear();
          for (int row = from; row < to; row++) {
            end.add(ownEnds[row], rows.endDating(row));
          }
          int at = count[0]++;
          starts[at] = rows.starts[from];
          ends[at] = end.time();
          if (datings != null) {
            datings[at] = Datings.ofRow(rows.startDating(from), end.dating());
          }
        });
    return new Rows(starts, count[0], ends, null, null, datings);
  }

  /** See {@link Op.United}. */
  static Rows united(Rows rows, Scratch scratch) {
    long[] starts = scratch.longs(rows.size);
    long[] datings = rows.datings == null ? null : scratch.longs(rows.size);
    forEachRun(
        rows,
        0,
        scratch,
        (from, to) -> {
          Arrays.fill(starts, from, to, rows.starts[from]);
          if (datings != null) {
            long clock = Keys.SENTINEL;
            for (int row = from; row < to; row++) {
              clock = Math.min(clock, startClock(rows, row));
            }
            long ofStart = Datings.of(Datings.TIMED, starts[from], clock);
            for (int row = from; row < to; row++) {
              datings[row] = Datings.ofRow(ofStart, rows.endDating(row));
            }
          }
        });
    return new Rows(
        starts, rows.size, rows.ends == null ? rows.starts : rows.ends, null, null, datings);
  }

  /** Cuts the rows between two starts wherever none before ends within the gap of any after. */
  private static void forEachRun(Rows rows, long gap, Scratch scratch, Run run) {
    long[] leastClocks = rows.starts;
    if (rows.datings != null) {
      leastClocks = scratch.longs(rows.size);
      leastClocks[rows.size] = Keys.SENTINEL;
      for (int row = rows.size - 1; row >= 0; row--) {
        leastClocks[row] = Math.min(leastClocks[row + 1], startClock(rows, row));
      }
    }
    long[] ends = rows.endsOrStarts();
    long latest = -Keys.SENTINEL;
    long latestClock = -Keys.SENTINEL;
    for (int row = 0, from = 0; row < rows.size; row++) {
      latest = Math.max(latest, rows.starts[row] - gap);
      if (Datings.isDateEnd(rows.endDating(row))) {
        latestClock = Math.max(latestClock, Datings.clock(ends[row], rows.endDating(row)));
      } else {
        latest = Math.max(latest, ends[row]);
      }
      if (latest + gap < rows.starts[row + 1] && latestClock + gap < leastClocks[row + 1]) {
        run.accept(from, row + 1);
        from = row + 1;
      }
    }
  }

  private static long startClock(Rows rows, int row) {
    return Datings.clock(rows.starts[row], rows.startDating(row));
  }

  /** See {@link Op.Cover}. */
  static Column cover(Rows rows, Rows spans, Column at, Op.Cover cover, Scratch scratch) {
    boolean end = cover.end();
    long[] edges = scratch.longs(rows.size);
    long[] datings = spans.datings == null || !end ? null : scratch.longs(rows.size);
    Sweeps.ranks(spans, at, 1, rows.size, edges);
    long[] ends = spans.endsOrStarts();
    long[] timed = latestEnds(spans, false, scratch);
    long[] dated = latestEnds(spans, true, scratch);
    for (int row = 0; row < rows.size; row++) {
      int one = ifHolds(spans, (int) timed[(int) edges[row]], at, row);
      int other = ifHolds(spans, (int) dated[(int) edges[row]], at, row);
      int span = one < 0 || (other >= 0 && endsBefore(spans, one, other)) ? other : one;
      edges[row] =
          span >= 0
              ? (end ? ends : spans.starts)[span]
              : Keys.origin(rows.starts[row]) + cover.orElse();
      if (datings != null) {
        datings[row] = span < 0 ? 0 : spans.endDating(span);
      }
    }
    return new Column(edges, 0, false, datings);
  }

  /** For each n, the one of the first n spans that ends last with that kind of end, or -1. */
  private static long[] latestEnds(Rows spans, boolean ofDateEnds, Scratch scratch) {
    long[] latest = scratch.longs(spans.size);
    latest[0] = -1;
    for (int span = 0; span < spans.size; span++) {
      int best = (int) latest[span];
      boolean isBetter =
          Datings.isDateEnd(spans.endDating(span)) == ofDateEnds
              && (best < 0 || endsBefore(spans, best, span));
      latest[span + 1] = isBetter ? span : best;
    }
    return latest;
  }

  private static boolean endsBefore(Rows spans, int one, int other) {
    long[] ends = spans.endsOrStarts();
    return Datings.isBefore(ends[one], spans.endDating(one), ends[other], spans.endDating(other));
  }

  private static int ifHolds(Rows spans, int span, Column at, int row) {
    return span >= 0
            && Datings.inOrder(
                at.get(row), at.dating(row), spans.endsOrStarts()[span], spans.endDating(span))
        ? span
        : -1;
  }

  /** See {@link Op.FindEnd}. It is linear while the windows only move forwards. */
  static long[] extremeEnds(
      Rows rows, Rows among, Column low, Column high, boolean greatest, Scratch scratch) {
    long[] found = scratch.longs(rows.size);
    long[] past = scratch.longs(rows.size);
    Sweeps.ranks(among, low, 0, rows.size, found);
    Sweeps.ranks(among, high, 1, rows.size, past);
    long[] ends = among.endsOrStarts();
    long sign = greatest ? 1 : -1;
    if (Sweeps.isSorted(ends, among.size)) {
      for (int row = 0; row < rows.size; row++) {
        long none = Keys.origin(rows.starts[row]) - sign * Keys.NEVER;
        long best =
            ends[Math.clamp(greatest ? past[row] - 1 : found[row], 0, Math.max(0, among.size - 1))];
        found[row] = none + ((best - none) & ((found[row] - past[row]) >> 63));
      }
      return found;
    }
    // The rows of the window that no later one beats, the best first.
    long[] queue = scratch.longs(among.size);
    int head = 0;
    int tail = 0;
    int next = 0;
    int first = 0;
    for (int row = 0; row < rows.size; row++) {
      if (found[row] < first || past[row] < next) {
        head = tail = 0;
        next = (int) found[row];
      }
      first = (int) found[row];
      for (next = Math.min(Math.max(next, first), (int) past[row]); next < past[row]; next++) {
        while (tail > head && sign * (ends[next] - ends[(int) queue[tail - 1]]) >= 0) {
          tail--;
        }
        queue[tail++] = next;
      }
      while (head < tail && queue[head] < first) {
        head++;
      }
      found[row] =
          head < tail ? ends[(int) queue[head]] : Keys.origin(rows.starts[row]) - sign * Keys.NEVER;
    }
    return found;
  }
}
