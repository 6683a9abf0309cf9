package org.halvern.formats.table;

import static java.util.Objects.requireNonNullElse;

import java.math.BigDecimal;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.halvern.formats.Notation.DecimalMark;
import org.jspecify.annotations.Nullable;

/** Ids that a data frame, a database or a spreadsheet has taken for numbers. */
public final class WrittenIds {
  private static final Pattern WITH_ZEROS = Pattern.compile("(-?\\d+)[.,](0+)");

  private static final Pattern GROUPED = Pattern.compile("-?[1-9]\\d{0,2}[.,]000");

  /** Without a mark or a sign it could be hexadecimal text, such as 12e45. */
  private static final Pattern SCIENTIFIC =
      Pattern.compile("-?(?<digits>\\d([.,]\\d+)?)(?<e>[eE]\\+|(?<=[.,]\\d{1,30})E)\\d{1,3}");

  /** A double holds every whole number below this. */
  private static final BigDecimal EXACT_BELOW = BigDecimal.valueOf(1L << 53);

  /** Rounding for display keeps at least six. */
  private static final int MAX_SHORT_DIGITS = 5;

  private WrittenIds() {}

  /**
   * The id that a table's trimmed cell stands for, or null if it has a {@link #problemOf problem}.
   */
  public static @Nullable String read(String text, @Nullable DecimalMark stated) {
    return flawOf(text, stated) == null ? parse(text) : null;
  }

  /** Whether different ids may have become this text, which would join them. */
  public static boolean isSpoilt(String text) {
    return CellText.isSpreadsheetError(text) || CellText.isRoundedId(text) || parse(text) == null;
  }

  /** Whether this may be another id as a data frame writes it, such as 7.0 for 7. */
  public static boolean standsForAnother(String text) {
    return !text.equals(parse(text));
  }

  /** Why {@link #read} gave null, as the rest of a sentence. */
  public static String problemOf(String text, @Nullable DecimalMark stated) {
    return requireNonNullElse(
        flawOf(text, stated),
        "was rounded by a spreadsheet or as a floating-point number; export the column as text");
  }

  private static @Nullable String flawOf(String text, @Nullable DecimalMark stated) {
    if (text.indexOf('\uFFFD') >= 0) {
      return "is not text; export the column as text or a whole number";
    } else if (CellText.isSpreadsheetError(text)) {
      return "is a spreadsheet's error; mend the cell and export it again";
    }
    return mayBeGrouped(text, stated)
        ? "could have decimals or thousands; export the column as text or a whole number"
        : null;
  }

  /** The id that trimmed text stands for, or null if it may have been rounded. */
  static @Nullable String parse(String text) {
    if (text.indexOf('.') < 0 && text.indexOf(',') < 0 && text.indexOf('+') < 0) {
      return text;
    }
    Matcher zeros = WITH_ZEROS.matcher(text);
    if (zeros.matches()) {
      // One zero is how a float is written, and several how an exact decimal is.
      var number = new BigDecimal(zeros.group(1));
      return zeros.group(2).length() > 1 || isExact(number) ? number.toPlainString() : null;
    }
    Matcher parts = SCIENTIFIC.matcher(text);
    if (!parts.matches()) {
      return text;
    }
    var number = new BigDecimal(text.replace(',', '.'));
    String plain = number.stripTrailingZeros().toPlainString();
    boolean isWhole =
        switch (parts.group("e")) {
          case "E" -> true; // Java and Spark write every digit.
          // R writes 1e+05, but only where that is shorter than 100000.
          case "e+" ->
              number.scale() >= 0
                  || (text.length() < plain.length() && number.precision() <= MAX_SHORT_DIGITS);
          default -> false;
        };
    return isWhole && isExact(number) ? plain : null;
  }

  /** Whether the zeros of the like of 1,000 may be thousands, and not decimals. */
  static boolean mayBeGrouped(String text, @Nullable DecimalMark stated) {
    return text.endsWith("000")
        && GROUPED.matcher(text).matches()
        && stated != (text.contains(",") ? DecimalMark.COMMA : DecimalMark.POINT);
  }

  private static boolean isExact(BigDecimal number) {
    return number.abs().compareTo(EXACT_BELOW) < 0;
  }
}
