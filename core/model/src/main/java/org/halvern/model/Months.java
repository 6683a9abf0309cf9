package org.halvern.model;

import java.time.LocalDate;
import java.time.YearMonth;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** Calendar months, counted from January of the year 0. So no event lies in month 0. */
public final class Months {
  /** A month is steady if it has one in so many of the usual events. */
  public static final int STEADY_SHARE = 10;

  /** From 1970 on. Looking up a day's month is several times faster than working it out. */
  private static final int[] OF_DAYS = IntStream.range(0, 30_000).map(Months::ofDay).toArray();

  private Months() {}

  public static int of(long time) {
    long day = Math.floorDiv(time, Times.SECONDS_PER_DAY);
    return day >= 0 && day < OF_DAYS.length ? OF_DAYS[(int) day] : ofDay(day);
  }

  private static int ofDay(long day) {
    LocalDate date = LocalDate.ofEpochDay(day);
    return date.getYear() * 12 + date.getMonthValue() - 1;
  }

  public static YearMonth named(int month) {
    return YearMonth.of(month / 12, month % 12 + 1);
  }

  /**
   * The steady ones of some months that have events.
   *
   * @param fullest what is usual is the median of so many of the fullest, at least one
   */
  public static int[] steady(int[] months, IntToLongFunction events, int fullest) {
    long[] sizes = Arrays.stream(months).mapToLong(events).sorted().toArray();
    int least = sizes.length - fullest;
    double median = (sizes[least + fullest / 2] + sizes[least + (fullest - 1) / 2]) / 2.0;
    return Arrays.stream(months)
        .filter(month -> events.applyAsLong(month) * STEADY_SHARE >= median)
        .toArray();
  }
}
