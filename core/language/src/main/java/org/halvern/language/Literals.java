package org.halvern.language;

import com.google.common.primitives.Longs;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.util.Locale;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.Token;
import org.halvern.language.grammar.QueryParser;
import org.halvern.language.grammar.QueryParser.AnchorContext;
import org.halvern.language.grammar.QueryParser.ComparisonContext;
import org.halvern.language.grammar.QueryParser.CountContext;
import org.halvern.language.grammar.QueryParser.DurationContext;
import org.halvern.language.grammar.QueryParser.RangeContext;
import org.halvern.language.grammar.QueryParser.SideContext;
import org.halvern.language.grammar.QueryParser.WindowContext;
import org.halvern.model.Times;
import org.halvern.model.query.Anchor;
import org.halvern.model.query.Comparison;
import org.halvern.model.query.Guard;
import org.halvern.model.query.Range;
import org.jspecify.annotations.Nullable;

/** The values of the phrases that hold no operand: numbers, quoted text, times and ranges. */
final class Literals {
  private static final Pattern DIGITS = Pattern.compile("[0-9]+");
  private static final Range ANY_TIME_LATER = new Range(1, Times.FOREVER);
  private static final DateTimeFormatter TIME =
      new DateTimeFormatterBuilder()
          .parseCaseInsensitive()
          .append(DateTimeFormatter.ISO_LOCAL_DATE)
          .appendPattern("[['T'][' ']HH:mm[:ss]")
          .appendFraction(ChronoField.NANO_OF_SECOND, 0, 9, true)
          .appendPattern("[XXX][X]]")
          .parseDefaulting(ChronoField.HOUR_OF_DAY, 0)
          .parseDefaulting(ChronoField.OFFSET_SECONDS, 0)
          .toFormatter(Locale.ROOT)
          .withResolverStyle(ResolverStyle.STRICT);

  private Literals() {}

  /** Stored text is trimmed, so the text that it is compared with is too. */
  static String text(Token quoted) {
    String text = quoted.getText();
    return text.substring(1, text.length() - 1).replace("\"\"", "\"").strip();
  }

  static String unit(Token quoted) {
    String unit = text(quoted);
    if (unit.length() > Limits.UNIT_CHARACTERS) {
      throw QueryTokens.error(
          quoted,
          "This unit is longer than %s characters, which is the limit."
              .formatted(Limits.grouped(Limits.UNIT_CHARACTERS)));
    }
    return unit;
  }

  static Comparison comparison(ComparisonContext comparison) {
    return switch (comparison.operator.getType()) {
      case QueryParser.LESS -> Comparison.LESS;
      case QueryParser.LESS_OR_EQUAL -> Comparison.LESS_OR_EQUAL;
      case QueryParser.EQUAL -> Comparison.EQUAL;
      case QueryParser.GREATER_OR_EQUAL -> Comparison.GREATER_OR_EQUAL;
      default -> Comparison.GREATER;
    };
  }

  static double threshold(ComparisonContext comparison) {
    return number(comparison.NUMBER().getSymbol());
  }

  static double number(Token number) {
    double value = Double.parseDouble(number.getText());
    if (Double.isInfinite(value)) {
      throw QueryTokens.error(
          number, "This number does not fit a 64-bit float. Write one between -1e308 and 1e308.");
    }
    return value + 0.0;
  }

  static long time(Token quoted) {
    long seconds;
    try {
      seconds = OffsetDateTime.parse(text(quoted), TIME).toEpochSecond();
    } catch (DateTimeParseException e) {
      throw notATime(quoted);
    }
    if (seconds < Times.EARLIEST || seconds > Times.LATEST) {
      throw notATime(quoted);
    }
    return seconds;
  }

  /** By how many seconds the clock of a text that {@link #time} takes is ahead of UTC. */
  static int ahead(Token quoted) {
    return OffsetDateTime.parse(text(quoted), TIME).getOffset().getTotalSeconds();
  }

  /** Of a text that {@link #time} takes. */
  static boolean isDateAlone(Token quoted) {
    return text(quoted).indexOf(':') < 0;
  }

  private static RuntimeException notATime(Token quoted) {
    return QueryTokens.error(
        quoted,
        QueryTokens.shorten(quoted.getText())
            + " is not a date of the years 1 to 9999. Write year-month-day, such as \"2020-01-31\" or \"2020-01-31T09:30:00Z\".");
  }

