package org.halvern.model.query;

/** A condition on the instant t of a step. */
public sealed interface Guard {
  /** Counts the term's instants c with c - t in {@code offsets}, which are negative before t. */
  record Around(Selector term, Count count, Range offsets) implements Guard {}

  /** Counts the term's instants strictly between the step matched just before and t. */
  record Between(Selector term, Count count) implements Guard {}

  /**
   * Compares the age at t, from the earliest {@link #BIRTH}; fails without one. The age is
   * completed years in UTC (it rises at the birth's time of day, on 1 March where 29 February is
   * lacking, and is negative before birth) or, {@code byYear}, the year minus the year of birth.
   */
  record Age(Comparison comparison, double years, boolean byYear) implements Guard {
    public static final Selector BIRTH = new Selector.Code("PERSON:birth");
  }

  /** At least or at most {@code limit}. Plain AND is at least 1, and AND NOT is at most 0. */
  record Count(boolean atLeast, long limit) {}
}
