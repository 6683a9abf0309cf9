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

  /** As if nothing existed but the sure instants. */
  private record Hopeful(Bounds known) implements Bounds {
    @Override
    public Runs sure(int selector) {
      return known.sure(selector);
    }

    @Override
    public Runs possible(int selector) {
      return known.sure(selector);
    }

    @Override
    public boolean isExact() {
      return true;
    }
  }

  private final Sweeps sweeps;
  private final StepRules rules;
  private final Runs[] reached;

  Witness(Judge judge) {
    sweeps = judge.sweeps;
    rules =
        new StepRules(
            judge.plan.stepCount(), new Hopeful(judge.bounds), sweeps, /* surely= */ true);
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
    Node.Step head = (Node.Step) steps.getFirst();
    Runs starts = rules.guard(head, rules.instants(head));
    long early = Forward.endOfEarlyStarts(starts);
    if (!reachesEnd(steps, gaps, sweeps.clip(starts, -Runs.NEVER, early))
        && !reachesEnd(steps, gaps, sweeps.clip(starts, early + 1, Runs.NEVER))) {
      return false;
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
    visitor.visit(head, instant, Runs.NONE, null);
    return true;
  }

  private boolean reachesEnd(List<Node> steps, List<Range> gaps, Runs starts) {
    reached[0] = starts;
    for (int i = 1; i < steps.size(); i++) {
      if (reached[i - 1].isEmpty()) {
        return false;
      }
      Node.Step step = (Node.Step) steps.get(i);
      reached[i] =
          rules.guard(
              step, rules.follow(step, rules.instants(step), reached[i - 1], gaps.get(i - 1)));
    }
    return !reached[steps.size() - 1].isEmpty();
  }

  private Runs only(long instant) {
    return sweeps.fresh().add(instant, instant);
  }
}
