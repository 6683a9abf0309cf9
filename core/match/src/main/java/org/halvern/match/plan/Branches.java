package org.halvern.match.plan;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import org.halvern.model.query.Pattern;

/**
 * Multiplies out the ORs of sequences inside a pattern. A site can leave out much of a plain
 * chain's instants, but none of what lies inside such an OR.
 */
final class Branches {
  /** Each branch sends the steps that they share again. */
  private static final int MOST = 4;

  private Branches() {}

  /** Patterns that together have the same matches. */
  static List<Pattern> of(Pattern pattern) {
    return switch (pattern) {
      case Pattern.Alternatives any -> any.branches();
      case Pattern.Sequence _, Pattern.Spanned _ -> multiplied(pattern);
      default -> List.of(pattern);
    };
  }

  /**
   * Nested patterns, each a branch of one stage after another.
   *
   * @param firstStage the number of that of the first pattern
   */
  record Line(int firstStage, List<Pattern> patterns) {
    int nextStage() {
      return firstStage + patterns.size();
    }
  }

  /** Lines that together hold every branch of every stage. */
  static List<Line> linesThrough(List<Pattern> stages) {
    List<Line> lines = new ArrayList<>();
    for (int number = 0; number < stages.size(); number++) {
      int stage = number;
      for (Pattern branch : of(stages.get(stage))) {
        Chain chain = Chain.of(branch);
        lines.stream()
            .filter(
                line ->
                    line.nextStage() == stage
                        && chain.beginsWith(Chain.of(line.patterns.getLast())))
            .findFirst()
            .ifPresentOrElse(
                line -> line.patterns.add(branch),
                () -> lines.add(new Line(stage, new ArrayList<>(List.of(branch)))));
      }
    }
    return lines;
  }

  private static List<Pattern> multiplied(Pattern pattern) {
    List<Pattern> branches =
        switch (pattern) {
          case Pattern.Alternatives any when !Lowering.isOneStep(any) ->
              any.branches().stream().flatMap(branch -> multiplied(branch).stream()).toList();
          case Pattern.Spanned(Pattern inner, long maxSeconds) ->
              Lists.transform(multiplied(inner), each -> new Pattern.Spanned(each, maxSeconds));
          case Pattern.Sequence sequence -> {
            List<List<Pattern>> parts =
                sequence.parts().stream().map(Branches::multiplied).toList();
            yield parts.stream().mapToDouble(List::size).reduce(1, (a, b) -> a * b) > MOST
                ? List.of()
                : Lists.transform(
                    Lists.cartesianProduct(parts),
                    chosen -> new Pattern.Sequence(List.copyOf(chosen), sequence.gaps()));
          }
          default -> List.of();
        };
    return branches.size() < 2 || branches.size() > MOST ? List.of(pattern) : List.copyOf(branches);
  }
}
