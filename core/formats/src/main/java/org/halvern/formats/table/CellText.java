package org.halvern.formats.table;

import static org.halvern.model.Texts.PADDING;

import com.google.common.base.Ascii;
import java.util.regex.Pattern;

/** What the text of a cell may stand for, besides itself. */
public final class CellText {
  private static final Pattern ROUNDED_ID = Pattern.compile("-?\\d(E|[.,]\\d+[eE])\\+\\d+");

  /** No word for a missing value is longer. */
  public static final int LONGEST_WORD = "NULL".length();

  private CellText() {}

  public static String trim(String cell) {
    return isBare(cell) ? cell : PADDING.trimFrom(cell);
  }

  /** A quick test, which most text passes, that there is nothing to trim. */
  public static boolean isBare(String text) {
    return text.isEmpty()
        || (isGraphic(text.charAt(0)) && isGraphic(text.charAt(text.length() - 1)));
  }

  private static boolean isGraphic(char c) {
    return c > ' ' && c <= '~';
  }

  /** Whether trimmed text is empty, or how a database writes that. */
  public static boolean isNull(String text) {
    return switch (text.length()) {
      case 0 -> true;
      case 2 -> text.equals("\\N");
      case 4 -> text.equals("NULL") || text.equals("null") || text.equals("Null");
      default -> false;
    };
  }

  /** Also takes how R and spreadsheets write it. "NA" is no such word where it could be sodium. */
  public static boolean isNullOrNotAvailable(String text) {
    return text.length() <= LONGEST_WORD
        && (isNull(text) || text.equals("NA") || text.equals("N/A") || text.equals("#N/A"));
  }

  /** Whether it is how a data frame writes a gap, in a column of any type. */
  public static boolean isNaN(String text) {
    return text.equals("NaN") || text.equals("nan") || text.equals("<NA>");
  }

  /** Where a number belongs, more words can only mean that there is none. */
  public static boolean meansNothing(String text) {
    if (text.length() > LONGEST_WORD) {
      return false;
    }
    return isNull(text)
        || switch (Ascii.toLowerCase(text)) {
          case "na", "n/a", "#n/a", "<na>", "nan", "none", ".", "-" -> true;
          default -> false;
        };
  }

  /**
   * Whether a spreadsheet has made a long id into the like of 1.23457E+11, merging it with others.
   */
  public static boolean isRoundedId(String text) {
    int plus = text.length() - 3;
    return plus > 0 && text.charAt(plus) == '+' && ROUNDED_ID.matcher(text).matches();
  }

  /** Such as #REF!, which as an id would join many rows. */
  static boolean isSpreadsheetError(String text) {
    return text.startsWith("#") && text.matches("#(DIV/0|NULL|NUM|REF|VALUE)!|#NAME\\?");
  }

  /** A header's cell as a column's name: " Person ID" is person_id. */
  static String columnName(String cell) {
    return Ascii.toLowerCase(PADDING.trimAndCollapseFrom(cell, '_'));
  }

  /** Whether a spreadsheet might run it. A negative integer, such as a MIMIC id, is a number. */
  public static boolean startsFormula(String text) {
    return !text.isEmpty() && "=+-@".indexOf(text.charAt(0)) >= 0 && !text.matches("-[0-9]+");
  }
}
