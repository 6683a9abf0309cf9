package org.halvern.match.plan;

import static org.halvern.model.Times.FOREVER;

import java.util.Collections;
import java.util.List;
import org.halvern.model.query.Anchor;
import org.halvern.model.query.Guard;
import org.halvern.model.query.Range;

/** What is read of a step's matches besides their starts. */
record Need(Leaf.Ends ends, Leaf.Key key, boolean visits) {
  static final Need NOTHING = new Need(Leaf.Ends.NONE, Leaf.Key.NONE, false);
  static final Need ENDS = new Need(Leaf.Ends.OWN, Leaf.Key.NONE, false);

  /** What a guard reads of its own step. */
  static Need of(Guard guard) {
    return switch (guard) {
      case Guard.Some some -> NOTHING.and(some.guards());
      case Guard.Timed(Anchor edge, Range range, boolean relative)
          when edge == Anchor.END && relative && range.min() <= 0 && range.max() >= FOREVER ->
          new Need(Leaf.Ends.IF_EARLY, Leaf.Key.NONE, false);
      default ->
          new Need(
              guard.readsEnd() ? Leaf.Ends.OWN : Leaf.Ends.NONE,
              Leaf.Key.NONE,
              guard instanceof Guard.Counted counted && counted.sameVisit());
    };
  }

  static Leaf.Key keyOf(Guard.Tally tally) {
    return switch (tally) {
      case INSTANTS -> Leaf.Key.NONE;
      case EVENTS -> Leaf.Key.EVENT;
      case CODES -> Leaf.Key.CODE;
      case DATES -> Leaf.Key.DATE;
    };
  }

  /** With what the guards read too. No guard reads its step's key. */
  Need and(List<Guard> guards) {
    Need all = this;
    for (Guard guard : guards) {
      Need more = of(guard);
      all = new Need(Collections.max(List.of(all.ends, more.ends)), key, all.visits || more.visits);
    }
    return all;
  }
}
