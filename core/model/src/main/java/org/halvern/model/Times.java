package org.halvern.model;

import java.time.LocalDate;

/** The limits of event time, in seconds since 1970-01-01T00:00:00Z. */
public final class Times {
  public static final long SECONDS_PER_DAY = 86_400;

  /** 0001-01-01T00:00:00Z. */
  public static final long EARLIEST = -62_135_596_800L;

  /** 9999-12-31T23:59:59Z. */
  public static final long LATEST = 253_402_300_799L;

  /** Longer than any duration or distance, yet small enough that sums of it cannot overflow. */
  public static final long FOREVER = 1L << 40;

  private Times() {}

  public static long startOfDay(long time) {
    return time - Math.floorMod(time, SECONDS_PER_DAY);
  }

  public static long startOf(LocalDate date) {
    return date.toEpochDay() * SECONDS_PER_DAY;
  }

  /** The first instant after today. Tomorrow is today in some zone, and so is not the future. */
  public static long startOfFuture(long now) {
    return startOfDay(now) + 2 * SECONDS_PER_DAY;
  }

  /** The date, as its 00:00 UTC, that lies {@code dayShift} days from the time's UTC date. */
  public static long localDate(long time, int dayShift) {
    return startOfDay(time) + dayShift * SECONDS_PER_DAY;
  }
}
