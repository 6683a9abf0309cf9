package org.halvern.model.query;

/** A cohort, and how its times are compared. */
public record Query(Cohort cohort, Timing timing) {
  /** Under the newest rules. */
  public Query(Cohort cohort, boolean byDay) {
    this(cohort, byDay ? Timing.BY_DAY : Timing.LOCAL_DATES);
  }

  public boolean byDay() {
    return timing == Timing.BY_DAY;
  }
}
