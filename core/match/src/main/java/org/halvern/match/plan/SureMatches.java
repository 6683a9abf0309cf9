package org.halvern.match.plan;

import java.util.List;
import java.util.Optional;
import org.halvern.model.Times;
import org.halvern.model.query.Guard;
import org.halvern.model.query.Pattern;
import org.halvern.model.query.Range;
import org.halvern.model.query.Selector;
import org.halvern.model.query.TimeScale;

/**
 * The matches that a missing site cannot undo: those that take only {@link Polarity monotone}
 * branches of a pattern's ORs.
 */
final class SureMatches {
  /** Stands in for the steps around a guard. */
  private static final Pattern ANY_STEP = new Pattern.Each(new Selector.Prefix(""));

  /** What is lowered here is only looked at, and stays out of the plan. */
  private final ProgramBuilder ops = new ProgramBuilder(Times.FOREVER);

  private final Lowering lowering;

  SureMatches(TimeScale scale) {
    lowering = new Lowering(ops, scale, (leaf, _, _) -> ops.home(leaf));
  }

  /** Empty unless the pattern has both such matches and others. */
  Optional<Pattern> apartFromTheRest(Pattern pattern) {
    return hasBranches(pattern)
        ? pruned(pattern).filter(sure -> !sure.equals(pattern))
        : Optional.empty();
  }

  private static boolean hasBranches(Pattern pattern) {
    return switch (pattern) {
      case Pattern.Alternatives _ -> true;
      case Pattern.Sequence sequence ->
          sequence.parts().stream().anyMatch(SureMatches::hasBranches);
      case Pattern.Guarded guarded -> hasBranches(guarded.operand());
      case Pattern.Spanned spanned -> hasBranches(spanned.pattern());
      default -> false;
    };
  }

  private Optional<Pattern> pruned(Pattern pattern) {
    return switch (pattern) {
      case Pattern.Alternatives(List<Pattern> branches) -> {
        List<Pattern> kept = pruned(branches);
        yield kept.size() < 2
            ? kept.stream().findFirst()
            : Optional.of(new Pattern.Alternatives(kept));
      }
      case Pattern.Sequence(List<Pattern> parts, List<Range> gaps) ->
          Optional.of(pruned(parts))
              .filter(kept -> kept.size() == parts.size())
              .map(kept -> new Pattern.Sequence(kept, gaps));
      case Pattern.Guarded(Pattern operand, List<Guard> guards) ->
          pruned(operand)
              .filter(_ -> areMonotone(guards))
              .map(kept -> new Pattern.Guarded(kept, guards));
      case Pattern.Spanned(Pattern inner, long maxSeconds) ->
          pruned(inner).map(kept -> new Pattern.Spanned(kept, maxSeconds));
      default -> Optional.of(pattern).filter(this::isMonotone);
    };
  }

  private List<Pattern> pruned(List<Pattern> patterns) {
    return patterns.stream().flatMap(each -> pruned(each).stream()).toList();
  }

  private boolean areMonotone(List<Guard> guards) {
    return isMonotone(
        new Pattern.Sequence(
            List.of(ANY_STEP, new Pattern.Guarded(ANY_STEP, guards)), List.of(new Range(0, 0))));
  }

  private boolean isMonotone(Pattern pattern) {
    int rows = lowering.ends(pattern);
    return new Polarity(ops.view(), rows).undoing.isEmpty();
  }
}
