package org.halvern.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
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
  private static final String FORM = "0000-00-00T00:00:00Z";
  private static final int DATE_LENGTH = "2024-01-10".length();
  private static final int DATE_TIME_LENGTH = "2024-01-10T09:00:00".length();

  static final int CLOCK_LENGTH = "T09:00:00Z".length();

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
    return parseDated(text, zone).time();
  }

  /**
   * Also gives the local date and offset: as written, or in the zone if the time ends in {@code Z}.
   */
  public static DatedTime parseDated(String text, ZoneId zone) {
    if (text.isEmpty()) {
      throw new BadField(Field.TIME, "is missing");
    }
    try {
      DatedTime common = parseCommonShape(text, zone);
      return common != null ? common : parseAnyShape(text, zone);
    } catch (DateTimeException e) {
      throw new BadField(
          Field.TIME,
          text,
          "is not an ISO 8601 date or time; write it like 2024-01-10 or 2024-01-10T09:00:00Z");
    }
  }

  /**
   * Like {@link #parseDated} for the shapes that are quick to read, and null for all other text.
   */
  public static @Nullable DatedTime parseDatedIfCommon(String text, ZoneId zone) {
    try {
      return parseCommonShape(text, zone);
    } catch (DateTimeException e) {
      return null;
    }
  }

  /** The form {@code 2024-01-10T09:00:00Z}. */
  public static String format(long time) {
    if (time < Times.EARLIEST || time > Times.LATEST) {
      return Instant.ofEpochSecond(time).toString();
    }
    // The line above gives the same text, but took most of the time of sending a large cohort.
    LocalDate date = LocalDate.ofEpochDay(Math.floorDiv(time, Times.SECONDS_PER_DAY));
    int second = (int) Math.floorMod(time, Times.SECONDS_PER_DAY);
    byte[] text = FORM.getBytes(ISO_8859_1);
    putTwoDigits(text, 0, date.getYear() / 100);
    putTwoDigits(text, 2, date.getYear() % 100);
    putTwoDigits(text, 5, date.getMonthValue());
    putTwoDigits(text, 8, date.getDayOfMonth());
    putClock(second, text, DATE_LENGTH);
    return new String(text, ISO_8859_1);
  }

  /** Text that keeps the instant and its offset, and so its local date. */
  public static String format(DatedTime dated) {
    long time = dated.time();
    int ahead = dated.ahead();
    if (ahead == 0) {
      return dated.dateAlone() && time == dated.localDate() ? formatDate(time) : format(time);
    }
    if (Math.abs(ahead) > ZoneOffset.MAX.getTotalSeconds() || dated.localDate() > Times.LATEST) {
      return format(time);
    }
    return format(time + ahead).replace("Z", ZoneOffset.ofTotalSeconds(ahead).getId());
  }

  /** The form {@code 2024-01-10}, in UTC. */
  public static String formatDate(long time) {
    String text = format(time);
    return text.substring(0, text.indexOf('T'));
  }

  /** Writes what follows the date, for this second of the day. */
  static void putClock(int second, byte[] text, int at) {
    text[at] = 'T';
    putTwoDigits(text, at + 1, second / 3600);
    text[at + 3] = ':';
    putTwoDigits(text, at + 4, second / 60 % 60);
    text[at + 6] = ':';
    putTwoDigits(text, at + 7, second % 60);
    text[at + 9] = 'Z';
  }

  private static void putTwoDigits(byte[] text, int at, int number) {
    text[at] = (byte) ('0' + number / 10);
    text[at + 1] = (byte) ('0' + number % 10);
  }

  /** A formatter costs more than all the rest of a row, so the usual shapes bypass it. */
  private static @Nullable DatedTime parseCommonShape(String text, ZoneId zone) {
    int length = text.length();
    if ((length != DATE_LENGTH && length < DATE_TIME_LENGTH)
        || text.charAt(4) != '-'
        || text.charAt(7) != '-') {
      return null;
    }
    LocalDate date = LocalDate.of(digits(text, 0, 4), digits(text, 5, 7), digits(text, 8, 10));
    if (length == DATE_LENGTH) {
      return new DatedTime(midnight(date), 0, true);
    }
    if ((text.charAt(10) != 'T' && text.charAt(10) != ' ')
        || text.charAt(13) != ':'
        || text.charAt(16) != ':') {
      return null;
    }
    ZoneId named = commonZone(text, endOfSeconds(text), zone);
    if (named == null) {
      return null;
    }
    LocalTime time = LocalTime.of(digits(text, 11, 13), digits(text, 14, 16), digits(text, 17, 19));
    return dated(text, date, time, named, zone);
  }

  /** Passes over a fraction of up to nine digits. */
  private static int endOfSeconds(String text) {
    int end = DATE_TIME_LENGTH;
    if (text.startsWith(".", end)) {
      int limit = Math.min(text.length(), ++end + 9);
      while (end < limit && text.charAt(end) >= '0' && text.charAt(end) <= '9') {
        end++;
      }
    }
    return end == DATE_TIME_LENGTH + 1 ? DATE_TIME_LENGTH : end;
  }

  /** Null unless the text from there on is empty, {@code Z}, or like {@code -05:00}. */
  private static @Nullable ZoneId commonZone(String text, int from, ZoneId unstated) {
    int length = text.length() - from;
    if (length == 0) {
      return unstated;
    }
    char first = text.charAt(from);
    if (length == 1 && first == 'Z') {
      return ZoneOffset.UTC;
    } else if (length != "-05:00".length()
        || (first != '+' && first != '-')
        || text.charAt(from + 3) != ':') {
      return null;
    }
    int sign = first == '-' ? -1 : 1;
    return ZoneOffset.ofHoursMinutes(
        sign * digits(text, from + 1, from + 3), sign * digits(text, from + 4, from + 6));
  }

  private static DatedTime parseAnyShape(String text, ZoneId zone) {
    boolean extended = text.length() > 4 && text.charAt(4) == '-';
    String iso = text;
    if (extended && text.length() > DATE_LENGTH && text.charAt(DATE_LENGTH) == ' ') {
      iso = text.substring(0, DATE_LENGTH) + 'T' + text.substring(DATE_LENGTH + 1);
    }
    TemporalAccessor parsed = (extended ? EXTENDED : BASIC).parse(iso);
    LocalDate date = LocalDate.from(parsed);
    LocalTime time = parsed.query(TemporalQueries.localTime());
    if (time == null) {
      return new DatedTime(midnight(date), 0, true);
    }
    ZoneOffset offset = parsed.query(TemporalQueries.offset());
    return dated(text, date, time, offset == null ? zone : offset, zone);
  }

  private static DatedTime dated(
      String text, LocalDate date, LocalTime clock, ZoneId named, ZoneId zone) {
    long time = seconds(date, clock, named);
    char last = text.charAt(text.length() - 1);
    boolean inZone = (last == 'Z' || last == 'z') && !zone.equals(ZoneOffset.UTC);
    long local =
        inZone
            ? time + zone.getRules().getOffset(Instant.ofEpochSecond(time)).getTotalSeconds()
            : date.toEpochSecond(clock, ZoneOffset.UTC);
    return DatedTime.timed(Times.startOfDay(local), time, local - time);
  }

  private static long midnight(LocalDate date) {
    return date.toEpochDay() * Times.SECONDS_PER_DAY;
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
