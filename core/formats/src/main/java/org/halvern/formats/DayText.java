package org.halvern.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import org.halvern.model.Times;

/** A UTC date as text, kept for times that mostly fall on the day of the one before. Immutable. */
public final class DayText {
  public static final DayText EPOCH = new DayText(0);

  final long start;
  final byte[] date;

  private DayText(long time) {
    start = Times.startOfDay(time);
    date = EventTimes.formatDate(time).getBytes(ISO_8859_1);
  }

  /** That of this time's day. */
  public DayText at(long time) {
    return time >= start && time < start + Times.SECONDS_PER_DAY ? this : new DayText(time);
  }

  /** As {@link EventTimes#format(long)}, of a time of this day. */
  public String format(long time) {
    byte[] text = Arrays.copyOf(date, date.length + EventTimes.CLOCK_LENGTH);
    EventTimes.putClock((int) (time - start), text, date.length);
    return new String(text, ISO_8859_1);
  }
}
