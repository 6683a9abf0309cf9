package org.halvern.match.plan;

import java.util.List;

/**
 * How a pattern uses the selectors, as tracking bits. It tells a site which sweeps would be in
 * vain.
 *
 * @param wanted the selectors that must be there for some match
 * @param undoing those of which an unseen instant could undo nearly any match
 */
public record PatternBits(int wanted, int undoing) {
  static PatternBits of(Node pattern, int[] bits) {
    return of(pattern, /* mayTie= */ true, bits);
  }

  /** Nothing lies between steps that tie, so no unseen instant can undo them there. */
  private static PatternBits of(Node node, boolean mayTie, int[] bits) {
    return switch (node) {
      case Node.Step step -> of(step, mayTie, bits);
      case Node.Span span -> of(span.inner(), mayTie, bits);
      case Node.Chain chain -> {
        PatternBits all = of(chain.parts().getFirst(), mayTie, bits);
        for (int gap = 0; gap < chain.gaps().size(); gap++) {
          PatternBits part = of(chain.parts().get(gap + 1), chain.gaps().get(gap).min() == 0, bits);
          all = new PatternBits(all.wanted | part.wanted, all.undoing | part.undoing);
        }
        yield all;
      }
      case Node.Choice choice ->
          choice.branches().stream()
              .map(branch -> of(branch, mayTie, bits))
              .reduce((a, b) -> new PatternBits(a.wanted | b.wanted, a.undoing & b.undoing))
              .orElseThrow();
    };
  }

  private static PatternBits of(Node.Step step, boolean mayTie, int[] bits) {
    int wanted = bits[step.kept()] | of(step.required(), bits);
    int undoing = mayTie ? 0 : of(step.forbidden(), bits);
    undoing |= step.pick() == Node.Pick.EACH ? 0 : bits[step.selector()];
    for (Node.Window window : step.windows()) {
      int bit = bits[window.tally().selector()];
      wanted |= window.required() ? bit : 0;
      undoing |= window.required() ? 0 : bit;
    }
    return new PatternBits(wanted, undoing);
  }

  private static int of(List<Node.Tally> tallies, int[] bits) {
    return tallies.stream().mapToInt(tally -> bits[tally.selector()]).reduce(0, (a, b) -> a | b);
  }
}
