package org.halvern.site.write;

import java.time.Duration;
import org.halvern.node.Deadline;
import org.halvern.site.state.SiteState;
import org.jspecify.annotations.Nullable;

/**
 * Has the leader erase the names that a load brought, if that load never counted and nobody took it
 * back: its replica died, or its client gave up. A new leader starts by looking at all names.
 */
public final class OrphanedNames {
  /** The patients below a number, who may be erased from a time on. */
  private record Watch(int bound, Deadline due) {}

  private final SiteLog log;
  private final SiteState state;
  private final Eraser eraser;

  private final Duration orphanAge;
  private int checkedBound;
  private @Nullable Watch watch;

  public OrphanedNames(SiteLog log, SiteState state, Eraser eraser, Duration orphanAge) {

    this.log = log;
    this.state = state;
    this.eraser = eraser;

    this.orphanAge = orphanAge;
  }

  /** Does whatever is due. For one thread. */
  public void tidy() {
    if (!log.replica().isLeader() || !log.replica().isServing()) {
      checkedBound = 0;
      watch = null;
    } else if (watch == null) {
      int bound = state.contents().store().patients().nextNumber();
      watch = bound == checkedBound ? null : new Watch(bound, Deadline.after(orphanAge));
    } else if (watch.due.passed() && eraser.isQuiet()) {
      int bound = watch.bound;
      watch = null;
      // An erasure may come to nothing, so they count as checked only once none is found.
      if (!eraser.hasUnusedNames(checkedBound, bound)) {
        checkedBound = bound;
      } else if (eraser.isQuiet()) {
        eraser.eraseUnusedNames();
      }
    }
  }
}
