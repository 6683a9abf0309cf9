package org.halvern.node.summaries;

import java.time.LocalDate;
import java.time.YearMonth;
import org.halvern.model.Times;

/** The terms in which sites write a {@link SiteTrends}, and gateways read it. */
public final class Trends {
  /** The range of a {@link org.halvern.model.query.Threshold} that hides few. */
  public static final int LEAST_CROWD = 11;

  public static final int LARGEST_CROWD = 21;

  /** A month is steady if it has one in so many of the usual events. */
  public static final int STEADY_SHARE = 10;

  /** The months, up to the last steady one, whose rate says what was due after it. */
  public static final int RECENT_MONTHS = 6;

  /** The low bits of a sampled birth, which stand for its date. */
  public static final int BIRTH_BITS = 4;

  /** The bits above those, which stand for the patient. */
  public static final int PATIENT_BITS = 44;

  private Trends() {}

  /** Months are counted from January of the year 0, so no event lies in month 0. */
  public static int monthOf(long time) {
    LocalDate date = LocalDate.ofEpochDay(Math.floorDiv(time, Times.SECONDS_PER_DAY));
    return date.getYear() * 12 + date.getMonthValue() - 1;
  }

  public static YearMonth named(int month) {
    return YearMonth.of(month / 12, month % 12 + 1);
  }
}
