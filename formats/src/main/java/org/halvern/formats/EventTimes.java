package org.halvern.formats;

import static java.time.format.DateTimeFormatter.ISO_LOCAL_DATE;
import static java.time.format.DateTimeFormatter.ISO_LOCAL_TIME;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.Locale;
import org.halvern.model.Times;
import org.jspecify.annotations.Nullable;

/** Event times as ISO 8601 text, and as seconds since 1970-01-01T00:00:00Z. */
public final class EventTimes {
  private static final int DATE_LENGTH = "2024-01-10".length();
  private static final int DATE_TIME_LENGTH = "2024-01-10T09:00:00".length();

  private static final DateTimeFormatter EXTENDED =
      withOptionalTime(ISO_LOCAL_DATE, ISO_LOCAL_TIME);
  private static final DateTimeFormatter BASIC =
      withOptionalTime(
          DateTimeFormatter.ofPattern("uuuuMMdd", Locale.ROOT),
          new DateTimeFormatterBuilder()
              .appendPattern("HHmm[ss]")
              .appendFraction(ChronoField.NANO_OF_SECOND, 0, 9, true)
              .toFormatter(Locale.ROOT));

  private EventTimes() {}

  /**
   * Parses trimmed text, rounding down to a second. A date alone is 00:00 UTC whatever the zone. A
   * local time that a clock change repeats is its first occurrence, and one that it skips is read
   * with the offset from before the change.
   *
   * @throws BadField if the text is no time
   */
  public static long parse(String text, ZoneId zone) {
    if (text.isEmpty()) {
      throw new BadField(Field.TIME, "is missing");
    }
    try {
      Long common = parseCommonShape(text, zone);
      return common != null ? common : parseAnyShape(text, zone);
    } catch (DateTimeException e) {
      throw new BadField(
          Field.TIME,
          text,
          "is not an ISO 8601 date or time; write it like 2024-01-10 or 2024-01-10T09:00:00Z");
    }
  }

  /** Like {@link #parse} for the shapes that are quick to read, and null for all other text. */
  public static @Nullable Long parseIfCommon(String text, ZoneId zone) {
    try {
      return parseCommonShape(text, zone);
    } catch (DateTimeException e) {
      return null;
    }
  }

  /** The form {@code 2024-01-10T09:00:00Z}. */
  public static String format(long time) {
    return Instant.ofEpochSecond(time).toString();
  }

  /** A formatter costs more than all the rest of a row, so the usual shapes bypass it. */
  private static @Nullable Long parseCommonShape(String text, ZoneId zone) {
    int length = text.length();
    boolean utc = length == DATE_TIME_LENGTH + 1 && text.charAt(DATE_TIME_LENGTH) == 'Z';
    if (!(length == DATE_LENGTH || length == DATE_TIME_LENGTH || utc)
        || text.charAt(4) != '-'
        || text.charAt(7) != '-') {
      return null;
    }
    LocalDate date = LocalDate.of(digits(text, 0, 4), digits(text, 5, 7), digits(text, 8, 10));
    if (length == DATE_LENGTH) {
      return date.toEpochDay() * Times.SECONDS_PER_DAY;
    }
    if ((text.charAt(10) != 'T' && text.charAt(10) != ' ')
        || text.charAt(13) != ':'
        || text.charAt(16) != ':') {
      return null;
    }
    LocalTime time = LocalTime.of(digits(text, 11, 13), digits(text, 14, 16), digits(text, 17, 19));
    return seconds(date, time, utc ? ZoneOffset.UTC : zone);
  }

  private static long parseAnyShape(String text, ZoneId zone) {
    boolean extended = text.length() > 4 && text.charAt(4) == '-';
    String iso = text;
    if (extended && text.length() > DATE_LENGTH && text.charAt(DATE_LENGTH) == ' ') {
      iso = text.substring(0, DATE_LENGTH) + 'T' + text.substring(DATE_LENGTH + 1);
    }
    TemporalAccessor parsed = (extended ? EXTENDED : BASIC).parse(iso);
    LocalDate date = LocalDate.from(parsed);
    LocalTime time = parsed.query(TemporalQueries.localTime());
    if (time == null) {
      return date.toEpochDay() * Times.SECONDS_PER_DAY;
    }
    ZoneOffset offset = parsed.query(TemporalQueries.offset());
    return seconds(date, time, offset == null ? zone : offset);
  }

  private static long seconds(LocalDate date, LocalTime time, ZoneId zone) {
    return zone instanceof ZoneOffset offset
        ? date.toEpochSecond(time, offset)
        : LocalDateTime.of(date, time).atZone(zone).toEpochSecond();
  }

  private static int digits(String text, int from, int to) {
    int number = 0;
    for (int i = from; i < to; i++) {
      int digit = text.charAt(i) - '0';
      if (digit < 0 || digit > 9) {
        throw new DateTimeException("not a digit");
      }
      number = number * 10 + digit;
    }
    return number;
  }

  private static DateTimeFormatter withOptionalTime(
      DateTimeFormatter date, DateTimeFormatter time) {
    return new DateTimeFormatterBuilder()
        .parseCaseInsensitive()
        .append(date)
        .optionalStart()
        .appendLiteral('T')
        .append(time)
        .optionalStart()
        .parseLenient() // Takes +01, +0100 and +01:00.
        .appendOffset("+HH", "Z")
        .toFormatter(Locale.ROOT)
        .withResolverStyle(ResolverStyle.STRICT);
  }
}
