package org.halvern.match.bounds;

import java.util.List;
import org.halvern.match.plan.Node;
import org.halvern.match.time.Ranks;
import org.halvern.match.time.Runs;
import org.halvern.match.time.Sweeps;
import org.halvern.model.Times;
import org.halvern.model.query.Range;

/**
 * What one step surely, or possibly, admits. Whatever must be there reads that same bound, and
 * whatever must not reads the opposite one. A guard's term is read only if instants are left.
 */
final class StepRules {
  private final Bounds bounds;
  private final Sweeps sweeps;
  private final boolean surely;
  private final Ranks[][] requiredRanks;
  private final Ranks[][] forbiddenRanks;

  StepRules(int stepCount, Bounds bounds, Sweeps sweeps, boolean surely) {
    this.bounds = bounds;
    this.sweeps = sweeps;
    this.surely = surely;
    requiredRanks = new Ranks[stepCount][];
    forbiddenRanks = new Ranks[stepCount][];
  }

  /** The step's instants before any guard. */
  Runs instants(Node.Step step) {
    if (step.pick() == Node.Pick.EACH) {
      return present(step.selector());
    }
    boolean first = step.pick() == Node.Pick.FIRST;
    Runs kept = present(step.kept());
    if (kept.isEmpty()) {
      return kept;
    }
    // Nothing may lie beyond the instant, so the selector also reads as negated.
    Runs rivals = absent(step.selector());
    return first
        ? sweeps.clip(kept, -Runs.NEVER, rivals.earliest())
        : sweeps.clip(kept, rivals.latest(), Runs.NEVER);
  }

  /** Those of the step's {@code instants} at which its windows and ages hold. */
  Runs guard(Node.Step step, Runs instants) {
    int mark = sweeps.mark();
    Runs left = instants;
    for (int i = 0; i < step.windows().size() && !left.isEmpty(); i++) {
      Node.Window window = step.windows().get(i);
      Range offsets = window.offsets();
      int selector = window.tally().selector();
      Runs term = window.required() ? present(selector) : absent(selector);
      Runs seeing;
      if (window.tally().count() == 1) {
        seeing = sweeps.near(left, term, -offsets.max(), -offsets.min());
      } else {
        term = sweeps.clip(term, left.earliest() + offsets.min(), left.latest() + offsets.max());
        seeing =
            sweeps.intersect(
                left, sweeps.seeing(term, window.tally().count(), offsets.min(), offsets.max()));
      }
      left = sweeps.keepOnly(window.required() ? seeing : sweeps.subtract(left, seeing), mark);
    }
    for (int i = 0; i < step.ages().size() && !left.isEmpty(); i++) {
      left =
          sweeps.intersect(left, Ages.allowed(step.ages().get(i), bounds, surely, sweeps.fresh()));
    }
    return left;
  }

  /** Those of the step's {@code instants} that can follow one of {@code previous}. */
  Runs follow(Node.Step step, Runs instants, Runs previous, Range gap) {
    Runs inRange = sweeps.near(instants, previous, gap.min(), gap.max());
    if (inRange.isEmpty() || !step.looksBetween()) {
      return inRange;
    }
    Runs starts = sweeps.clip(previous, inRange.earliest() - gap.max(), inRange.latest());
    return sweeps.intersect(inRange, reach(step, starts, inRange.latest(), gap, false));
  }

  /** The instants that one of the step's {@code instants} can follow. */
  Runs precede(Node.Step step, Runs instants, Range gap) {
    if (instants.isEmpty() || !step.looksBetween()) {
      return sweeps.shift(instants, -gap.max(), -gap.min());
    }
    return sweeps.mirror(reach(step, sweeps.mirror(instants), -Times.EARLIEST, gap, true));
  }

  private Runs reach(Node.Step step, Runs starts, long until, Range gap, boolean mirrored) {
    int id = step.id();
    if (requiredRanks[id] == null) {
      requiredRanks[id] = ranksFor(step.required());
      forbiddenRanks[id] = ranksFor(step.forbidden());
    }
    for (int i = 0; i < step.required().size(); i++) {
      Node.Tally tally = step.required().get(i);
      requiredRanks[id][i].reset(
          ahead(present(tally.selector()), starts, until, mirrored), tally.count());
    }
    for (int i = 0; i < step.forbidden().size(); i++) {
      Node.Tally tally = step.forbidden().get(i);
      forbiddenRanks[id][i].reset(
          ahead(absent(tally.selector()), starts, until, mirrored), tally.count());
    }
    return sweeps.reach(starts, gap.min(), gap.max(), requiredRanks[id], forbiddenRanks[id]);
  }

  private Runs ahead(Runs term, Runs starts, long until, boolean mirrored) {
    return sweeps.clip(mirrored ? sweeps.mirror(term) : term, starts.earliest(), until);
  }

  private static Ranks[] ranksFor(List<Node.Tally> tallies) {
    return tallies.stream().map(_ -> new Ranks()).toArray(Ranks[]::new);
  }

  private Runs present(int selector) {
    return surely ? bounds.sure(selector) : bounds.possible(selector);
  }

  private Runs absent(int selector) {
    return surely ? bounds.possible(selector) : bounds.sure(selector);
  }
}
