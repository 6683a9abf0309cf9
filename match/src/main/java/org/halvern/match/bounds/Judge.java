package org.halvern.match.bounds;

import java.util.Arrays;
import java.util.List;
import org.halvern.match.plan.Condition;
import org.halvern.match.plan.Node;
import org.halvern.match.plan.Plan;
import org.halvern.match.time.Runs;
import org.halvern.match.time.Sweeps;

/** Bounds one patient's verdict at a time. For one thread; call {@link #judge} for each patient. */
public final class Judge {
  private static final byte UNKNOWN = 0;
  private static final byte MATCHES = 1;
  private static final byte FAILS = 2;

  /** At 16 bytes a run, and a few sets for each step, this is some tens of MiB. */
  private static final long MOST_TRACED_RUNS = 500_000;

  /** Up to this many steps and guards, even the densest patient's sets fit. */
  private static final int ALWAYS_TRACED = 8;

  final Plan plan;
  final Bounds bounds;
  final Sweeps sweeps = new Sweeps();
  final StepRules sureRules;
  final StepRules possibleRules;
  final Forward sureForward;

  private final Forward possibleForward;

  private final byte[] findings;
  private final long tracedSets;
  private int sureDepth;
  private int possibleDepth;
  private long sureIndex;

  public Judge(Plan plan, Bounds bounds) {
    this.plan = plan;
    this.bounds = bounds;
    sureRules = new StepRules(plan.stepCount(), bounds, sweeps, /* surely= */ true);
    possibleRules = new StepRules(plan.stepCount(), bounds, sweeps, /* surely= */ false);
    sureForward = new Forward(plan.stepCount(), bounds, sweeps, sureRules);
    possibleForward = new Forward(plan.stepCount(), bounds, sweeps, possibleRules);
    findings = new byte[2 * plan.patternCount()];
    tracedSets = (long) plan.stepCount() + plan.guardCount();
  }

  /** Evaluates the present bounds, and returns whether they leave no doubt about anything asked. */
  public boolean judge() {
    sweeps.release(0);
    Arrays.fill(findings, UNKNOWN);
    sureIndex = bounds.reportedIndex();
    sureDepth = depth(sureIndex == Runs.NEVER ? 0 : plan.stages().size(), true);
    possibleDepth = bounds.isExact() ? sureDepth : depth(sureDepth, false);
    if (isSureMember() && plan.wantsIndex()) {
      sureIndex = Math.min(sureIndex, sureIndex(plan.query()));
      return bounds.isExact() || !mayStartBefore(plan.query(), sureIndex);
    }
    return sureDepth == possibleDepth;
  }

  /** How many stages surely hold. */
  public int sureDepth() {
    return sureDepth;
  }

  int possibleDepth() {
    return possibleDepth;
  }

  public boolean isSureMember() {
    return sureDepth == plan.stages().size();
  }

  public boolean isPossibleMember() {
    return possibleDepth == plan.stages().size();
  }

  /** The latest that a sure member's index instant can be, or {@link Runs#NEVER}. */
  public long sureIndex() {
    return sureIndex;
  }

  /**
   * Whether there is room to keep every step's instants at once, as a focus, a witness and a suffix
   * need. They only hasten a verdict, so a long pattern over a dense patient does without.
   */
  boolean canTraceSteps(boolean overSureBound) {
    if (tracedSets <= ALWAYS_TRACED) {
      return true;
    }
    for (int selector : plan.positives()) {
      if (!canTrace(bounds.possible(selector))
          || (overSureBound && !canTrace(bounds.sure(selector)))) {
        return false;
      }
    }
    return true;
  }

  /** Whether there is room for a set of this size at every step and guard. */
  boolean canTrace(Runs instants) {
    return tracedSets <= ALWAYS_TRACED || tracedSets * instants.size() <= MOST_TRACED_RUNS;
  }

  /** Stages are nested, so one that holds vouches for all before it. */
  private int depth(int atLeast, boolean surely) {
    int low = atLeast;
    int high = plan.stages().size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (holds(plan.stages().get(middle), surely)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  boolean holds(Condition condition, boolean surely) {
    if (condition instanceof Condition.Matches matches) {
      return matches(matches, surely || bounds.isExact());
    }
    if (condition instanceof Condition.Any any) {
      return some(any.branches(), surely, true);
    }
    Condition.All all = (Condition.All) condition;
    return !some(all.included(), surely, false) && !some(all.excluded(), !surely, true);
  }

  private boolean some(List<Condition> conditions, boolean surely, boolean wanted) {
    for (int i = 0; i < conditions.size(); i++) {
      if (holds(conditions.get(i), surely) == wanted) {
        return true;
      }
    }
    return false;
  }

  private boolean matches(Condition.Matches matches, boolean surely) {
    if (!bounds.isWorthSweeping(matches, surely)) {
      return !surely;
    }
    int finding = 2 * matches.id() + (surely ? 1 : 0);
    if (findings[finding] == UNKNOWN) {
      int mark = sweeps.mark();
      boolean stitched = surely && bounds.hasChainPieces() && matches.firstPiece() >= 0;
      boolean found =
          stitched
              ? sureForward.stitches(matches, (Node.Chain) matches.pattern())
              : (surely ? sureForward : possibleForward).matches(matches.pattern(), Runs.NEVER);
      findings[finding] = found ? MATCHES : FAILS;
      sweeps.release(mark);
    }
    return findings[finding] == MATCHES;
  }

  private long sureIndex(Condition condition) {
    return switch (condition) {
      case Condition.Matches matches -> sureForward.earliestStart(matches.pattern());
      case Condition.All all ->
          holds(all, true) ? sureIndex(all.included().getFirst()) : Runs.NEVER;
      case Condition.Any any ->
          any.branches().stream().mapToLong(this::sureIndex).min().orElseThrow();
    };
  }

  private boolean mayStartBefore(Condition condition, long time) {
    return switch (condition) {
      case Condition.Matches matches -> possibleForward.matches(matches.pattern(), time - 1);
      case Condition.All all ->
          holds(all, false) && mayStartBefore(all.included().getFirst(), time);
      case Condition.Any any ->
          any.branches().stream().anyMatch(branch -> mayStartBefore(branch, time));
    };
  }
}
