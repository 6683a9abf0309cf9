package org.halvern.match.eval;

import static org.halvern.model.Times.FOREVER;

import org.halvern.match.plan.Op;
import org.halvern.model.Keys;
import org.halvern.model.Times;
import org.halvern.model.query.Range;

/** Works out an {@link Op.Clip}. */
final class Clipping {
  private Clipping() {}

  static Rows clipped(Rows rows, Range times, Range dates, Scratch scratch) {
    RowsBuilder clipped = new RowsBuilder(scratch);
    long ofLastDate = Datings.of(Datings.DATE_END, dates.max(), Times.startOfDay(dates.max()));
    for (int row = 0; row < rows.size; row++) {
      long origin = Keys.origin(rows.starts[row]);
      long start = rows.starts[row] - origin;
      long end = rows.endsOrStarts()[row] - origin;
      long ofStart = rows.startDating(row);
      long ofEnd = rows.endDating(row);
      if (start < times.min()) {
        start = times.min();
        ofStart = 0;
      }
      if (!Datings.inOrder(end, ofEnd, times.max(), 0)) {
        end = times.max();
        ofEnd = 0;
      }
      if (dates.max() < FOREVER && !Datings.inOrder(end, ofEnd, dates.max(), ofLastDate)) {
        if (!Datings.inOrder(start, ofStart, end, ofEnd)) {
          continue;
        }
        end = dates.max();
        ofEnd = ofLastDate;
      }
      // An end in another zone, or after a date alone, can have an earlier date than the start.
      long localStart = Datings.local(start, ofStart);
      if (!Datings.inOrder(start, ofStart, end, ofEnd)
          || localStart > dates.max()
          || Math.max(localStart, Datings.local(end, ofEnd)) < dates.min()) {
        continue;
      }
      if (localStart < dates.min()
          || (localStart == dates.min() && start <= localStart && Datings.isDate(ofStart))) {
        // East of UTC, a period can end on the first date before that date's 00:00 UTC.
        start =
            localStart == dates.min()
                ? start
                : Math.min(Math.max(start, dates.min()), Datings.isDateEnd(ofEnd) ? FOREVER : end);
        ofStart = Datings.of(Datings.FIRST_DATE, start, dates.min());
      }
      clipped.add(origin + start, origin + end, 0, 0, Datings.ofRow(ofStart, ofEnd));
    }
    return clipped.build();
  }
}
