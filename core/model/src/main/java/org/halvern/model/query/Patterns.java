package org.halvern.model.query;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** What can be said of a pattern's first steps. */
public final class Patterns {
  private Patterns() {}

  /** The selectors of the events at which a match can start. A clipped period may start later. */
  public static Stream<Selector> heads(Pattern pattern) {
    return switch (pattern) {
      case Pattern.Each each -> Stream.of(each.selector());
      case Pattern.Births births -> Stream.of(births.selector());
      case Pattern.Edge edge -> Stream.of(edge.kept());
      default -> leading(pattern).stream().flatMap(Patterns::heads);
    };
  }

  /** Whether the test holds of the pattern, or of a part at which its matches can start. */
  public static boolean startsWith(Pattern pattern, Predicate<Pattern> test) {
    return test.test(pattern) || leading(pattern).stream().anyMatch(part -> startsWith(part, test));
  }

  /** Whether a match can start at TODAY, which is no event. */
  public static boolean startsWithToday(Pattern pattern) {
    return heads(pattern).anyMatch(Selector.Today.class::isInstance);
  }

  private static List<Pattern> leading(Pattern pattern) {
    return switch (pattern) {
      case Pattern.Each _, Pattern.Births _, Pattern.Edge _ -> List.of();
      case Pattern.Picked picked -> List.of(picked.kept());
      case Pattern.Guarded guarded -> List.of(guarded.operand());
      case Pattern.Sequence sequence -> List.of(sequence.parts().getFirst());
      case Pattern.Spanned spanned -> List.of(spanned.pattern());
      case Pattern.Periods periods -> List.of(periods.entries());
      case Pattern.Alternatives any -> any.branches();
    };
  }
}
