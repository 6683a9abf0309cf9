package org.halvern.model;

/**
 * The offsets from UTC of times of day, in minutes. 0 stands for none: earlier releases stored only
 * the local date, and a data set may date a time otherwise than its clock does. Such a time has the
 * fewest whole hours that reach its local date.
 */
public final class Offsets {
  /** As in {@link java.time.ZoneOffset}. */
  public static final int MOST_MINUTES = 18 * 60;

  private Offsets() {}

  /** What is stored of a time whose clock was so many seconds ahead of UTC. */
  public static int stored(long time, int dayShift, long seconds) {
    long minutes = Math.ceilDiv(seconds, 60);
    return isSound(time, dayShift, minutes) && minutes != assumed(time, dayShift)
        ? (int) minutes
        : 0;
  }

  /** How far the clock was ahead of UTC, by what is stored. */
  public static int seconds(long time, int dayShift, int stored) {
    return 60 * (stored != 0 ? stored : assumed(time, dayShift));
  }

  /** Whether there is such an offset, and it puts the time on its local date. */
  public static boolean isSound(long time, int dayShift, long minutes) {
    return minutes >= -MOST_MINUTES
        && minutes <= MOST_MINUTES
        && Times.startOfDay(time + 60 * minutes) == Times.localDate(time, dayShift);
  }

  private static int assumed(long time, int dayShift) {
    int hour = (int) (time - Times.startOfDay(time)) / 3600;
    return 60 * (dayShift == 0 ? 0 : dayShift < 0 ? -1 - hour : 24 - hour);
  }
}
