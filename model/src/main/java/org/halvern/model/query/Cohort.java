package org.halvern.model.query;

import java.util.List;

/** A set of patients. */
public sealed interface Cohort {
  /** Patients in whom the pattern has a match. */
  record Matching(Pattern pattern) implements Cohort {}

  record Union(List<Cohort> branches) implements Cohort {}

  /** Patients in all of {@code included}, whose first is the leftmost, and in none of the rest. */
  record Intersection(List<Cohort> included, List<Cohort> excluded) implements Cohort {}
}
