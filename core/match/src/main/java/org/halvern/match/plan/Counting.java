package org.halvern.match.plan;

import static org.halvern.model.Times.FOREVER;

import java.util.ArrayList;
import java.util.List;
import org.halvern.model.query.Anchor;
import org.halvern.model.query.Cohort;
import org.halvern.model.query.Exit;
import org.halvern.model.query.Guard;
import org.halvern.model.query.Pattern;
import org.halvern.model.query.Range;
import org.halvern.model.query.Selector;
import org.halvern.model.query.Selectors;

/**
 * Leaves out of a pattern what cannot change who has it, so that a count does not pay for that.
 *
 * @param hidesEvents whether the query has AS OF
 */
record Counting(boolean hidesEvents) {

  /** A pattern that the same patients have. */
  Pattern forMembers(Pattern pattern) {
    return switch (forStarts(pattern)) {
      case Pattern.Picked(boolean _, Pattern of, Pattern kept) when of.equals(kept) ->
          forMembers(of);
      case Pattern.Completion(Pattern of) -> forMembers(of);
      // With no filter, it also takes the birth to which a vague one yields.
      case Pattern.Births(Selector all)
          when !hidesEvents && !Selectors.has(all, Selector.Filtered.class::isInstance) ->
          new Pattern.Each(all);
      case Pattern other -> other;
    };
  }

  /** Whether the index takes more of some pattern than the count does. */
  boolean needsMoreForIndex(Cohort cohort, boolean dated) {
    return switch (cohort) {
      case Cohort.Matching(Pattern pattern) -> needsMoreForIndex(pattern, dated);
      case Cohort.Union union ->
          union.branches().stream().anyMatch(each -> needsMoreForIndex(each, dated));
      case Cohort.Intersection all -> needsMoreForIndex(all.included().getFirst(), dated);
    };
  }

  private boolean needsMoreForIndex(Pattern pattern, boolean dated) {
    Pattern starts = forIndex(pattern, dated);
    return starts instanceof Pattern.Alternatives any
        ? any.branches().stream().anyMatch(each -> needsMoreForIndex(each, dated))
        : !starts.equals(forMembers(starts))
            || (starts instanceof Pattern.Periods periods && periods.isClipped());
  }

  /**
   * One that also has the same index.
   *
   * @param dated whether that has a local date beside its instant. A period's may be that of a
   *     later entry.
   */
  Pattern forIndex(Pattern pattern, boolean dated) {
    return dated ? pattern : forStarts(pattern);
  }

  /** One that also has the same earliest start. */
  private Pattern forStarts(Pattern pattern) {
    if (!(pattern instanceof Pattern.Periods periods) || periods.isClipped()) {
      return pattern;
    }
    Pattern entries = periods.entries();
    boolean mayEndEarly = periods.mayEndEarly();
    if (mayEndEarly && periods.censorsBackwardRows()) {
      return pattern;
    }
    List<Guard> lasting = new ArrayList<>();
    for (Exit exit : periods.exits()) {
      if (exit instanceof Exit.Offset(Anchor from, long seconds)
          && (seconds < 0 || (from == Anchor.END && mayEndEarly))) {
        lasting.add(new Guard.Timed(from, new Range(-seconds, FOREVER), true));
      }
    }
    if (lasting.isEmpty()) {
      return forStarts(entries);
    }
    return Lowering.isOneStep(entries) ? new Pattern.Guarded(entries, lasting) : pattern;
  }
}
