package org.halvern.match.bounds;

import java.util.List;
import org.halvern.match.plan.Node;
import org.halvern.match.time.Runs;
import org.halvern.match.time.Sweeps;
import org.halvern.model.query.Range;
import org.jspecify.annotations.Nullable;

/**
 * Finds one match among the sure instants that only an unseen negated event could undo. Checking
 * that match alone settles most members, for a small part of what checking them all would reveal.
 */
final class Witness {
  /** Takes a step, its instant, and the instant of the step before if there is a gap to one. */
  interface Visitor {
    void visit(Node.Step step, Runs instant, Runs previous, @Nullable Range gap);
  }

  private final Sweeps sweeps;
  private final StepRules rules;
  private final Runs[] reached;

  Witness(Judge judge) {
    sweeps = judge.sweeps;
    rules = new StepRules(judge.plan.stepCount(), judge.bounds, sweeps, StepRules.Reading.HOPEFUL);
    reached = new Runs[judge.plan.stepCount()];
  }

  /** Whether the pattern is plain enough to have witnesses: a step, or a chain of steps. */
  static boolean canExplain(Node pattern) {
    if (pattern instanceof Node.Chain chain) {
      for (Node part : chain.parts()) {
        if (!(part instanceof Node.Step)) {
          return false;
        }
      }
      return true;
    }
    return pattern instanceof Node.Step;
  }

  /** Visits the steps of a witness, and returns whether there is one. */
  boolean find(Node pattern, Visitor visitor) {
    if (!canExplain(pattern)) {
      return false;
    }
    List<Node> steps = pattern instanceof Node.Chain chain ? chain.parts() : List.of(pattern);
    List<Range> gaps = pattern instanceof Node.Chain chain ? chain.gaps() : List.of();
    for (int i = 0; i < steps.size(); i++) {
      Node.Step step = (Node.Step) steps.get(i);
      Runs instants = rules.instants(step);
      reached[i] =
          rules.guard(
              step,
              i == 0 ? instants : rules.follow(step, instants, reached[i - 1], gaps.get(i - 1)));
      if (reached[i].isEmpty()) {
        return false;
      }
    }
    Runs instant = only(reached[steps.size() - 1].earliest());
    for (int i = steps.size() - 1; i > 0; i--) {
      Node.Step step = (Node.Step) steps.get(i);
      Range gap = gaps.get(i - 1);
      // The latest step before leaves the least room for a negated event between the two.
      Runs before =
          step.required().isEmpty()
              ? sweeps.clip(
                  reached[i - 1], instant.earliest() - gap.max(), instant.earliest() - gap.min())
              : sweeps.intersect(reached[i - 1], rules.precede(step, instant, gap));
      Runs previous = only(before.latest());
      visitor.visit(step, instant, previous, gap);
      instant = previous;
    }
    visitor.visit((Node.Step) steps.getFirst(), instant, Runs.NONE, null);
    return true;
  }

  private Runs only(long instant) {
    return sweeps.fresh().add(instant, instant);
  }
}
