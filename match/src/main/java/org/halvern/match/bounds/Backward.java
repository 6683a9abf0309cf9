package org.halvern.match.bounds;

import org.halvern.match.plan.Node;
import org.halvern.match.time.Runs;
import org.halvern.match.time.Sweeps;
import org.halvern.model.query.Range;
import org.jspecify.annotations.Nullable;

/**
 * Sweeps a pattern from its end to its start over one bound, finding for each step the instants
 * from which a match can be completed. It reads through ALL WITHIN, so there it finds too many.
 */
final class Backward {
  private final Sweeps sweeps;
  private final StepRules rules;
  private final Runs[] completing;

  Backward(int stepCount, Sweeps sweeps, StepRules rules) {
    this.sweeps = sweeps;
    this.rules = rules;
    completing = new Runs[stepCount];
  }

  /** Returns where the step before the node may lie, if there is a gap to one. */
  Runs sweep(Node node, Runs allowedEnds, @Nullable Range gap) {
    return switch (node) {
      case Node.Step step -> {
        Runs instants =
            allowedEnds.isEmpty()
                ? allowedEnds
                : rules.guard(step, sweeps.intersect(rules.instants(step), allowedEnds));
        completing[step.id()] = instants;
        yield gap == null ? instants : rules.precede(step, instants, gap);
      }
      case Node.Chain chain -> {
        Runs allowed = allowedEnds;
        for (int part = chain.parts().size() - 1; part >= 0; part--) {
          allowed =
              sweep(chain.parts().get(part), allowed, part == 0 ? gap : chain.gaps().get(part - 1));
        }
        yield allowed;
      }
      case Node.Span span -> sweep(span.inner(), allowedEnds, gap);
      case Node.Choice choice -> {
        Runs allowed = Runs.NONE;
        for (Node branch : choice.branches()) {
          allowed = sweeps.union(allowed, sweep(branch, allowedEnds, gap));
        }
        yield allowed;
      }
    };
  }

  /** What the last sweep over the step found. */
  Runs completing(Node.Step step) {
    return completing[step.id()];
  }
}
