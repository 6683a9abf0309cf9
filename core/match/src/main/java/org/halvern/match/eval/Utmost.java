package org.halvern.match.eval;

import java.util.function.IntFunction;
import org.halvern.match.plan.Op;
import org.halvern.model.Keys;
import org.halvern.model.Times;

/** The latest or earliest of some times with {@link Datings}, in whatever order they come. */
final class Utmost {
  private final boolean latest;

  /** Of the date ends at 1, and of the other times at 0. */
  private final long[] times = new long[2];

  private final long[] datings = new long[2];
  private final boolean[] found = new boolean[2];

  Utmost(boolean latest) {
    this.latest = latest;
  }

  void clear() {
    found[0] = found[1] = false;
  }

  void add(long time, long dating) {
    int kind = Datings.isDateEnd(dating) ? 1 : 0;
    if (!found[kind] || Datings.isBefore(times[kind], datings[kind], time, dating) == latest) {
      found[kind] = true;
      times[kind] = time;
      datings[kind] = dating;
    }
  }

  void setToLastEnd(Rows rows, int from, int to) {
    long[] ends = rows.endsOrStarts();
    clear();
    for (int row = from; row < to; row++) {
      add(ends[row], rows.endDating(row));
    }
  }

  /**
   * Turns the last end of some dated rows into their joined end. An earlier end in another zone can
   * have a later local date, and then lends the latest instant its clock.
   */
  void keepEveryDate(Rows rows, int from, int to) {
    long local = -Keys.SENTINEL;
    for (int row = from; row < to; row++) {
      if (!Datings.isDateEnd(rows.endDating(row))) {
        local = Math.max(local, rows.localEnd(row));
      }
    }
    int entry = entryPastEveryEnd(rows, from, to);
    if (entry >= 0) {
      local = rows.localStart(entry);
      add(rows.starts[entry], Datings.of(Datings.TIMED, rows.starts[entry], local));
    }
    if (!found[0]) {
      return;
    }
    if (local >= Datings.dateOfKey(times[0], datings[0]) + Times.SECONDS_PER_DAY) {
      datings[0] = Datings.of(Datings.TIMED, times[0], local);
    }
    // Hours after a date end, its clock runs into a date that it does not count as reaching.
    if (winner() == 1
        && Datings.local(times[1], datings[1]) < Datings.dateOfKey(times[0], datings[0])) {
      times[0] += Datings.clock(times[1], datings[1]) - Datings.clock(times[0], datings[0]);
      found[1] = false;
    }
  }

  /**
   * A period holds its entry's date, even if its exit lies on the evening before. This is the row
   * whose date a joined period would lose by that, or -1.
   */
  private static int entryPastEveryEnd(Rows rows, int from, int to) {
    int last = from;
    long firstStart = Keys.SENTINEL;
    long lastEnd = -Keys.SENTINEL;
    for (int row = from; row < to; row++) {
      last = rows.localStart(row) >= rows.localStart(last) ? row : last;
      firstStart = Math.min(firstStart, rows.localStart(row));
      lastEnd = Math.max(lastEnd, rows.localEnd(row));
    }
    long date = Datings.dateOfKey(rows.starts[last], rows.startDating(last));
    return date > Math.max(firstStart, lastEnd) ? last : -1;
  }

  long time() {
    return times[winner()];
  }

  long dating() {
    return datings[winner()];
  }

  private int winner() {
    return found[1]
            && (!found[0] || Datings.isBefore(times[0], datings[0], times[1], datings[1]) == latest)
        ? 1
        : 0;
  }

  /** It holds one operand at a time, as thousands would not fit. */
  static Column ofColumns(Op.Extreme op, IntFunction<Column> columns, int size, Scratch scratch) {
    long[][] times = {scratch.longs(size), scratch.longs(size)};
    long[][] datings = {scratch.longs(size), scratch.longs(size)};
    Utmost utmost = new Utmost(op.greatest());
    for (int i = 0; i < op.of().size(); i++) {
      Column next = columns.apply(op.of().get(i));
      for (int row = 0; row < size; row++) {
        // Each half holds the extreme of one kind of end, or else any of the times.
        for (int half = 0; half < 2; half++) {
          boolean wanted = Datings.isDateEnd(next.dating(row)) == (half == 1);
          boolean held = Datings.isDateEnd(datings[half][row]) == (half == 1);
          if (i == 0
              || (wanted
                  && (!held
                      || Datings.isBefore(
                              times[half][row], datings[half][row], next.get(row), next.dating(row))
                          == op.greatest()))) {
            times[half][row] = next.get(row);
            datings[half][row] = next.dating(row);
          }
        }
      }
    }
    for (int row = 0; row < size; row++) {
      utmost.clear();
      utmost.add(times[0][row], datings[0][row]);
      utmost.add(times[1][row], datings[1][row]);
      times[0][row] = utmost.time();
      datings[0][row] = utmost.dating();
    }
    return new Column(times[0], 0, false, datings[0]);
  }
}
