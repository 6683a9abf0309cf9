package org.halvern.formats.table;

import static org.halvern.model.Times.SECONDS_PER_DAY;

import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.halvern.formats.DatedTime;
import org.halvern.formats.Notation;
import org.halvern.model.Times;
import org.jspecify.annotations.Nullable;

/**
 * When a row says that something happened, as exactly as it says so.
 *
 * @param time the instant; without a time of day, {@code date}
 * @param date the local date, as its 00:00 UTC; of a month or year, its first
 * @param ahead the seconds by which its clock was ahead of UTC. Two that differ only in that are
 *     equal, since which rows are one, and so their ids, must not depend on it
 * @param clock what was written, where the other parts do not show that
 */
public record When(long time, long date, Precision precision, int ahead, Clock clock) {
  /** What the load's zone has hidden of a time of day. */
  public enum Clock {
    PLAIN,
    /** It was written as 00:00:00Z, and may be a padded date. */
    MIDNIGHT_IN_UTC,
    /** The zone's clocks skipped it, so it has the instant of a later time. */
    SKIPPED
  }

  /** How much of the time was given. */
  public enum Precision {
    TIME,
    DAY,
    MONTH,
    YEAR
  }

  /** The first date that is no real one. */
  public static final When NEVER = of(LocalDate.of(3000, 1, 1), Precision.DAY);

  private static final Pattern PARTIAL = Pattern.compile("(\\d{4})(?:-(\\d\\d)(?:-00)?)?");
  private static final int MONTH_CHARS = "2024-01".length();

  public When(long time, long date, Precision precision, int ahead) {
    this(time, date, precision, ahead, Clock.PLAIN);
  }

  /** One with no offset. */
  public When(long time, long date, Precision precision) {
    this(time, date, precision, 0);
  }

  /** The date alone on which the UTC instant falls. */
  public static When day(long time) {
    long date = Times.startOfDay(time);
    return new When(date, date, Precision.DAY);
  }

  public static When of(LocalDate first, Precision precision) {
    long date = first.toEpochDay() * SECONDS_PER_DAY;
    return new When(date, date, precision);
  }

  /**
   * Parses a year, a month, a date or a time.
   *
   * @throws org.halvern.formats.BadField if it is none of them
   */
  public static When parse(String text, Notation notation) {
    if (mayBePartial(text)) {
      Matcher parts = PARTIAL.matcher(text);
      if (parts.matches()) {
        boolean hasMonth = parts.group(2) != null && !parts.group(2).equals("00");
        long first =
            WrittenTimes.parse(
                parts.group(1) + "-" + (hasMonth ? parts.group(2) : "01") + "-01", notation);
        return new When(first, first, hasMonth ? Precision.MONTH : Precision.YEAR);
      }
    }
    DatedTime dated = WrittenTimes.parseDated(text, notation);
    return new When(
        dated.time(),
        dated.localDate(),
        dated.dateAlone() ? Precision.DAY : Precision.TIME,
        dated.ahead(),
        clockOf(dated, text, notation));
  }

  private static Clock clockOf(DatedTime dated, String text, Notation notation) {
    if (dated.dateAlone() || notation.zone().equals(ZoneOffset.UTC)) {
      return Clock.PLAIN;
    }
    var local = LocalDateTime.ofEpochSecond(dated.time() + dated.ahead(), 0, ZoneOffset.UTC);
    if (notation.zone().getRules().getValidOffsets(local).isEmpty()) {
      return Clock.SKIPPED;
    }
    boolean isWrittenSo =
        dated.time() % SECONDS_PER_DAY == 0
            && WrittenTimes.parseDated(text, notation.inUtc())
                .equals(new DatedTime(dated.time(), 0, false));
    return isWrittenSo ? Clock.MIDNIGHT_IN_UTC : Clock.PLAIN;
  }

  /** Null for none, and for a month or year. */
  public static @Nullable Long fullTime(@Nullable When when) {
    return when == null || when.isPartial() ? null : when.time;
  }

  /** MySQL writes zeros for the parts that it does not know. */
  private static boolean mayBePartial(String text) {
    return text.length() <= MONTH_CHARS || text.startsWith("-00", MONTH_CHARS);
  }

  /** Whether it is from the year 3000 on, which is how many systems write "never". */
  public boolean isNever() {
    return date >= NEVER.date;
  }

  public boolean isTimed() {
    return precision == Precision.TIME;
  }

  public boolean isPartial() {
    return precision == Precision.MONTH || precision == Precision.YEAR;
  }

  public LocalDate localDate() {
    return LocalDate.ofEpochDay(Math.floorDiv(date, SECONDS_PER_DAY));
  }

  /** The last date of a month or year; otherwise this itself. */
  public When last() {
    return switch (precision) {
      case TIME, DAY -> this;
      case MONTH -> of(localDate().plusMonths(1).minusDays(1), precision);
      case YEAR -> of(localDate().plusYears(1).minusDays(1), precision);
    };
  }

  /** Whether this is surely earlier: by the clock if both have one, and otherwise by the date. */
  public boolean isBefore(When other) {
    return (isTimed() && other.isTimed()) ? time < other.time : date < other.date;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof When that
        && time == that.time
        && date == that.date
        && precision == that.precision;
  }

  @Override
  public int hashCode() {
    return Objects.hash(time, date, precision);
  }

  /** Keyless rows are dealt and ordered by this text, so it must never change. */
  @Override
  public String toString() {
    return "When[time="
        + time
        + ", date="
        + date
        + ", precision="
        + precision
        + ", ahead="
        + ahead
        + "]";
  }
}
