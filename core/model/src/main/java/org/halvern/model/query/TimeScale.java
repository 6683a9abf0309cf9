package org.halvern.model.query;

import org.halvern.model.Times;

/** How a query compares events' times. */
public enum TimeScale {
  /** Every event counts as being at its local date. Time filters then test that. */
  BY_DAY,

  /**
   * As instants, but an age, a CLIPPED date and an end that is a date alone go by local dates. Such
   * an end is whole days from another date alone, and against a time it holds its whole day.
   */
  LOCAL_DATES,

  /** As instants only, as under the rules of releases 0.1.0 and 0.2.0. Every day is a UTC day. */
  INSTANTS;

  /** All times up to the end of a day, which is given as its 00:00. */
  public Range through(long day) {
    return new Range(-Times.FOREVER, this == BY_DAY ? day : day + Times.SECONDS_PER_DAY - 1);
  }
}
