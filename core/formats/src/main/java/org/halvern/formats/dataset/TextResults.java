package org.halvern.formats.dataset;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.halvern.formats.BoundedValue;
import org.halvern.formats.EventFields;
import org.halvern.formats.Notation.DecimalMark;
import org.halvern.formats.table.WrittenNumbers;
import org.halvern.model.Bound;
import org.jspecify.annotations.Nullable;

/** Reads a result that is given as text, such as "Positive" or "<5 mg/L". */
public final class TextResults {
  /** Longer text is a remark, not one of a few answers. */
  private static final int MAX_ANSWER_CHARS = 64;

  private static final Pattern NUMBER =
      Pattern.compile(
          "((?:[<>]=?|[≤≥])? *-?(?:\\d+(?:\\.\\d+)?|\\.\\d+)) *(%|[\\p{L}\\[][^ /]*/[^ ]+)?");

  private static final Pattern SIGNED =
      Pattern.compile(
          "([<>]=?|[≤≥])\\h*([-+]?[.,]?\\d+([.,'’]\\d+|\\h\\d{3}(?!\\d))*([eE][-+]?\\d+)?)");

  private TextResults() {}

  /** The text's sign, if its number is this one by either decimal mark. Any words may follow. */
  public static Bound boundOf(double number, String text) {
    Matcher signed = SIGNED.matcher(text);
    if (signed.lookingAt()) {
      for (DecimalMark mark : DecimalMark.values()) {
        // The column may be a 32-bit float that was widened.
        if ((float) WrittenNumbers.read(signed.group(2), mark) == (float) number) {
          return BoundedValue.parse(signed.group(), _ -> number).bound();
        }
      }
    }
    return Bound.EXACT;
  }

  /** The number or bound that the text gives, if it does. */
  public static @Nullable BoundedValue number(String text) {
    Matcher number = NUMBER.matcher(text);
    return text.length() <= MAX_ANSWER_CHARS && number.matches() ? value(number) : null;
  }

  private static BoundedValue value(Matcher number) {
    return BoundedValue.parse(number.group(1).strip(), EventFields::parseValue);
  }

  /**
   * @param unit that of a number which names none
   */
  public static void add(String text, String unit, Fact fact) {
    if (text.length() > MAX_ANSWER_CHARS) {
      return;
    }
    Matcher number = NUMBER.matcher(text);
    if (number.matches()) {
      BoundedValue value = value(number);
      fact.value(value.value(), value.bound(), number.group(2) == null ? unit : number.group(2));
    } else if (!text.isEmpty() && text.chars().noneMatch(Character::isISOControl)) {
      fact.tag(Tags.RESULT, "SOURCE:" + text);
    }
  }
}
