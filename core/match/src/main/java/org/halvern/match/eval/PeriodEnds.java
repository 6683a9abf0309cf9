package org.halvern.match.eval;

import org.halvern.match.plan.Op;
import org.halvern.model.Keys;
import org.halvern.model.Times;

/** The times that a period's end comes to, by the rules of {@link Datings}. */
final class PeriodEnds {
  private PeriodEnds() {}

  /** See {@link Op.AsExit}. */
  static Column asExits(Rows rows, Column times, Scratch scratch) {
    if (times.datings() == null) {
      return times;
    }
    long[] ends = scratch.longs(rows.size);
    long[] datings = scratch.longs(rows.size);
    for (int row = 0; row < rows.size; row++) {
      ends[row] = times.get(row);
      datings[row] = times.dating(row);
      long date = Datings.local(ends[row], datings[row]);
      if (Datings.isDate(datings[row])
          && (date - Keys.origin(rows.starts[row])) % Times.SECONDS_PER_DAY == 0) {
        long last = Math.max(ends[row], date + Times.SECONDS_PER_DAY - 1);
        long ofLast = Datings.of(Datings.DATE_END, last, date);
        // A date that a load has moved can follow an entry that has a later local date.
        if (Datings.inOrder(rows.starts[row], rows.startDating(row), last, ofLast)) {
          ends[row] = last;
          datings[row] = ofLast;
        }
      }
    }
    return new Column(ends, 0, false, datings);
  }

  /** See {@link Op.EndForLength}. */
  static Column forLengths(Rows rows, Column ends, Scratch scratch) {
    if (rows.datings == null) {
      return ends;
    }
    long[] times = scratch.longs(rows.size);
    for (int row = 0; row < rows.size; row++) {
      boolean mayLag =
          Datings.isFirstDate(rows.startDating(row)) && !Datings.isDateEnd(ends.dating(row));
      times[row] = mayLag ? Math.max(rows.starts[row], ends.get(row)) : ends.get(row);
    }
    return new Column(times, 0, false, ends.datings());
  }
}
