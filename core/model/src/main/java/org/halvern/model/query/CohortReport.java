package org.halvern.model.query;

import java.util.List;
import org.halvern.model.Times;

/** Something that is added up over a cohort's members. */
public sealed interface CohortReport {
  /** In one query. */
  int MOST = 256;

  /** Stands for the index where a step is needed. It reads no event. */
  Pattern INDEX = new Pattern.Alternatives(List.of());

  String name();

  /** A guard that reads all that it does. */
  Guard guard();

  /** Counts the members at whose index the guard holds. That has no end, value, visit or site. */
  record Row(String name, Guard guard) implements CohortReport {}

  /**
   * Follows each member from the start of their first period until its end, or the first outcome.
   *
   * @param today nobody is followed past this date: its 00:00 UTC, or {@link Query#UNDATED}
   */
  record TimeTo(String name, Pattern outcome, long today) implements CohortReport {
    @Override
    public Guard.Counted guard() {
      var fromEntry =
          new Guard.Window(Anchor.START, Anchor.START, new Range(0, Times.FOREVER), false);
      return new Guard.Counted(
          outcome,
          Guard.Count.NONE,
          Guard.Tally.INSTANTS,
          List.of(fromEntry),
          Guard.Where.ANYWHERE,
          List.of());
    }
  }
}
