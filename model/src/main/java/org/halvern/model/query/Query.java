package org.halvern.model.query;

/**
 * @param byDay whether every event time counts as the start of its UTC day. The bounds of time
 *     filters are then already rounded up to midnight, so selectors still apply to stored times.
 */
public record Query(Cohort cohort, boolean byDay) {}
