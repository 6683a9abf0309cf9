package org.halvern.formats.omop;

import static org.halvern.model.Times.SECONDS_PER_DAY;

import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.halvern.formats.BadField;
import org.halvern.formats.EventTimes;
import org.halvern.formats.Notation;
import org.halvern.formats.table.Mended;
import org.halvern.formats.table.Row;
import org.halvern.formats.table.When;
import org.halvern.model.Times;
import org.jspecify.annotations.Nullable;

/** A date column and the datetime beside it. The date column gives the local date. */
public record OmopTimes(String date, String datetime) {
  private static final Pattern CLOCK =
      Pattern.compile("(?i)(?<!\\d)\\d{1,2}:\\d\\d(:\\d\\d)?([.,]\\d+)?(\\h*[ap]m)?");
  private static final Pattern MIDNIGHT =
      Pattern.compile("(?i)0?0(:00)+([.,]0+)?(\\h*am)?|12(:00)+([.,]0+)?\\h*am");
  private static final int QUARTER_HOUR = 900;

  OmopTimes(String prefix) {
    this(prefix + "_date", prefix + "_datetime");
  }

  List<String> columns() {
    return List.of(date, datetime);
  }

  /** CDM 6.0 has only the datetime in some tables. */
  void require(Row row) {
    if (row.position(date) < 0 && row.position(datetime) < 0) {
      throw row.bad(0, "the header has no " + date);
    }
  }

  @Nullable When of(Row row) {
    When day = dateCell(row, date);
    When time = row.position(date) < 0 ? cell(row, datetime) : cell(row, datetime, day);
    if (day == null || time == null) {
      return day == null ? time : day;
    }
    return on(day, time);
  }

  /** Also reads {@code measurement_time}, in which some sites put a date or nothing of use. */
  static @Nullable When withClock(@Nullable When when, Row row, String clockColumn) {
    if (when == null || when.precision() != When.Precision.DAY) {
      return when;
    }
    String text = row.literal(clockColumn);
    if (text.isEmpty()) {
      return when;
    }
    Matcher clock = CLOCK.matcher(text);
    if (!clock.find()) {
      return when;
    }
    try {
      String joined = EventTimes.formatDate(when.date()) + " " + text.substring(clock.start());
      return on(
          when, dateIfMidnight(When.parse(joined, row.notation()), joined, when, row.notation()));
    } catch (BadField e) {
      throw row.bad(clockColumn, clockColumn + " is no time of day; write it like 09:15:00");
    }
  }

  /** The time, unless it is over a day from the date, or says no more than it. */
  static When on(When day, When time) {
    if (day.isPartial()) {
      return day.date() <= time.date() && time.date() <= day.last().date() ? time : day;
    }
    boolean isNear =
        Math.abs(time.date() - day.date()) <= SECONDS_PER_DAY
            && Math.abs(Times.startOfDay(time.time()) - day.date()) <= SECONDS_PER_DAY;
    return isNear && time.isTimed()
        ? new When(time.time(), day.date(), time.precision(), time.ahead(), time.clock())
        : day;
  }

  /** A time that has no date column beside it, or a date alone if it is midnight as written. */
  public static @Nullable When cell(Row row, String column) {
    When when = row.when(column);
    if (when == null || !mayBeMidnight(when)) {
      return when;
    }
    String text = row.literal(column);
    When written = midnightAsWritten(when, text, row.notation());
    return Mended.in03By(
        written == null ? when : written, () -> anyMidnight(when, text, row.notation()));
  }

  /**
   * @param day what the row's date column says, if anything
   */
  static @Nullable When cell(Row row, String column, @Nullable When day) {
    When when = row.when(column);
    return when == null || !mayBeMidnight(when)
        ? when
        : dateIfMidnight(when, row.literal(column), day, row.notation());
  }

  /** A column that is meant to hold dates, though it may have the type of a time. */
  static @Nullable When dateCell(Row row, String column) {
    return cell(row, column, null);
  }

  private static boolean mayBeMidnight(When when) {
    return when.isTimed() && when.time() % QUARTER_HOUR == 0;
  }

  /** Midnight is how the CDM writes an unknown time of day, but only the midnight of that date. */
  private static When dateIfMidnight(
      When when, String text, @Nullable When day, Notation notation) {
    When any = anyMidnight(when, text, notation);
    if (day == null || day.isPartial()) {
      return any;
    }
    When alone = When.day(day.date());
    // A clock with no offset is meant as written, though 09:00 in Tokyo is midnight in UTC.
    boolean isOnDayInUtc =
        when.time() == day.date() && When.parse(text, notation.inUtc()).time() == day.date();
    boolean isOnDay = alone.equals(any) || isOnDayInUtc || inZone(when, notation) == day.date();
    return Mended.in03(isOnDay ? alone : when, any);
  }

  /** A date alone if it is midnight as written or in the load's zone. */
  private static When anyMidnight(When when, String text, Notation notation) {
    When written = midnightAsWritten(when, text, notation);
    if (written != null) {
      return written;
    }
    // With no zone given, 19:00-05:00 is an evening, not midnight in Greenwich.
    long inZone = inZone(when, notation);
    return !notation.zone().equals(ZoneOffset.UTC) && inZone == Times.startOfDay(inZone)
        ? When.day(inZone)
        : when;
  }

  private static @Nullable When midnightAsWritten(When when, String text, Notation notation) {
    if (text.length() == "2024-01-10 00:00:00".length() && text.endsWith(" 00:00:00")) {
      return When.day(when.date());
    }
    Matcher clock = CLOCK.matcher(text);
    return clock.find() && MIDNIGHT.matcher(clock.group()).matches()
        ? When.day(When.parse(text, notation.inUtc()).date())
        : null;
  }

  private static long inZone(When when, Notation notation) {
    Instant instant = Instant.ofEpochSecond(when.time());
    return when.time() + notation.zone().getRules().getOffset(instant).getTotalSeconds();
  }

  /** The time that release 0.1 read, given what {@link #of} reads, if that is wanted. */
  @Nullable Long former(Row row, @Nullable When read) {
    return Mended.wantsFirstRelease() ? EarlierOmop.get().time(row, date, datetime, read) : null;
  }
}
