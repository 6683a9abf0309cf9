package org.halvern.formats.fhir;

import static org.halvern.formats.fhir.Elements.number;
import static org.halvern.formats.fhir.Elements.text;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.halvern.formats.Notation.DecimalMark;
import org.halvern.formats.dataset.TextResults;
import org.halvern.formats.dataset.TextResults.Amount;

/** The limits of a result's normal range. */
record NormalRange(Limit low, Limit high) {
  /**
   * @param value NaN for none
   */
  record Limit(double value, String unit) {}

  private static final Limit NO_LIMIT = new Limit(Double.NaN, "");
  private static final NormalRange NONE = new NormalRange(NO_LIMIT, NO_LIMIT);
  private static final int MAX_TEXT_CHARS = 128;

  /** Each side may have a unit, and the brackets may come before the last. */
  private static final Pattern TWO_SIDES =
      Pattern.compile(
          "(?i)[(\\[]?\\h*(?<low>%1$s.*?)\\h*(?:[-‐‑–—−~～〜]|\\bto\\b)\\h*(?<high>%1$s)\\h*[)\\]]?(?<unit>.*)"
              .formatted(TextResults.NUMBER));

  private static final Pattern IN_BRACKETS = Pattern.compile("[(\\[]\\h*(.*?)\\h*[)\\]]");
  private static final Pattern BELOW = Pattern.compile("(?i)^(up to|less than|below)\\b");
  private static final Pattern ABOVE = Pattern.compile("(?i)^(at least|greater than|above)\\b");

  /** A missing node unless there is just one: several are for other ages, sexes or purposes. */
  static JsonNode elementOf(JsonNode result) {
    JsonNode normal = result.path("");
    for (JsonNode range : result.path("referenceRange")) {
      if (!range.has("type") || Elements.word(range.path("type")).equals("normal")) {
        if (!normal.isMissingNode()) {
          return result.path("");
        }
        normal = range;
      }
    }
    return normal;
  }

  static NormalRange of(JsonNode element, DecimalMark mark) {
    NormalRange range = inQuantities(element);
    String text = text(element.path("text"));
    if (range.hasNumbers() || text.isEmpty() || text.length() > MAX_TEXT_CHARS) {
      return range;
    }
    Matcher inner = IN_BRACKETS.matcher(text);
    return inText(inner.matches() ? inner.group(1) : text, mark);
  }

  /** Whether the element's text gives its limits. Any other text is prose. */
  static boolean isInText(JsonNode element) {
    return !inQuantities(element).hasNumbers()
        && Stream.of(DecimalMark.values()).anyMatch(mark -> of(element, mark).hasNumbers());
  }

  private boolean hasNumbers() {
    return !Double.isNaN(low.value) || !Double.isNaN(high.value);
  }

  String unit() {
    return low.unit.isEmpty() ? high.unit : low.unit;
  }

  private static NormalRange inQuantities(JsonNode element) {
    return new NormalRange(limit(element.path("low")), limit(element.path("high")));
  }

  private static Limit limit(JsonNode quantity) {
    return new Limit(number(quantity.path("value")), FhirResults.unit(quantity));
  }

  /** Text with any other word, such as "men: 7-40" or "negative", gives none. */
  private static NormalRange inText(String text, DecimalMark mark) {
    Matcher sides = TWO_SIDES.matcher(text);
    if (sides.matches()) {
      Amount low = TextResults.amount(sides.group("low"), mark);
      Amount high =
          TextResults.amount(
              (sides.group("high") + " " + sides.group("unit").strip()).strip(), mark);
      if (low != null && high != null && low.value().value() <= high.value().value()) {
        String unit = low.unit().isEmpty() ? high.unit() : low.unit();
        return new NormalRange(limit(low, unit), limit(high, unit));
      }
    }
    String signed = ABOVE.matcher(BELOW.matcher(text).replaceFirst("<")).replaceFirst(">");
    Amount side = TextResults.amount(signed, mark);
    if (side == null) {
      return NONE;
    }
    return switch (side.value().bound().kind()) {
      case BELOW, AT_MOST -> new NormalRange(NO_LIMIT, limit(side, ""));
      case ABOVE, AT_LEAST -> new NormalRange(limit(side, ""), NO_LIMIT);
      case EXACT, RANGE -> NONE;
    };
  }

  private static Limit limit(Amount amount, String otherUnit) {
    return new Limit(amount.value().value(), amount.unit().isEmpty() ? otherUnit : amount.unit());
  }
}
