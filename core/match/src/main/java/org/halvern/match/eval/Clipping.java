package org.halvern.match.eval;

import static org.halvern.model.Times.FOREVER;

import org.halvern.match.plan.Op;
import org.halvern.model.Keys;
import org.halvern.model.Times;
import org.halvern.model.query.Range;

/** Works out an {@link Op.Clip}. */
final class Clipping {
  private Clipping() {}

  static Rows clipped(Rows rows, Op.Clip clip, Scratch scratch) {
    Range times = clip.times();
    Range dates = clip.dates();
    long ofFirstTime = Datings.of(Datings.TIMED, 0, clip.firstAhead());
    long ofLastTime = Datings.of(Datings.TIMED, 0, clip.lastAhead());
    RowsBuilder clipped = new RowsBuilder(scratch);
    long ofLastDate = Datings.of(Datings.DATE_END, dates.max(), Times.startOfDay(dates.max()));
    for (int row = 0; row < rows.size; row++) {
      long origin = Keys.origin(rows.starts[row]);
      long start = rows.starts[row] - origin;
      long end = rows.endsOrStarts()[row] - origin;
      long ofStart = rows.startDating(row);
      long ofEnd = rows.endDating(row);
      if (Datings.startsBy(start, ofStart, times.min() - 1, ofFirstTime)) {
        start = times.min();
        ofStart = ofFirstTime;
      }
      if (!Datings.inOrder(end, ofEnd, times.max(), ofLastTime)) {
        if (!Datings.startsBy(start, ofStart, times.max(), ofLastTime)) {
          continue;
        }
        end = times.max();
        ofEnd = ofLastTime;
      }
      if (dates.max() < FOREVER && !Datings.inOrder(end, ofEnd, dates.max(), ofLastDate)) {
        if (isEmpty(start, ofStart, end, ofEnd)) {
          continue;
        }
        end = dates.max();
        ofEnd = ofLastDate;
      }
      // An end in another zone, or after a date alone, can have an earlier date than the start.
      long localStart = Datings.local(start, ofStart);
      if (isEmpty(start, ofStart, end, ofEnd)
          || localStart > dates.max()
          || Math.max(localStart, Datings.local(end, ofEnd)) < dates.min()) {
        continue;
      }
      if (localStart < dates.min()
          || (localStart == dates.min() && start <= localStart && Datings.isDate(ofStart))) {
        if (localStart < dates.min()) {
          start =
              clip.startsOnTheDate()
                  ? dates.min()
                  : Math.min(
                      Math.max(start, dates.min()), Datings.isDateEnd(ofEnd) ? FOREVER : end);
        }
        ofStart = Datings.of(Datings.FIRST_DATE, start, dates.min());
      }
      clipped.add(origin + start, origin + end, 0, 0, Datings.ofRow(ofStart, ofEnd));
    }
    return clipped.build();
  }

  /** East of UTC, a period can end on its first date before that date's 00:00 UTC. */
  private static boolean isEmpty(long start, long ofStart, long end, long ofEnd) {
    return !Datings.inOrder(start, ofStart, end, ofEnd)
        && !Datings.startsBy(start, ofStart, end, ofEnd);
  }
}
