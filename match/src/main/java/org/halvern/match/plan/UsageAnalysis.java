package org.halvern.match.plan;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.halvern.model.Timelines.Extent;
import org.halvern.model.Times;

/** Finds, for each selector, the least that sites must reveal of it. */
final class UsageAnalysis {
  private final List<Usage> usages;
  private final Extent ofLoneStep;

  private UsageAnalysis(int selectorCount, boolean wantsIndex) {
    usages = new ArrayList<>(Collections.nCopies(selectorCount, Usage.NONE));
    ofLoneStep = wantsIndex ? Extent.EARLIEST : Extent.EXISTENCE;
  }

  static List<Usage> of(List<Condition> stages, int selectorCount, boolean wantsIndex) {
    UsageAnalysis analysis = new UsageAnalysis(selectorCount, wantsIndex);
    stages.forEach(stage -> analysis.visit(stage, true));
    return List.copyOf(analysis.usages);
  }

  private void visit(Condition condition, boolean positive) {
    switch (condition) {
      case Condition.Matches(_, Node.Chain chain, _) -> visitWholeChain(chain, positive);
      case Condition.Matches matches -> visit(matches.pattern(), positive, ofLoneStep);
      case Condition.Any any -> any.branches().forEach(branch -> visit(branch, positive));
      case Condition.All all -> {
        all.included().forEach(included -> visit(included, positive));
        all.excluded().forEach(excluded -> visit(excluded, false));
      }
    }
  }

  /** Across an open-ended gap, a first step may as well be its earliest, and a last its latest. */
  private void visitWholeChain(Node.Chain chain, boolean positive) {
    int last = chain.parts().size() - 1;
    boolean opens =
        isOpenEnded(chain, 0)
            && Node.headsOf(chain.parts().get(1)).stream().noneMatch(Node.Step::looksBetween);
    visit(chain.parts().getFirst(), positive, opens ? Extent.EARLIEST : Extent.ALL);
    chain.parts().subList(1, last).forEach(part -> visit(part, positive, Extent.ALL));
    visit(
        chain.parts().getLast(),
        positive,
        isOpenEnded(chain, last - 1) ? Extent.LATEST : Extent.ALL);
  }

  private static boolean isOpenEnded(Node.Chain chain, int gap) {
    return chain.gaps().get(gap).max() >= Times.FOREVER;
  }

  /** {@code ifBare} is what the node's place needs of it, if it is a step with no guard. */
  private void visit(Node node, boolean positive, Extent ifBare) {
    switch (node) {
      case Node.Step step -> visitStep(step, positive, ifBare);
      case Node.Choice choice ->
          choice.branches().forEach(branch -> visit(branch, positive, ifBare));
      case Node.Span span -> visit(span.inner(), positive, Extent.ALL);
      case Node.Chain chain -> chain.parts().forEach(part -> visit(part, positive, Extent.ALL));
    }
  }

  private void visitStep(Node.Step step, boolean positive, Extent ifBare) {
    Extent extent =
        switch (step.pick()) {
          case FIRST -> Extent.EARLIEST;
          case LAST -> Extent.LATEST;
          case EACH -> step.isGuarded() ? Extent.ALL : ifBare;
        };
    use(step.selector(), positive, extent);
    use(step.kept(), positive, extent);
    step.windows()
        .forEach(
            window ->
                use(window.tally().selector(), positive && window.required(), extentOf(window)));
    step.required().forEach(tally -> use(tally.selector(), positive, Extent.ALL));
    step.forbidden().forEach(tally -> use(tally.selector(), false, Extent.ALL));
    step.ages().forEach(age -> use(age.birth(), false, Extent.EARLIEST));
  }

  private static Extent extentOf(Node.Window window) {
    if (window.tally().count() > 1) {
      return Extent.ALL;
    }
    if (window.offsets().min() <= -Times.FOREVER) {
      return Extent.EARLIEST;
    }
    return window.offsets().max() >= Times.FOREVER ? Extent.LATEST : Extent.ALL;
  }

  private void use(int selector, boolean positive, Extent extent) {
    usages.set(selector, usages.get(selector).and(new Usage(positive, extent)));
  }
}
