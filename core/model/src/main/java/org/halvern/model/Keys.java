package org.halvern.model;

/**
 * A patient's place in a batch, the <em>lane</em>, and a time, in one number. Keys sort by lane and
 * then by time, and lanes lie so far apart that no window reaches from one into the next. So one
 * sweep serves a whole batch, and never looks at where a patient ends.
 */
public final class Keys {
  /** Later than any time, open ends too. Minus this is earlier than any. */
  public static final long NEVER = 2 * Times.FOREVER;

  /** Follows the last key of a column, so that a sweep needs no test for its end. */
  public static final long SENTINEL = 1L << 62;

  private static final int LANE_SHIFT = 43;

  /** A lane has the keys from so far below its origin, up to so far above. */
  public static final long HALF_LANE = 1L << (LANE_SHIFT - 1);

  private Keys() {}

  public static long of(int lane, long time) {
    return ((long) lane << LANE_SHIFT) + time;
  }

  public static int lane(long key) {
    return (int) ((key + HALF_LANE) >>> LANE_SHIFT);
  }

  /** The key of time 0 in the same lane. */
  public static long origin(long key) {
    return (key + HALF_LANE) & -(1L << LANE_SHIFT);
  }

  public static long time(long key) {
    return key - origin(key);
  }
}
