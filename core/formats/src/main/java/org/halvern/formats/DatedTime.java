package org.halvern.formats;

import org.halvern.model.Offsets;
import org.halvern.model.Times;

/**
 * An instant with the date that it had where it happened.
 *
 * @param dayShift the local date minus the UTC date of {@code time}
 * @param dateAlone whether the source gave no time of day
 * @param offset see {@link Offsets}
 */
public record DatedTime(long time, int dayShift, boolean dateAlone, int offset) {
  /** A time with no offset. */
  public DatedTime(long time, int dayShift, boolean dateAlone) {
    this(time, dayShift, dateAlone, 0);
  }

  /**
   * A time of day.
   *
   * @param localDate as its 00:00 UTC
   * @param ahead the seconds by which its clock was ahead of UTC
   */
  public static DatedTime timed(long localDate, long time, long ahead) {
    int dayShift = on(localDate, time, false).dayShift;
    return new DatedTime(time, dayShift, false, Offsets.stored(time, dayShift, ahead));
  }

  /**
   * @param localDate as its 00:00 UTC
   */
  public static DatedTime on(long localDate, long time, boolean dateAlone) {
    long days = (localDate - Times.startOfDay(time)) / Times.SECONDS_PER_DAY;
    return new DatedTime(time, (int) days, dateAlone);
  }

  /** The seconds by which its clock was ahead of UTC. */
  public int ahead() {
    return Offsets.seconds(time, dayShift, offset);
  }

  /** The local date, as its 00:00 UTC. */
  public long localDate() {
    return Times.localDate(time, dayShift);
  }
}
