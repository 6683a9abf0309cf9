package org.halvern.model.query;

import org.halvern.model.Bound;
import org.halvern.model.Details;
import org.halvern.model.Event;

/** How an event was recorded. Formats store the ordinal, so the order is fixed. */
public enum Trait {
  DATE_ALONE,
  TIME_OF_DAY,
  /** A date alone that a loader moved from 00:00 UTC to keep a known order. */
  MOVED_DATE,
  /** A value that is a bound or a range. */
  BOUNDED,
  /** It has an end, perhaps an open one. */
  SPAN,
  /** It has an end that is not open. */
  ENDED,
  /** Its local date is the day before its UTC date. */
  DATE_BEHIND,
  /** Its local date is the day after. */
  DATE_AHEAD,
  NO_END,

  /** It has an end that is a date alone. */
  END_DATE_ALONE,

  /** It has an end with a time of day. */
  END_TIME_OF_DAY;

  public boolean isOf(Event event) {
    Details details = event.details();
    return switch (this) {
      case DATE_ALONE -> details.dateAlone();
      case TIME_OF_DAY -> !details.dateAlone();
      case MOVED_DATE -> details.dateAlone() && event.time() != event.localDate();
      case BOUNDED -> details.bound().kind() != Bound.Kind.EXACT;
      case DATE_BEHIND -> details.dayShift() < 0;
      case DATE_AHEAD -> details.dayShift() > 0;
      case NO_END -> details.end() == null;
      case END_DATE_ALONE -> details.end() != null && details.end().dateAlone();
      case END_TIME_OF_DAY ->
          details.end() != null && !details.end().isOpen() && !details.end().dateAlone();
      case SPAN -> details.end() != null;
      case ENDED -> details.end() != null && !details.end().isOpen();
    };
  }
}
