package org.halvern.gateway;

import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.halvern.language.Limits;
import org.halvern.language.ParsedQuery;
import org.halvern.model.CodeSet;
import org.halvern.model.query.Measure;
import org.halvern.model.query.Selector;
import org.halvern.model.query.Selectors;

/** The heap that a query will take, worked out before it does. */
final class QueryWeight {
  /** A word, code or sign: its place in the parse tree, the selectors, the probes and the plan. */
  private static final int HEAP_PER_WORD = 400;

  /** A plan's buffer doubles as it grows. */
  private static final int HEAP_PER_PLAN_BYTE = 3;

  /** A name's codes stand again in each list that has the name, and in that list's probes. */
  private static final int HEAP_PER_PLACE_IN_A_LIST = 8;

  /** What is charged for each code allows for so many characters. */
  private static final int USUAL_CODE_CHARS = 24;

  /** A saved text as it arrives, as the parser reads it, and in the audit entry. */
  private static final int HEAP_PER_SAVED_CHAR = 16;

  private static final Pattern WORD = Pattern.compile("--.*+|\"[^\"]*+\"|\\w++|\\S");

  private QueryWeight() {}

  static long toParse(String text) {
    return HEAP_PER_WORD * WORD.matcher(text).results().limit(Limits.TOKENS).count();
  }

  /** No request's body has been charged for this text. */
  static long ofSaved(String text) {
    return (long) HEAP_PER_SAVED_CHAR * text.length() + toParse(text);
  }

  static long ofLists(ParsedQuery query) {
    return HEAP_PER_PLACE_IN_A_LIST
        * partsOf(query)
            .mapToLong(
                part ->
                    part instanceof Selector.AnyOf list
                        ? list.branches().size()
                        : packedBytes(part) / HEAP_PER_PLACE_IN_A_LIST)
            .sum();
  }

  /**
   * A plan writes a code or a packed set once, but a tag's value again in each filter that has it.
   */
  static long toPlan(ParsedQuery query) {
    return HEAP_PER_PLAN_BYTE * partsOf(query).mapToLong(QueryWeight::unchargedChars).sum();
  }

  private static Stream<Selector> partsOf(ParsedQuery query) {
    return Selectors.partsOf(query.query().allThatIsRead()).stream();
  }

  private static long packedBytes(Selector part) {
    return part instanceof Selector.Codes codes ? codes.set().heapBytes() : 0;
  }

  private static long unchargedChars(Selector part) {
    return part instanceof Selector.Named code
        ? Math.max(0, code.text().length() - USUAL_CODE_CHARS)
        : tagValues(part) instanceof CodeSet
            ? 0
            : tagValues(part).stream().mapToLong(String::length).sum();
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
