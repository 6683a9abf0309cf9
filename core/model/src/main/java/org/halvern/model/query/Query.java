package org.halvern.model.query;

import org.halvern.model.Times;

/**
 * A cohort, and how its times are compared.
 *
 * @param asOf the last local date whose events are seen, as its 00:00 UTC; or {@link Times#FOREVER}
 */
public record Query(Cohort cohort, TimeScale scale, long asOf) {
  /** Stands for today until the query has a snapshot. Such a query cannot be run. */
  public static final long UNDATED = -Times.FOREVER;

  public Query(Cohort cohort, TimeScale scale) {
    this(cohort, scale, Times.FOREVER);
  }

  /** Under the newest rules. */
  public Query(Cohort cohort, boolean byDay) {
    this(cohort, byDay ? TimeScale.BY_DAY : TimeScale.LOCAL_DATES);
  }

  public boolean byDay() {
    return scale == TimeScale.BY_DAY;
  }

  /** Another cohort under the same headers. */
  public Query with(Cohort other) {
    return new Query(other, scale, asOf);
  }

  public void checkDated() {
    if (asOf == UNDATED || Selectors.of(cohort).contains(new Selector.Today(UNDATED))) {
      throw new IllegalStateException("the query reads today's date, and has not been given one");
    }
  }
}