  static Guard.Count count(@Nullable CountContext count) {
    if (count == null) {
      return new Guard.Count(true, 1);
    }
    if (count.NOT() != null) {
      return new Guard.Count(false, 0);
    }
    // No timeline has this many instants, so any larger count means the same.
    long limit =
        Math.min(
            whole(count.NUMBER().getSymbol(), "Write AT LEAST 2 or AT MOST 2."), Times.FOREVER);
    return new Guard.Count(count.LEAST() != null, limit);
  }

  static long seconds(DurationContext duration) {
    long amount =
        whole(duration.getStart(), "Write one from 0 up, in a smaller unit if need be: 36 HOURS.");
    long unitSeconds =
        switch (duration.unit.getType()) {
          case QueryParser.SECOND -> 1;
          case QueryParser.MINUTE -> 60;
          case QueryParser.HOUR -> 3_600;
          case QueryParser.DAY -> Times.SECONDS_PER_DAY;
          default -> 7 * Times.SECONDS_PER_DAY;
        };
    if (amount > Limits.DURATION_SECONDS / unitSeconds) {
      throw QueryTokens.error(
          duration.getStart(),
          "This duration is over 10,000 years, which is the limit. For no limit, write THEN alone, or EVER in a window.");
    }
    return amount * unitSeconds;
  }

  /** The distance that a THEN allows. */
  static Range gap(@Nullable RangeContext range) {
    if (range == null) {
      return ANY_TIME_LATER;
    }
    long first = seconds(range.duration(0));
    return range.FROM() == null
        ? withinOrBeyond(range.getStart(), first)
        : ordered(range.getStart(), first, seconds(range.duration(1)));
  }

  /** The offsets from its step that a window, other than bare BEFORE IT, covers. */
  static Range offsets(WindowContext window) {
    Token start = window.getStart();
    if (window.NO_EARLIER_THAN() != null) {
      return new Range(offset(window.duration(0), window.last), Times.FOREVER);
    }
    if (window.NO_LATER_THAN() != null) {
      return new Range(-Times.FOREVER, offset(window.duration(0), window.last));
    }
    if (window.first != null) {
      return ordered(
          start, offset(window.duration(0), window.first), offset(window.duration(1), window.last));
    }
    Range distance =
        switch (start.getType()) {
          case QueryParser.EVER -> ANY_TIME_LATER;
          case QueryParser.ON -> new Range(0, Times.FOREVER);
          case QueryParser.FROM ->
              ordered(start, seconds(window.duration(0)), seconds(window.duration(1)));
          default -> withinOrBeyond(start, seconds(window.duration(0)));
        };
    return window.last.BEFORE() == null ? distance : new Range(-distance.max(), -distance.min());
  }

  /** Whether the window leaves out its limit that is nearer to the step. */
  static boolean isStrict(WindowContext window) {
    int first = window.getStart().getType();
    return first == QueryParser.EVER || first == QueryParser.WITHIN || first == QueryParser.BEYOND;
  }

  static Anchor anchor(AnchorContext anchor) {
    return anchor.IT() != null ? Anchor.START : Anchor.END;
  }

  static long offset(DurationContext duration, SideContext side) {
    return side.BEFORE() == null ? seconds(duration) : -seconds(duration);
  }

  private static Range withinOrBeyond(Token keyword, long seconds) {
    return keyword.getType() == QueryParser.WITHIN
        ? new Range(1, seconds)
        : new Range(seconds + 1, Times.FOREVER);
  }

  static Range ordered(Token from, long min, long max) {
    if (min > max) {
      throw QueryTokens.error(
          from,
          "This range ends before it starts. Swap its two ends, as in FROM 2 DAYS TO 9 DAYS or FROM 7 DAYS BEFORE TO 3 DAYS AFTER IT.");
    }
    return new Range(min, max);
  }

  /** A number too large for a long is read as the largest one. */
  private static long whole(Token number, String advice) {
    String text = number.getText();
    if (!DIGITS.matcher(text).matches()) {
      throw QueryTokens.error(
          number, QueryTokens.shorten(text) + " is not a plain whole number. " + advice);
    }
    Long value = Longs.tryParse(text);
    return value == null ? Long.MAX_VALUE : value;
  }
}
