package org.halvern.formats.dataset;

import org.halvern.formats.table.When;
import org.halvern.model.Details;
import org.halvern.model.End;
import org.halvern.model.Event;
import org.halvern.model.Times;
import org.jspecify.annotations.Nullable;

/** The times of a stay, by which those of different loads are compared. */
public record StayTimes(When start, @Nullable When end, boolean open) {
  public static StayTimes of(Event stay) {
    Details details = stay.details();
    End end = details.end();
    When start = when(stay.time(), details.dayShift(), details.dateAlone());
    return end == null || end.isOpen()
        ? new StayTimes(start, null, end != null)
        : new StayTimes(start, when(end.time(), end.dayShift(), end.dateAlone()), false);
  }

  /** Whether either would be another stay if one load had both. */
  public boolean interferesWith(StayTimes other) {
    boolean isFirst = Stays.BY_START.compare(asVisit(), other.asVisit()) <= 0;
    StayTimes first = isFirst ? this : other;
    return first.open || Stays.areOne(first.asVisit(), (isFirst ? other : this).asVisit());
  }

  /** Whether this stay starts with the other, and is known to last as long. */
  public boolean covers(StayTimes other) {
    if (!start.equals(other.start)) {
      return false;
    } else if (end == null || other.end == null) {
      return equals(other);
    }
    return end.date() > other.end.date() || end.equals(other.end);
  }

  /** Of a time in intensive care: whether a row that starts then gives no transfer of its own. */
  public boolean takesIn(When next) {
    return !next.isBefore(start)
        && (next.isTimed() || !start.isTimed() || start.date() < next.date())
        && IntensiveCare.isStillThere(start, end, next);
  }

  /** Whether a ward that ends then would leave the stay's end as it is. */
  public boolean lastsUntil(@Nullable When wardEnd) {
    return end == null || wardEnd == null || !Stays.endsLater(wardEnd, end);
  }

  /** Whether the stay lasts on that local date. */
  public boolean holdsDate(long date) {
    return start.date() <= date && (end == null || date <= end.date());
  }

  private Happening asVisit() {
    var entry = new Entry("", "", "-");
    Fact fact = entry.visit(Codes.ADMISSION, start);
    var visit = new Happening(entry, fact, fact.formerAsWritten(), start);
    visit.end = end;
    visit.open = open;
    return visit;
  }

  private static When when(long time, int dayShift, boolean dateAlone) {
    long date = Times.localDate(time, dayShift);
    return dateAlone ? When.day(date) : new When(time, date, When.Precision.TIME);
  }
}
