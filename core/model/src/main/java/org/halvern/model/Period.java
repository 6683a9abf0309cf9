package org.halvern.model;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * A patient's time in a cohort. Its dates are local, each as its 00:00 UTC.
 *
 * @param end whole days from the start, if both are dates alone; otherwise its last instant, in the
 *     start's zone if the end is a date alone
 */
public record Period(long start, long startDate, long end, long endDate) {
  /** Whether no exit came. */
  public boolean isOpen() {
    return end > Times.LATEST;
  }

  /** One patient's periods, in order, with those that share a date as one. */
  public static List<Period> joinedByDate(List<Period> periods) {
    List<Period> joined = new ArrayList<>();
    for (Period next :
        periods.stream().sorted(Comparator.comparingLong(Period::startDate)).toList()) {
      if (joined.isEmpty() || next.startDate > joined.getLast().endDate) {
        joined.add(next);
      } else {
        Period last = joined.removeLast();
        joined.add(
            new Period(
                Math.min(last.start, next.start),
                last.startDate,
                Math.max(last.end, next.end),
                Math.max(last.endDate, next.endDate)));
      }
    }
    return joined;
  }
}
