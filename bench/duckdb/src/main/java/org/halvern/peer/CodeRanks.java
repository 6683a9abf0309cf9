package org.halvern.peer;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import org.halvern.model.query.Comparison;
import org.halvern.model.query.Selector;

/** Numbers codes in the order of their text, so that a prefix is one range of the sorted table. */
final class CodeRanks {
  private static final int MOST_SEPARATE_SCANS = 8;

  private final List<String> sorted;

  CodeRanks(Collection<String> codes) {
    sorted = codes.stream().sorted().toList();
  }

  /** Negative for a code that no event has. */
  int number(String code) {
    return Collections.binarySearch(sorted, code);
  }

  /**
   * Conditions on the events table that together accept what the selector does. A few codes get one
   * each, since a plain equality or range lets a scan skip the most.
   */
  List<String> conditions(Selector selector) {
    return switch (selector) {
      case Selector.Code code -> List.of("code = " + number(code.text()));
      case Selector.Prefix(String text) ->
          List.of(
              "code >= %s AND code < %s".formatted(rank(text), rank(text + Character.MAX_VALUE)));
      case Selector.AnyOf(List<Selector> branches) -> anyOf(branches);
      case Selector.Valued valued when !(valued.unit() instanceof Selector.Unit.Exactly) ->
          conditions(valued.of()).stream()
              .map(
                  inner ->
                      inner + " AND " + compare("value", valued.comparison(), valued.threshold()))
              .toList();
      case Selector.Dated(Selector of, long since, long until, boolean byDate) when byDate ->
          conditions(of).stream()
              .map(inner -> "%s AND t >= %s AND t < %s".formatted(inner, since, until))
              .toList();
      case Selector.Except(Selector accepted, Selector rejected) -> {
        String others =
            " AND (%s) IS NOT TRUE".formatted(String.join(" OR ", conditions(rejected)));
        yield conditions(accepted).stream().map(inner -> inner + others).toList();
      }
      default -> throw Sql.unsupported();
    };
  }

  private List<String> anyOf(List<Selector> branches) {
    if (branches.size() <= MOST_SEPARATE_SCANS) {
      return branches.stream().flatMap(branch -> conditions(branch).stream()).toList();
    }
    List<Integer> numbers = new ArrayList<>();
    List<String> conditions = new ArrayList<>();
    for (Selector branch : branches) {
      if (branch instanceof Selector.Code(String text)) {
        numbers.add(number(text));
      } else {
        conditions.addAll(conditions(branch));
      }
    }
    if (!numbers.isEmpty()) {
      // One string parses and binds far faster than thousands of literals.
      conditions.add(
          "code BETWEEN %s AND %s AND code IN (SELECT unnest('%s'::INTEGER[]))"
              .formatted(Collections.min(numbers), Collections.max(numbers), numbers));
    }
    return conditions;
  }

  private int rank(String text) {
    int found = number(text);
    return found >= 0 ? found : -found - 1;
  }

  static String compare(String number, Comparison comparison, double constant) {
    String operator =
        switch (comparison) {
          case LESS -> "<";
          case LESS_OR_EQUAL -> "<=";
          case EQUAL -> "=";
          case GREATER_OR_EQUAL -> ">=";
          case GREATER -> ">";
        };
    return "%s %s '%s'::DOUBLE".formatted(number, operator, constant);
  }
}
