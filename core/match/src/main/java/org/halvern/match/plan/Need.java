package org.halvern.match.plan;

import static org.halvern.model.Times.FOREVER;

import java.util.Collections;
import java.util.List;
import org.halvern.model.query.Anchor;
import org.halvern.model.query.Guard;
import org.halvern.model.query.Range;

/**
 * What is read of a step's matches besides their starts.
 *
 * @param dated whether their local dates are
 */
record Need(Leaf.Ends ends, Leaf.Key key, boolean visits, boolean dated) {
  static final Need NOTHING = new Need(Leaf.Ends.NONE, Leaf.Key.NONE, false, false);

  Need withEnds(Leaf.Ends newEnds) {
    return new Need(newEnds, key, visits, dated);
  }

  Need datedIf(boolean isDated) {
    return new Need(ends, key, visits, dated || isDated);
  }

  /** Whether the guard compares by local dates, where the query's scale does. */
  static boolean readsDates(Guard guard) {
    return switch (guard) {
      case Guard.Around _, Guard.Between _, Guard.Intervening _ -> false;
      case Guard.Age _, Guard.During _ -> true;
      case Guard.Timed timed -> timed.readsEnd();
      case Guard.Counted counted ->
          !counted.clips().isEmpty()
              || counted.readsEnd()
              || counted.windows().stream().anyMatch(window -> window.edge() == Anchor.END);
      case Guard.Some some -> some.guards().stream().anyMatch(Need::readsDates);
    };
  }

  /** What a guard reads of its own step, but for dates. */
  private static Need of(Guard guard) {
    return switch (guard) {
      case Guard.Some some -> NOTHING.and(some.guards(), false);
      case Guard.Timed(Anchor edge, Range range, boolean relative)
          when edge == Anchor.END && relative && range.min() <= 0 && range.max() >= FOREVER ->
          NOTHING.withEnds(Leaf.Ends.IF_EARLY);
      default ->
          new Need(
              guard.readsEnd() ? Leaf.Ends.OWN : Leaf.Ends.NONE,
              Leaf.Key.NONE,
              guard instanceof Guard.Counted counted && counted.sameVisit(),
              false);
    };
  }

  static Leaf.Key keyOf(Guard.Tally tally) {
    return switch (tally) {
      case INSTANTS -> Leaf.Key.NONE;
      case EVENTS -> Leaf.Key.EVENT;
      case CODES -> Leaf.Key.CODE;
      case CONCEPTS -> Leaf.Key.CONCEPT;
      case DATES -> Leaf.Key.DATE;
    };
  }

  /** With what the guards read too. No guard reads its step's key. */
  Need and(List<Guard> guards, boolean byLocalDates) {
    Need all = this;
    for (Guard guard : guards) {
      Need more = of(guard);
      all =
          new Need(
              Collections.max(List.of(all.ends, more.ends)),
              key,
              all.visits || more.visits,
              all.dated || (byLocalDates && readsDates(guard)));
    }
    return all;
  }
}
