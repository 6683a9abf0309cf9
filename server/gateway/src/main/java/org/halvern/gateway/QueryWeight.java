package org.halvern.gateway;

import java.util.Set;
import java.util.regex.Pattern;
import org.halvern.language.Limits;
import org.halvern.language.ParsedQuery;
import org.halvern.model.query.Measure;
import org.halvern.model.query.Selector;
import org.halvern.model.query.Selectors;

/** The heap that a query will take, worked out before it does. */
final class QueryWeight {
  /** A word, code or sign: its place in the parse tree, the selectors, the probes and the plan. */
  private static final int HEAP_PER_WORD = 400;

  /** A plan's buffer doubles as it grows. */
  private static final int HEAP_PER_PLAN_BYTE = 3;

  private static final Pattern WORD = Pattern.compile("--.*+|\"[^\"]*+\"|\\w++|\\S");

  private QueryWeight() {}

  static long toParse(String text) {
    return HEAP_PER_WORD * WORD.matcher(text).results().limit(Limits.TOKENS).count();
  }

  /** A plan writes a code once, but a tag's value again in each filter that has it. */
  static long toPlan(ParsedQuery query) {
    return HEAP_PER_PLAN_BYTE
        * Selectors.partsOf(query.query().cohort()).stream()
            .flatMap(part -> tagValues(part).stream())
            .mapToLong(String::length)
            .sum();
  }

  private static Set<String> tagValues(Selector part) {
    return switch (part) {
      case Selector.Tagged tagged -> tagged.values();
      case Selector.Measured(Selector _, Measure.TagNotIn tags) -> tags.values();
      case Selector.Measured(Selector _, Measure.TagOrElse tags) -> tags.values();
      default -> Set.of();
    };
  }
}
