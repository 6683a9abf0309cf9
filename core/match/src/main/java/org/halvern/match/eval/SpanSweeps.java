package org.halvern.match.eval;

import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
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
          end.reachLatestDate(rows, from, to);
          int at = count[0]++;
          starts[at] = rows.starts[from];
          ends[at] = end.time();
          if (datings != null) {
            datings[at] = Datings.ofRow(ofJoinedStart(rows, from, to), end.dating());
          }
        });
    return new Rows(starts, count[0], ends, null, null, datings);
  }

  /** A later start in another zone can have an earlier local date. */
  private static long ofJoinedStart(Rows rows, int from, int to) {
    long dating = rows.startDating(from);
    long earliest = Datings.dateOfKey(rows.starts[from], dating);
    for (int row = from + 1; row < to; row++) {
      if (localStart(rows, row) < earliest) {
        earliest = localStart(rows, row);
        dating = Datings.withClockOf(rows.starts[from], rows.starts[row], rows.startDating(row));
      }
    }
    return dating;
  }

  /** See {@link Op.United}. */
  static Rows united(Rows rows, long gap, Scratch scratch) {
    if (rows.datings == null) {
      long[] starts = scratch.longs(rows.size);
      forEachRun(
          rows, gap, scratch, (from, to) -> Arrays.fill(starts, from, to, rows.starts[from]));
      return new Rows(starts, rows.size, rows.endsOrStarts(), null, null, null);
    }
    RowsBuilder united = new RowsBuilder(scratch);
    forEachRun(
        rows,
        gap,
        scratch,
        (from, to) -> {
          long start = Keys.SENTINEL;
          long clock = Keys.SENTINEL;
          long firstDate = Keys.SENTINEL;
          for (int row = from; row < to; row++) {
            if (Datings.isFirstDate(rows.startDating(row))) {
              firstDate = Math.min(firstDate, localStart(rows, row));
            } else {
              start = Math.min(start, rows.starts[row]);
              clock = Math.min(clock, startClock(rows, row));
            }
          }
          addFrom(start, Datings.of(Datings.TIMED, start, clock), rows, from, to, united);
          addFrom(firstDate, Datings.FIRST_DATE, rows, from, to, united);
        });
    return united.build();
  }

  private static void addFrom(
      long start, long ofStart, Rows rows, int from, int to, RowsBuilder united) {
    for (int row = from; start != Keys.SENTINEL && row < to; row++) {
      united.add(
          start, rows.endsOrStarts()[row], 0, 0, Datings.ofRow(ofStart, rows.endDating(row)));
    }
  }

  /** Cuts the rows between two starts wherever none before ends within the gap of any after. */
  private static void forEachRun(Rows rows, long gap, Scratch scratch, Run run) {
    long[] leastStarts = rows.starts;
    long[] leastClocks = rows.starts;
    long[] leastFirstDates = null;
    if (rows.datings != null) {
      IntPredicate isFirstDate = row -> Datings.isFirstDate(rows.startDating(row));
      leastStarts =
          leastFrom(rows, row -> isFirstDate.test(row) ? Keys.SENTINEL : rows.starts[row], scratch);
      leastClocks = leastFrom(rows, row -> startClock(rows, row), scratch);
      leastFirstDates =
          leastFrom(
              rows, row -> isFirstDate.test(row) ? localStart(rows, row) : Keys.SENTINEL, scratch);
    }
    long[] ends = rows.endsOrStarts();
    long latest = -Keys.SENTINEL;
    long latestLocal = -Keys.SENTINEL;
    long latestClock = -Keys.SENTINEL;
    for (int row = 0, from = 0; row < rows.size; row++) {
      if (Datings.isDateEnd(rows.endDating(row))) {
        latestClock = Math.max(latestClock, Datings.clock(ends[row], rows.endDating(row)));
      } else {
        latest = Math.max(latest, ends[row]);
        latestLocal = Math.max(latestLocal, Datings.local(ends[row], rows.endDating(row)));
      }
      if (rows.starts[row] < rows.starts[row + 1]
          && latest + gap < leastStarts[row + 1]
          && latestClock + gap < leastClocks[row + 1]
          && (leastFirstDates == null || latestLocal + gap < leastFirstDates[row + 1])) {
        run.accept(from, row + 1);
        from = row + 1;
      }
    }
  }

  /** For each row, the least value of it and those after it. */
  private static long[] leastFrom(Rows rows, IntToLongFunction value, Scratch scratch) {
    long[] least = scratch.longs(rows.size);
    least[rows.size] = Keys.SENTINEL;
    for (int row = rows.size - 1; row >= 0; row--) {
      least[row] = Math.min(least[row + 1], value.applyAsLong(row));
    }
    return least;
  }

  private static long startClock(Rows rows, int row) {
    return Datings.clock(rows.starts[row], rows.startDating(row));
  }

  private static long localStart(Rows rows, int row) {
    return Datings.local(rows.starts[row], rows.startDating(row));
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
