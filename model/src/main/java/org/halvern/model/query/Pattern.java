package org.halvern.model.query;

import java.util.List;

/** Something that matches in a timeline, from a start to an end. */
public sealed interface Pattern {
  /** Each instant of the selector. */
  record Each(Selector selector) implements Pattern {}

  /**
   * The first or last instant of {@code of}, provided that it is also an instant of {@code kept}.
   * {@code kept} is {@code of} itself or, as in {@code (LAST s) > 9}, {@code of} with more filters.
   */
  record Edge(boolean first, Selector of, Selector kept) implements Pattern {}

  /** The matches of an operand without THEN, each one instant, at which every guard holds. */
  record Guarded(Pattern operand, List<Guard> guards) implements Pattern {}

  /** Two or more parts; {@code gaps[i]} limits the start of part i + 1 minus the end of part i. */
  record Sequence(List<Pattern> parts, List<Range> gaps) implements Pattern {}

  record Alternatives(List<Pattern> branches) implements Pattern {}

  /** The matches whose end minus start is at most {@code maxSeconds}: ALL WITHIN. */
  record Spanned(Pattern pattern, long maxSeconds) implements Pattern {}
}
