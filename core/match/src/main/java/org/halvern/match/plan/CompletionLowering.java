package org.halvern.match.plan;

import java.util.List;
import java.util.stream.Stream;
import org.halvern.model.query.Guard;
import org.halvern.model.query.Pattern;
import org.halvern.model.query.Patterns;

/** What COMPLETION OF means, as operators. */
record CompletionLowering(ProgramBuilder ops, StepLowering steps, Lowering sequences) {
  /** A pattern whose matches all end at one step. */
  private record Ended(Pattern last, Pattern whole) {}

  /** The last steps of matches. A sequence keeps only instants, so each is read again for more. */
  int rows(Pattern pattern, Need need) {
    return need.equals(Need.NOTHING)
        ? sequences.ends(pattern)
        : ops.union(
            byLastStep(pattern)
                .map(
                    each -> ops.shared(steps.rows(each.last(), need), sequences.ends(each.whole())))
                .toList());
  }

  private static Stream<Ended> byLastStep(Pattern pattern) {
    return switch (pattern) {
      case Pattern.Alternatives any when !Lowering.isOneStep(any) ->
          any.branches().stream().flatMap(CompletionLowering::byLastStep);
      case Pattern.Guarded(Pattern operand, List<Guard> guards) when !Lowering.isOneStep(operand) ->
          byLastStep(operand)
              .map(
                  each ->
                      new Ended(
                          new Pattern.Guarded(each.last(), guards),
                          new Pattern.Guarded(each.whole(), guards)));
      case Pattern.Spanned(Pattern inner, long maxSeconds) ->
          byLastStep(inner)
              .map(each -> new Ended(each.last(), new Pattern.Spanned(each.whole(), maxSeconds)));
      case Pattern.Sequence sequence ->
          byLastStep(sequence.parts().getLast())
              .map(each -> new Ended(each.last(), Patterns.endingWith(sequence, each.whole())));
      default -> Stream.of(new Ended(pattern, pattern));
    };
  }
}
