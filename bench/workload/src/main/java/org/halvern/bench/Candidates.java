package org.halvern.bench;

import java.util.List;
import java.util.stream.Stream;
import org.halvern.model.query.Cohort;
import org.halvern.model.query.Guard;
import org.halvern.model.query.Pattern;
import org.halvern.model.query.Patterns;
import org.halvern.model.query.Query;
import org.halvern.model.query.Selector;

/** A query's candidates: the patients with an event for some selector that is not negated. */
final class Candidates {
  private Candidates() {}

  /** The query whose cohort they are. */
  static Query of(Query query) {
    Selector any = new Selector.AnyOf(selectors(query.cohort()).distinct().toList());
    return new Query(new Cohort.Matching(new Pattern.Each(any)), query.scale());
  }

  private static Stream<Selector> selectors(Cohort cohort) {
    return switch (cohort) {
      case Cohort.Matching matching -> selectors(matching.pattern());
      case Cohort.Union union -> union.branches().stream().flatMap(Candidates::selectors);
      case Cohort.Intersection both -> both.included().stream().flatMap(Candidates::selectors);
    };
  }

  private static Stream<Selector> selectors(Pattern pattern) {
    return switch (pattern) {
      case Pattern.Each each -> Stream.of(each.selector());
      case Pattern.Edge edge -> Stream.of(edge.of());
      case Pattern.Guarded(Pattern operand, List<Guard> guards) ->
          Stream.concat(selectors(operand), guards.stream().flatMap(Candidates::selectors));
      case Pattern.Sequence sequence -> sequence.parts().stream().flatMap(Candidates::selectors);
      case Pattern.Alternatives any -> any.branches().stream().flatMap(Candidates::selectors);
      case Pattern.Spanned spanned -> selectors(spanned.pattern());
      case Pattern.Picked _, Pattern.Births _, Pattern.Periods _, Pattern.Completion _ ->
          Patterns.heads(pattern);
    };
  }

  private static Stream<Selector> selectors(Guard guard) {
    return switch (guard) {
      case Guard.Around around when around.count().atLeast() -> Stream.of(around.term());
      case Guard.Between between when between.count().atLeast() -> Stream.of(between.term());
      case Guard.Counted counted when counted.count().atLeast() -> selectors(counted.term());
      case Guard.Intervening between when between.count().atLeast() -> selectors(between.term());
      default -> Stream.empty();
    };
  }
}
