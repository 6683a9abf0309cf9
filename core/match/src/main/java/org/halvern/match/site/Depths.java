package org.halvern.match.site;

import java.util.Arrays;
import org.halvern.match.eval.Evaluator;
import org.halvern.match.eval.Rows;
import org.halvern.match.plan.Unit;
import org.halvern.model.Keys;

/** How many of a unit's goals that need times each patient meets, if this site is all there is. */
final class Depths {
  private Depths() {}

  /**
   * Sets the depths of a batch, unsigned, and returns where the last goal's matches end. Those are
   * true only of the patients who meet every goal.
   */
  static Rows find(Unit unit, Evaluator evaluator, byte[] depths, int from, int to) {
    Arrays.fill(depths, from, to, (byte) 0);
    Rows matches = Rows.NONE;
    int first = unit.presenceGoals();
    for (int goal = first; goal < unit.goals().size(); goal++) {
      matches = evaluator.matches(unit.goals().get(goal).rows());
      if (matches.size == 0) {
        break;
      }
      byte met = (byte) (goal - first + 1);
      for (int row = 0; row < matches.size; row++) {
        int at = from + Keys.lane(matches.starts[row]);
        // Whoever failed an earlier goal was read no further, and may only seem to meet this one.
        if (depths[at] == (byte) (met - 1)) {
          depths[at] = met;
        }
      }
    }
    return matches;
  }
}
