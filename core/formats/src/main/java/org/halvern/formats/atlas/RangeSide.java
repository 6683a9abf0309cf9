package org.halvern.formats.atlas;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.util.List;
import java.util.function.Function;
import org.halvern.formats.EventTimes;
import org.halvern.model.Times;
import org.halvern.model.query.Comparison;

/** One side of a range of ATLAS: a comparison with a number of something, or with a date. */
record RangeSide(Comparison comparison, BigDecimal number) {
  /** Circe writes every number that may have a fraction with so many decimals. */
  private static final int DECIMALS = 4;

  /** The ways to lie in the range, each with limits that must all hold. */
  static List<List<RangeSide>> ofWholes(Fields range) {
    return of(range, name -> range.number(name).setScale(0, RoundingMode.DOWN));
  }

  static List<List<RangeSide>> ofDecimals(Fields range) {
    return of(range, name -> range.number(name).setScale(DECIMALS, RoundingMode.HALF_UP));
  }

  /** The numbers are days since 1970. */
  static List<List<RangeSide>> ofDates(Fields range) {
    return of(range, name -> BigDecimal.valueOf(range.date(name).toEpochDay()));
  }

  private static List<List<RangeSide>> of(Fields range, Function<String, BigDecimal> read) {
    String op = range.text("Op", "");
    BigDecimal value = read.apply("Value");
    range.ignore("Extent");
    BigDecimal extent = op.endsWith("bt") ? read.apply("Extent") : value;
    return switch (op) {
      case "lt" -> List.of(List.of(new RangeSide(Comparison.LESS, value)));
      case "lte" -> List.of(List.of(new RangeSide(Comparison.LESS_OR_EQUAL, value)));
      case "gt" -> List.of(List.of(new RangeSide(Comparison.GREATER, value)));
      case "gte" -> List.of(List.of(new RangeSide(Comparison.GREATER_OR_EQUAL, value)));
      case "eq", "bt" ->
          List.of(
              List.of(
                  new RangeSide(Comparison.GREATER_OR_EQUAL, value),
                  new RangeSide(Comparison.LESS_OR_EQUAL, extent)));
      case "!eq", "!bt" ->
          List.of(
              List.of(new RangeSide(Comparison.LESS, value)),
              List.of(new RangeSide(Comparison.GREATER, extent)));
      default -> throw range.unsupported("Op \"" + op + "\"");
    };
  }

  /** The range as one guard. */
  static String asGuard(List<List<RangeSide>> ways, Function<RangeSide, String> guard) {
    return QueryPhrases.group(
        "ANY",
        ways.stream()
            .map(way -> QueryPhrases.group("ALL", way.stream().map(guard).toList()))
            .toList());
  }

  private boolean isLower() {
    return comparison == Comparison.GREATER || comparison == Comparison.GREATER_OR_EQUAL;
  }

  private boolean isStrict() {
    return comparison == Comparison.GREATER || comparison == Comparison.LESS;
  }

  /** The nearest whole number that passes. */
  private long nearest() {
    return number.longValue() + (isStrict() ? (isLower() ? 1 : -1) : 0);
  }

  String compared() {
    return compared(isLower());
  }

  /** As it reads once both sides are multiplied by a negative number. */
  String mirrored() {
    return compared(!isLower());
  }

  private String compared(boolean isLower) {
    return (isLower ? ">" : "<")
        + (isStrict() ? " " : "= ")
        + number.stripTrailingZeros().toPlainString();
  }

  /** Of a date. */
  String sinceOrUntil() {
    long day = nearest() + (isLower() ? 0 : 1);
    // No date is as late as that, and every date is as late as the first.
    return day * Times.SECONDS_PER_DAY > Times.LATEST
        ? "%s \"%s\""
            .formatted(isLower() ? "UNTIL" : "SINCE", EventTimes.formatDate(Times.EARLIEST))
        : "%s \"%s\"".formatted(isLower() ? "SINCE" : "UNTIL", LocalDate.ofEpochDay(day));
  }

  static RangeSide upTo(LocalDate date) {
    return new RangeSide(Comparison.LESS_OR_EQUAL, BigDecimal.valueOf(date.toEpochDay()));
  }

  /** Of the days from a row's start to its end. */
  String asLength() {
    return "ITS END NO %s THAN %s IT"
        .formatted(isLower() ? "EARLIER" : "LATER", QueryPhrases.offset(nearest()));
  }
}
