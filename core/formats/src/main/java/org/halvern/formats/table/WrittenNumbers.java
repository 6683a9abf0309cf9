package org.halvern.formats.table;

import com.google.common.primitives.Bytes;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.regex.Pattern;
import org.halvern.formats.BadField;
import org.halvern.formats.EventFields;
import org.halvern.formats.Field;
import org.halvern.formats.NotANumber;
import org.halvern.formats.Notation.DecimalMark;
import org.halvern.model.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * The numbers of one file, which all have the same decimal mark.
 *
 * <p>Only a number like 1.234 or 1,234 has two readings. Unless the user has said which, its mark
 * is a decimal one if the file's earlier numbers agree, or if it is a point beside commas or tabs.
 * A comma beside semicolons is taken for one too, but the file is refused at its end unless a later
 * number has agreed. Any other is refused at once.
 */
public final class WrittenNumbers {
  private static final Pattern TWO_READINGS = Pattern.compile("[-+]?[1-9]\\d{0,2}[.,]\\d{3}");
  private static final Pattern GROUPED_WITH_POINT = grouped(",", "\\.");
  private static final Pattern GROUPED_WITH_COMMA = grouped("\\.", ",");
  private static final int MAX_EXACT_DIGITS = 15;
  private static final int MAX_GROUPED_CHARS = 64;
  private static final String ADVICE = "; say which with --decimal point or --decimal comma";

  private final @Nullable DecimalMark stated;
  private final DecimalMark usual;
  private @Nullable DecimalMark known;

  /** The first number whose comma was taken for a decimal one, while no other has agreed. */
  private @Nullable String guess;

  private @Nullable Refusal refusalOfGuess;

  WrittenNumbers(@Nullable DecimalMark stated, DecimalMark usual) {
    this.stated = stated;
    this.usual = usual;
    this.known = stated;
  }

  /** That of files with this one's separator. */
  DecimalMark usual() {
    return usual;
  }

  WrittenNumbers copy() {
    var copy = new WrittenNumbers(stated, usual);
    copy.known = known;
    copy.guess = guess;
    copy.refusalOfGuess = refusalOfGuess;
    return copy;
  }

  /** False only if a row with this UTF-8 can neither show the file's mark nor contradict it. */
  public boolean mayLearnFrom(byte[] cells) {
    return stated == null
        && (Bytes.contains(cells, (byte) ',')
            || (known != DecimalMark.POINT && Bytes.contains(cells, (byte) '.')));
  }

  /** False where a point may be a typed format's, as in Parquet and in a row that is read again. */
  public boolean showMark() {
    return stated != DecimalMark.POINT;
  }

  /** That of the numbers so far. */
  public DecimalMark mark() {
    return known == null ? usual : known;
  }

  /** Whether two readers that began alike would still read every number alike. */
  boolean readsAs(WrittenNumbers other) {
    return known == other.known && Objects.equals(guess, other.guess);
  }

  /**
   * Is called after each row, while a guess made in it can still be found.
   *
   * @param refusalAt words the refusal of the row's cell that has a text, given the problem
   */
  void placeGuess(BiFunction<String, String, Refusal> refusalAt) {
    if (guess != null && refusalOfGuess == null) {
      refusalOfGuess = refusalAt.apply(guess, String.valueOf(twoReadings(guess).getMessage()));
    }
  }

  /** Is called at the end of the file. */
  void requireNoGuess() {
    if (guess != null) {
      throw Objects.requireNonNull(refusalOfGuess);
    }
  }

  static boolean mayHaveTwoReadings(String text) {
    return TWO_READINGS.matcher(text).find();
  }

  private static BadField twoReadings(String text) {
    return new BadField(Field.VALUE, text, "could have decimals or thousands" + ADVICE);
  }

  /**
   * Parses trimmed text; a word for no value gives NaN.
   *
   * @throws BadField if it is no number, or could be two
   */
  public double parse(String text) {
    double quick = known == DecimalMark.POINT ? shortDecimal(text) : Double.NaN;
    if (!Double.isNaN(quick)) {
      return quick;
    }
    if (CellText.meansNothing(text)) {
      return Double.NaN;
    }
    String signed = text.replace('\u2212', '-');
    DecimalMark mark = stated != null ? stated : markOf(signed);
    double value = read(signed, mark == null ? usual : mark);
    if (Double.isNaN(value)) {
      throw new NotANumber(text);
    }
    if (mark != null) {
      if (known != null && known != mark) {
        throw new BadField(
            Field.VALUE, text, "has another decimal mark than the numbers above it" + ADVICE);
      }
      if (mark == DecimalMark.COMMA && (known == null || guess != null)) {
        guess =
            TWO_READINGS.matcher(signed).matches() ? Objects.requireNonNullElse(guess, text) : null;
      }
      known = mark;
    }
    return value;
  }

  /**
   * The usual value, such as 180.5, or NaN for any other text. Its digits and its power of ten are
   * both exact as doubles, so their quotient is rounded just as the library would round it.
   */
  private static double shortDecimal(String text) {
    if (text.length() > MAX_EXACT_DIGITS) {
      return Double.NaN;
    }
    long digits = -1;
    long scale = 0;
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      if (c >= '0' && c <= '9') {
        digits = Math.max(0, digits) * 10 + (c - '0');
        scale *= 10;
      } else if (c == '.' && scale == 0) {
        scale = 1;
      } else {
        return Double.NaN;
      }
    }
    return digits < 0 ? Double.NaN : (double) digits / (double) Math.max(1, scale);
  }

  /** Null for a number without point or comma. */
  private @Nullable DecimalMark markOf(String text) {
    int point = text.lastIndexOf('.');
    int comma = text.lastIndexOf(',');
    if (point < 0 && comma < 0) {
      return null;
    }
    DecimalMark last = point > comma ? DecimalMark.POINT : DecimalMark.COMMA;
    if (text.indexOf(point > comma ? '.' : ',') != Math.max(point, comma)) {
      return point > comma ? DecimalMark.COMMA : DecimalMark.POINT; // Repeated, so it groups.
    }
    if (last != (known == null ? usual : known) && TWO_READINGS.matcher(text).matches()) {
      throw twoReadings(text);
    }
    return last;
  }

  /** NaN if the text is no number with that decimal mark. */
  public static double read(String text, DecimalMark mark) {
    boolean point = mark == DecimalMark.POINT;
    String plain = point ? text : text.replace(',', '.');
    if (!EventFields.hasOnlyNumberChars(plain) || (!point && text.indexOf('.') >= 0)) {
      Pattern grouped = point ? GROUPED_WITH_POINT : GROUPED_WITH_COMMA;
      if (text.length() > MAX_GROUPED_CHARS || !grouped.matcher(text).matches()) {
        return Double.NaN;
      }
      plain = text.replaceAll(point ? "[^-0-9.]" : "[^-0-9,]", "").replace(',', '.');
    }
    try {
      return Double.parseDouble(plain);
    } catch (NumberFormatException e) {
      return Double.NaN;
    }
  }

  private static Pattern grouped(String groupMark, String decimalMark) {
    return Pattern.compile(
        "[-+]?[1-9]\\d{0,2}([" + groupMark + "\\h'\u2019]\\d{3})+(" + decimalMark + "\\d+)?");
  }
}
