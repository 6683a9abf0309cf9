package org.halvern.match.plan;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.halvern.match.plan.Node.Pick;
import org.halvern.model.Times;

/** Finds, for each selector, the least that sites must reveal of it. */
final class UsageAnalysis {
  private final List<Usage> usages;

  private UsageAnalysis(int selectorCount) {
    usages = new ArrayList<>(Collections.nCopies(selectorCount, Usage.NONE));
  }

  static List<Usage> of(List<Condition> stages, int selectorCount) {
    UsageAnalysis analysis = new UsageAnalysis(selectorCount);
    stages.forEach(stage -> analysis.visit(stage, true));
    return List.copyOf(analysis.usages);
  }

  private void visit(Condition condition, boolean positive) {
    switch (condition) {
      case Condition.Matches(_, Node.Chain chain, _) -> visitChain(chain, positive, true);
      case Condition.Matches matches -> visit(matches.pattern(), positive, true, false);
      case Condition.Any any -> any.branches().forEach(branch -> visit(branch, positive));
      case Condition.All all -> {
        all.included().forEach(included -> visit(included, positive));
        all.excluded().forEach(excluded -> visit(excluded, false));
      }
    }
  }

  /**
   * The flags say that a match survives moving this node's instant earlier, or later. An unguarded
   * step with that freedom needs only its selector's earliest, or latest, instant.
   */
  private void visit(Node node, boolean positive, boolean mayMoveEarlier, boolean mayMoveLater) {
    switch (node) {
      case Node.Step step -> visitStep(step, positive, mayMoveEarlier, mayMoveLater);
      case Node.Choice choice ->
          choice
              .branches()
              .forEach(branch -> visit(branch, positive, mayMoveEarlier, mayMoveLater));
      case Node.Span span -> visit(span.inner(), positive, false, false);
      case Node.Chain chain -> visitChain(chain, positive, false);
    }
  }

  private void visitChain(Node.Chain chain, boolean positive, boolean standsAlone) {
    int last = chain.parts().size() - 1;
    for (int part = 0; part <= last; part++) {
      boolean opens =
          standsAlone
              && part == 0
              && isOpenEnded(chain, 0)
              && chain.parts().get(1) instanceof Node.Step next
              && !next.looksBetween();
      boolean closes = standsAlone && part == last && isOpenEnded(chain, last - 1);
      visit(chain.parts().get(part), positive, opens, closes);
    }
  }

  private static boolean isOpenEnded(Node.Chain chain, int gap) {
    return chain.gaps().get(gap).max() >= Times.FOREVER;
  }

  private void visitStep(
      Node.Step step, boolean positive, boolean mayMoveEarlier, boolean mayMoveLater) {
    boolean movable = step.pick() == Pick.EACH && !step.isGuarded();
    boolean earliest = step.pick() == Pick.FIRST || (movable && mayMoveEarlier);
    boolean latest = step.pick() == Pick.LAST || (movable && mayMoveLater);
    use(step.selector(), positive, earliest, latest);
    use(step.kept(), positive, earliest, latest);
    for (Node.Window window : step.windows()) {
      boolean anyWillDo = window.tally().count() == 1;
      use(
          window.tally().selector(),
          positive && window.required(),
          anyWillDo && window.offsets().min() <= -Times.FOREVER,
          anyWillDo && window.offsets().max() >= Times.FOREVER);
    }
    step.required().forEach(tally -> use(tally.selector(), positive, false, false));
    step.forbidden().forEach(tally -> use(tally.selector(), false, false, false));
    step.ages().forEach(age -> use(age.birth(), false, true, false));
  }

  private void use(
      int selector, boolean positive, boolean earliestSuffices, boolean latestSuffices) {
    boolean all = !earliestSuffices && !latestSuffices;
    usages.set(
        selector,
        usages
            .get(selector)
            .and(new Usage(positive, all || earliestSuffices, all || latestSuffices, all)));
  }
}
