package org.halvern.match.plan;

import java.util.List;

/** A compiled cohort: a yes or no about one patient. */
public sealed interface Condition {
  /**
   * The pattern has a match.
   *
   * @param id numbers the plan's patterns from 0
   * @param firstPiece the first number of a chain's prefix and suffix pieces, or -1 if it has none
   */
  record Matches(int id, Node pattern, int firstPiece) implements Condition {
    /** The piece for the instants at which parts 0 to {@code part} of the chain end. */
    public int prefix(int part) {
      return firstPiece + 2 * part;
    }

    /** The piece for the instants at which the chain from {@code part} onwards starts. */
    public int suffix(int part) {
      return firstPiece + 2 * part + 1;
    }
  }

  record Any(List<Condition> branches) implements Condition {}

  record All(List<Condition> included, List<Condition> excluded) implements Condition {}
}
