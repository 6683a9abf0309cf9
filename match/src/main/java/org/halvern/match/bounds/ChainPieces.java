package org.halvern.match.bounds;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.halvern.match.plan.Condition;
import org.halvern.match.plan.Node;
import org.halvern.match.time.Runs;

/**
 * Finds the prefixes and suffixes of a query's chains that a site's fragment surely matches. Since
 * they come from the sure bound, no other site's events can undo them.
 */
public final class ChainPieces {
  /** A 60-step chain would otherwise triple its summary with pieces that longer ones imply. */
  private static final int LONGEST_KEPT = 4;

  private final Judge judge;
  private final Backward backward;
  private final List<Condition.Matches> chains = new ArrayList<>();
  private final Runs[] prefixEnds;

  public ChainPieces(Judge judge) {
    this.judge = judge;
    backward = new Backward(judge.plan.stepCount(), judge.sweeps, judge.sureRules);
    prefixEnds = new Runs[judge.plan.chainPieceCount()];
    collect(judge.plan.query());
  }

  private void collect(Condition condition) {
    switch (condition) {
      case Condition.Matches matches when matches.firstPiece() >= 0 -> chains.add(matches);
      case Condition.Matches _ -> {}
      case Condition.Any any -> any.branches().forEach(this::collect);
      case Condition.All all -> all.included().forEach(this::collect);
    }
  }

  /** Gives the instants of each piece, with its number, for the patient just judged. */
  public void find(ObjIntConsumer<Runs> found) {
    for (Condition.Matches matches : chains) {
      Node.Chain chain = (Node.Chain) matches.pattern();
      prefixes(matches, chain, found);
      suffixes(matches, chain, found);
    }
  }

  private void prefixes(Condition.Matches matches, Node.Chain chain, ObjIntConsumer<Runs> found) {
    int length = 0;
    Runs ends = judge.sureForward.advance(chain, 0, Runs.NONE);
    while (!ends.isEmpty() && judge.canTrace(ends)) {
      prefixEnds[length++] = ends;
      ends =
          length < chain.parts().size()
              ? judge.sureForward.advance(chain, length, ends)
              : Runs.NONE;
    }
    int shortest = isBareSelector(chain.parts().getFirst()) ? 1 : 0;
    for (int part = Math.max(shortest, length - LONGEST_KEPT); part < length; part++) {
      found.accept(prefixEnds[part], matches.prefix(part));
    }
  }

  private void suffixes(Condition.Matches matches, Node.Chain chain, ObjIntConsumer<Runs> found) {
    int last = chain.parts().size() - 1;
    int longest = last + 1;
    Runs allowed = Runs.ALWAYS;
    // Only over plain steps is a backward sweep exact, and a suffix's start one step's instant.
    while (longest > 1
        && chain.parts().get(longest - 1) instanceof Node.Step step
        && canTrace(step)) {
      allowed = backward.sweep(step, allowed, chain.gaps().get(longest - 2));
      if (backward.completing(step).isEmpty()) {
        break;
      }
      longest--;
    }
    int shortest = isBareSelector(chain.parts().getLast()) ? last - 1 : last;
    for (int part = longest; part <= Math.min(shortest, longest + LONGEST_KEPT - 1); part++) {
      found.accept(backward.completing((Node.Step) chain.parts().get(part)), matches.suffix(part));
    }
  }

  private boolean canTrace(Node.Step step) {
    return judge.canTrace(judge.bounds.sure(step.kept()));
  }

  /** As a prefix or suffix, such a step says no more than its selector's own runs. */
  private static boolean isBareSelector(Node part) {
    return part instanceof Node.Step step && step.windows().isEmpty() && step.ages().isEmpty();
  }
}
