package org.halvern.model.query;

/** A cohort, and how its times are compared. */
public record Query(Cohort cohort, TimeScale scale) {
  /** Under the newest rules. */
  public Query(Cohort cohort, boolean byDay) {
    this(cohort, byDay ? TimeScale.BY_DAY : TimeScale.LOCAL_DATES);
  }

  public boolean byDay() {
    return scale == TimeScale.BY_DAY;
  }
}
