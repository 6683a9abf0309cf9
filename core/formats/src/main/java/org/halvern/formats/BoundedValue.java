package org.halvern.formats;

import java.util.function.ToDoubleFunction;
import org.halvern.model.Bound;
import org.halvern.model.Bound.Kind;

/**
 * A value as it is written: {@code 5}, {@code <5}, {@code >=60} or {@code 20..50}.
 *
 * @param value NaN for none
 */
public record BoundedValue(double value, Bound bound) {
  /**
   * Parses trimmed text.
   *
   * @param numbers reads one number, and gives NaN for none
   * @throws BadField if the text is no value
   */
  public static BoundedValue parse(String text, ToDoubleFunction<String> numbers) {
    try {
      return read(text, numbers);
    } catch (NotANumber e) {
      throw new BadField(
          Field.VALUE, text, "is not a number; write it like 1.5, <5 or 20..50, or leave it empty");
    }
  }

  private static BoundedValue read(String text, ToDoubleFunction<String> numbers) {
    char first = text.isEmpty() ? ' ' : text.charAt(0);
    if ((first == '<' || first == '>' || first == '≤' || first == '≥') && !text.endsWith(">")) {
      boolean twoSigns = text.startsWith("=", 1);
      boolean included = twoSigns || first == '≤' || first == '≥';
      Kind below = included ? Kind.AT_MOST : Kind.BELOW;
      Kind above = included ? Kind.AT_LEAST : Kind.ABOVE;
      return new BoundedValue(
          number(text, text.substring(twoSigns ? 2 : 1), numbers),
          new Bound(first == '<' || first == '≤' ? below : above, 0));
    }
    int dots = text.indexOf("..");
    if (dots < 0 || text.contains("...")) {
      return new BoundedValue(numbers.applyAsDouble(text), Bound.EXACT);
    }
    double low = number(text, text.substring(0, dots), numbers);
    double high = number(text, text.substring(dots + 2), numbers);
    if (low > high) {
      throw new BadField(Field.VALUE, text, "is a range that starts above its top");
    }
    return new BoundedValue(low, low == high ? Bound.EXACT : new Bound(Kind.RANGE, high));
  }

  /** The text that {@link #parse} reads back as this. */
  public String text() {
    if (Double.isNaN(value)) {
      return "";
    }
    return switch (bound.kind()) {
      case EXACT -> format(value);
      case BELOW -> "<" + format(value);
      case AT_MOST -> "<=" + format(value);
      case AT_LEAST -> ">=" + format(value);
      case ABOVE -> ">" + format(value);
      case RANGE -> format(value) + ".." + format(bound.upper());
    };
  }

  private static double number(String whole, String part, ToDoubleFunction<String> numbers) {
    double number = numbers.applyAsDouble(part.strip());
    if (Double.isNaN(number)) {
      throw new NotANumber(whole);
    }
    return number;
  }

  private static String format(double number) {
    String text = Double.toString(number);
    return text.endsWith(".0") ? text.substring(0, text.length() - 2) : text;
  }
}
