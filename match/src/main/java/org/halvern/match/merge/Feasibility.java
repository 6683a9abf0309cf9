package org.halvern.match.merge;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import org.halvern.match.plan.Condition;
import org.halvern.match.plan.Node;
import org.halvern.match.wire.Bitmaps;

/** Who could meet a condition, judging only by who has which selectors anywhere. */
final class Feasibility {

  private final Map<Integer, long[]> holders;
  private final long[] everyone;

  /** A selector without an entry may be held by everyone. No bitmap is written to. */
  Feasibility(Map<Integer, long[]> holders, long[] everyone) {
    this.holders = holders;
    this.everyone = everyone;
  }

  long[] of(Condition condition) {
    return switch (condition) {
      case Condition.Matches matches -> of(matches.pattern());
      case Condition.Any any -> any(any.branches().stream().map(this::of).toList());
      case Condition.All all -> all(all.included().stream().map(this::of).toList());
    };
  }

  private long[] of(Node node) {
    return switch (node) {
      case Node.Chain chain -> all(chain.parts().stream().map(this::of).toList());
      case Node.Choice choice -> any(choice.branches().stream().map(this::of).toList());
      case Node.Span span -> of(span.inner());
      case Node.Step step -> {
        List<Integer> needed = new ArrayList<>(List.of(step.kept()));
        step.required().forEach(tally -> needed.add(tally.selector()));
        step.windows().stream()
            .filter(Node.Window::required)
            .forEach(window -> needed.add(window.tally().selector()));
        yield all(
            needed.stream().map(selector -> holders.getOrDefault(selector, everyone)).toList());
      }
    };
  }

  private static long[] all(List<long[]> sets) {
    return combine(sets, Bitmaps::intersectInto);
  }

  private static long[] any(List<long[]> sets) {
    return combine(sets, Bitmaps::uniteInto);
  }

  private static long[] combine(List<long[]> sets, BinaryOperator<long[]> into) {
    List<long[]> distinct = sets.stream().distinct().toList();
    return distinct.size() == 1
        ? distinct.getFirst()
        : distinct.stream().skip(1).reduce(distinct.getFirst().clone(), into);
  }
}
