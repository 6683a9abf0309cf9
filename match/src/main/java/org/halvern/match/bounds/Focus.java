package org.halvern.match.bounds;

import java.util.Arrays;
import org.halvern.match.plan.Condition;
import org.halvern.match.plan.Node;
import org.halvern.match.time.Runs;
import org.halvern.match.time.Sweeps;
import org.halvern.model.Times;
import org.halvern.model.query.Range;
import org.jspecify.annotations.Nullable;

/**
 * Finds where in time each selector can still change a doubtful verdict: at the instants that some
 * possible match uses, and in their guards' windows. Once the bounds agree there, every possible
 * match is a sure one. Outside a claim, a wrong focus could leave doubt, but never a wrong verdict.
 */
public final class Focus {
  private enum Aim {
    EVERYTHING,
    THRIFTY,
    CLAIM
  }

  private final Judge judge;
  private final Witness witness;
  private final Witness.Visitor witnessStep = this::around;
  private final Sweeps sweeps;
  private final Backward backward;
  private final Runs[] bySelector;
  private Aim aim = Aim.EVERYTHING;
  private boolean skipsNegated;

  public Focus(Judge judge) {
    this.judge = judge;
    sweeps = judge.sweeps;
    witness = new Witness(judge);
    backward = new Backward(judge.plan.stepCount(), sweeps, judge.possibleRules);
    bySelector = new Runs[judge.plan.selectors().size()];
  }

  /** Finds the focus of the patient just judged. It lasts until the next one is. */
  public void find() {
    find(Aim.EVERYTHING);
  }

  /**
   * Finds a smaller focus that is likely to settle the verdict: one witness's surroundings for each
   * pattern that has one, and for the others only what must be there.
   */
  public void findThrifty() {
    find(Aim.THRIFTY);
  }

  /**
   * Looks for witnesses that make the patient a member if the focus holds no instants but the sure
   * ones, and returns whether there are such. Unlike any other focus, this one must miss nothing.
   */
  public boolean findClaim() {
    aim = Aim.CLAIM;
    Arrays.fill(bySelector, Runs.NONE);
    return judge.canTraceSteps(/* overSureBound= */ true) && claim(judge.plan.query());
  }

  private boolean claim(Condition condition) {
    return judge.holds(condition, true)
        || switch (condition) {
          case Condition.Matches matches -> witness.find(matches.pattern(), witnessStep);
          case Condition.Any any -> any.branches().stream().anyMatch(this::claim);
          case Condition.All all ->
              all.excluded().stream().noneMatch(excluded -> judge.holds(excluded, false))
                  && all.included().stream().allMatch(this::claim);
        };
  }

  /** Makes all of time the focus of every selector. */
  public void findNoLimit() {
    Arrays.fill(bySelector, Runs.ALWAYS);
  }

  private void find(Aim aim) {
    // With a site missing, doubt outlasts the last round, and the whole focus must not widen then.
    // It does not, since it goes by the possible bound alone, which stays one run.
    if (!judge.canTraceSteps(/* overSureBound= */ aim != Aim.EVERYTHING)) {
      findNoLimit();
      return;
    }
    this.aim = aim;
    Arrays.fill(bySelector, Runs.NONE);
    for (int stage = judge.sureDepth(); stage < judge.possibleDepth(); stage++) {
      onDoubt(judge.plan.stages().get(stage));
    }
    if (judge.plan.wantsIndex() && judge.isPossibleMember()) {
      onIndex(judge.plan.query());
    }
  }

  public Runs of(int selector) {
    return bySelector[selector];
  }

  private void onDoubt(Condition condition) {
    if (judge.holds(condition, true) || !judge.holds(condition, false)) {
      return;
    }
    switch (condition) {
      case Condition.Matches matches -> onDoubtfulPattern(matches.pattern());
      case Condition.Any any -> any.branches().forEach(this::onDoubt);
      case Condition.All all -> {
        all.included().forEach(this::onDoubt);
        all.excluded().forEach(this::onDoubt);
      }
    }
  }

  private void onDoubtfulPattern(Node pattern) {
    if (aim == Aim.EVERYTHING || !witness.find(pattern, witnessStep)) {
      skipsNegated = aim == Aim.THRIFTY && Witness.canExplain(pattern);
      onMatches(pattern, Runs.NEVER);
      skipsNegated = false;
    }
  }

  private void onIndex(Condition condition) {
    switch (condition) {
      case Condition.Matches matches -> onMatches(matches.pattern(), judge.sureIndex());
      case Condition.Any any -> any.branches().forEach(this::onIndex);
      case Condition.All all -> {
        if (judge.holds(all, false)) {
          onDoubt(all);
          onIndex(all.included().getFirst());
        }
      }
    }
  }

  private void onMatches(Node pattern, long latestStart) {
    backward.sweep(pattern, Runs.ALWAYS, null);
    follow(pattern, sweeps.fresh().add(Times.EARLIEST, latestStart), null);
  }

  /** Returns where the node's usable matches end. Without a gap, {@code previous} limits starts. */
  private Runs follow(Node node, Runs previous, @Nullable Range gap) {
    return switch (node) {
      case Node.Step step -> onStep(step, previous, gap);
      case Node.Span span -> follow(span.inner(), previous, gap);
      case Node.Chain chain -> {
        Runs ends = previous;
        for (int part = 0; part < chain.parts().size(); part++) {
          ends =
              follow(chain.parts().get(part), ends, part == 0 ? gap : chain.gaps().get(part - 1));
        }
        yield ends;
      }
      case Node.Choice choice -> {
        Runs ends = Runs.NONE;
        for (Node branch : choice.branches()) {
          ends = sweeps.union(ends, follow(branch, previous, gap));
        }
        yield ends;
      }
    };
  }

  private Runs onStep(Node.Step step, Runs previous, @Nullable Range gap) {
    Runs completing = backward.completing(step);
    Runs used =
        gap == null
            ? sweeps.intersect(completing, previous)
            : judge.possibleRules.follow(step, completing, previous, gap);
    if (!used.isEmpty()) {
      around(step, used, previous, gap);
    }
    return used;
  }

  private void around(Node.Step step, Runs used, Runs previous, @Nullable Range gap) {
    // More of what must be there cannot undo a claim.
    boolean withWanted = aim != Aim.CLAIM;
    if (withWanted) {
      add(step.kept(), used);
    }
    if (step.pick() == Node.Pick.FIRST) {
      add(step.selector(), sweeps.fresh().add(Times.EARLIEST, used.latest()));
    } else if (step.pick() == Node.Pick.LAST) {
      add(step.selector(), sweeps.fresh().add(used.earliest(), Times.LATEST));
    }
    for (Node.Window window : step.windows()) {
      if (window.required() ? withWanted : !skipsNegated) {
        add(
            window.tally().selector(),
            sweeps.shift(used, window.offsets().min(), window.offsets().max()));
      }
    }
    for (Node.Age age : step.ages()) {
      add(age.birth(), Runs.ALWAYS);
    }
    if (gap != null && step.looksBetween() && !(skipsNegated && step.required().isEmpty())) {
      Runs between = sweeps.near(sweeps.shift(previous, 1, gap.max()), used, -gap.max(), -1);
      if (withWanted) {
        step.required().forEach(tally -> add(tally.selector(), between));
      }
      if (!skipsNegated) {
        step.forbidden().forEach(tally -> add(tally.selector(), between));
      }
    }
  }

  private void add(int selector, Runs runs) {
    bySelector[selector] = sweeps.union(bySelector[selector], runs);
  }
}
