package org.halvern.formats.table;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.util.List;

/** Tells a quoted cell of several lines from rows that lie between two stray quotes. */
final class StrayQuotes {
  private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');

  private StrayQuotes() {}

  /**
   * Swallowed rows have a row's separators for each line break, and in some other column a date or
   * an id like the one outside the quotes.
   */
  static boolean swallowRows(List<String> row, int position, char separator) {
    String cell = row.get(position);
    if (cell.indexOf('\n') < 0 && cell.indexOf('\r') < 0) {
      return false;
    }
    List<String> lines = cell.lines().toList();
    long breaks =
        lines.stream()
            .skip(1)
            .filter(line -> !line.isBlank() || line.indexOf(separator) >= 0)
            .count();
    if (CharMatcher.is(separator).countIn(cell) != breaks * (row.size() - 1)) {
      return false;
    }
    for (int line = 0; line < lines.size(); line++) {
      int column = line == 0 ? position : 0;
      for (String inside : Splitter.on(separator).split(lines.get(line))) {
        if (column != position && column < row.size() && areAlike(inside, row.get(column))) {
          return true;
        }
        column++;
      }
    }
    return false;
  }

  /** In a note, words stand beside a number, or a space follows the comma before it. */
  private static boolean areAlike(String inside, String outside) {
    return DIGIT.matchesAnyOf(inside)
        && DIGIT.matchesAnyOf(outside)
        && inside.startsWith(" ") == outside.startsWith(" ")
        && isWords(inside.strip()) == isWords(outside.strip());
  }

  private static boolean isWords(String text) {
    return text.contains(" ") && !DIGIT.matches(text.charAt(0));
  }
}
