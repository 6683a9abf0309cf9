package org.halvern.match.bounds;

import org.halvern.match.plan.Condition;
import org.halvern.match.time.Runs;

/** What is known of one patient's whole timeline. The sets last until the next patient. */
public interface Bounds {
  /** Single instants at which the selector surely holds. */
  Runs sure(int selector);

  /** Runs outside which it surely does not. */
  Runs possible(int selector);

  /** Whether the two bounds are known to agree for every selector, so that one pass will do. */
  boolean isExact();

  /**
   * False if sweeping the pattern over that bound would almost surely tell nothing. The verdict is
   * then left in doubt, so exact bounds must say true.
   */
  default boolean isWorthSweeping(Condition.Matches matches, boolean surely) {
    return true;
  }

  /** Single instants at which a prefix surely ends or a suffix surely starts. */
  default Runs chainPiece(int piece) {
    return Runs.NONE;
  }

  default boolean hasChainPieces() {
    return false;
  }

  /** The earliest index instant that a site has found alone, or {@link Runs#NEVER}. */
  default long reportedIndex() {
    return Runs.NEVER;
  }
}
