package org.halvern.model;

/**
 * Where a span ends.
 *
 * @param time never before the span's start; {@link Times#FOREVER} if it is open
 * @param dayShift its local date minus the UTC date of {@code time}: -1, 0 or 1
 * @param dateAlone whether the source gave no time of day, so that the span holds the whole date
 * @param offset see {@link Offsets}
 */
public record End(long time, int dayShift, boolean dateAlone, int offset) {
  public static final End OPEN = new End(Times.FOREVER, 0, false);

  /** An end with no offset. */
  public End(long time, int dayShift, boolean dateAlone) {
    this(time, dayShift, dateAlone, 0);
  }

  /** The end at an event's time. */
  public static End at(Event event) {
    Details dating = event.details();
    return new End(event.time(), dating.dayShift(), dating.dateAlone(), dating.offset());
  }

  public boolean isOpen() {
    return time == Times.FOREVER;
  }

  /** The local date, as its 00:00 UTC. */
  public long localDate() {
    return isOpen() ? time : Times.localDate(time, dayShift);
  }

  /** The last instant that the span holds. */
  public long lastSecond() {
    return dateAlone ? Math.max(time, localDate() + Times.SECONDS_PER_DAY - 1) : time;
  }
}
