package org.halvern.formats.atlas;

import static java.util.stream.Collectors.joining;

import com.google.common.base.CharMatcher;
import java.util.List;
import java.util.regex.Pattern;
import org.halvern.model.query.Selectors;

/** Pieces of a query's text. */
final class QueryPhrases {
  static final String OBSERVED = "observed";

  /** It always holds of an entry, and of whatever else has a group. */
  static final String DURING_OBSERVATION = "DURING " + OBSERVED;

  /** As written, a visit with no end is open, and nothing else lasts so long. */
  static final String HAS_END = "ITS END NO LATER THAN 3652060 DAYS AFTER IT";

  static final String LACKS_END = "ITS END BEYOND 3652060 DAYS AFTER IT";

  private static final CharMatcher BREAKS =
      CharMatcher.javaIsoControl().or(CharMatcher.whitespace());

  private static final Pattern ONE_WORD = Pattern.compile("\\w+|\"[^\"]*\"");

  private QueryPhrases() {}

  static String oneLine(String text) {
    return BREAKS.trimAndCollapseFrom(text, ' ');
  }

  static String quoted(String text) {
    return Selectors.quote(oneLine(text));
  }

  static String enclosed(String text) {
    return ONE_WORD.matcher(text).matches() ? text : "(" + text + ")";
  }

  /** Spans that overlap as one. */
  static String joined(String spans) {
    return "(" + spans + " JOINED WITHIN 0 DAYS)";
  }

  static String either(List<String> operands) {
    return operands.size() == 1
        ? operands.getFirst()
        : operands.stream().map(QueryPhrases::enclosed).collect(joining(" OR "));
  }

  /**
   * @param quantity such as ALL, or AT MOST 2
   */
  static String group(String quantity, List<String> guards) {
    boolean isPlain = guards.size() == 1 && (quantity.equals("ALL") || quantity.equals("ANY"));
    return isPlain
        ? guards.getFirst()
        : quantity + " OF (\n  " + String.join(",\n", guards).replace("\n", "\n  ") + ")";
  }

  static String guarded(String step, List<String> guards) {
    return step
        + guards.stream().map(guard -> "\n  AND " + guard.replace("\n", "\n  ")).collect(joining());
  }

  static String offset(long days) {
    return Math.abs(days) + " DAYS " + (days < 0 ? "BEFORE" : "AFTER");
  }
}
