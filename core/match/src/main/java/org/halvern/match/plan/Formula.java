package org.halvern.match.plan;

import java.util.List;

/** A cohort, in terms of its units' goals. */
public sealed interface Formula {
  /**
   * @param isSpare whether it adds no member to the branches beside it, and only makes some certain
   *     while a site is missing
   */
  record Met(int unit, int goal, boolean isSpare) implements Formula {
    public Met(int unit, int goal) {
      this(unit, goal, false);
    }
  }

  record Any(List<Formula> branches) implements Formula {}

  /** The first of {@code included} is the leftmost. */
  record All(List<Formula> included, List<Formula> excluded) implements Formula {}
}
