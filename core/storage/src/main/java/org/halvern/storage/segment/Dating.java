package org.halvern.storage.segment;

import org.halvern.model.Details;
import org.halvern.model.End;
import org.halvern.model.Times;
import org.jspecify.annotations.Nullable;

/**
 * How a row's times are dated, in a number that is 0 for a plain row. It leaves one number to store
 * for an end that is not open.
 *
 * <pre>
 * from the lowest bit: dayShift:i2 endDayShift:i2 endKind:u3 isMovedDate:u1 offset:i12 endOffset:i12
 * </pre>
 */
final class Dating {
  private static final int KIND_BITS = 8;
  private static final int OFFSET_BITS = 12;
  private static final int OFFSET_MASK = (1 << OFFSET_BITS) - 1;

  private static final int NO_END = 0;
  private static final int OPEN = 1;
  private static final int TIMED = 2;
  private static final int MOVED_DATE = 3;

  /** A date alone at 00:00 UTC, whose distance counts days from the start's UTC date. */
  private static final int DATE = 4;

  private static final int IS_MOVED_DATE = 1 << 7;

  private Dating() {}

  static int of(long time, Details details) {
    End end = details.end();
    boolean moved = details.dateAlone() && time != Times.localDate(time, details.dayShift());
    int dating =
        (details.dayShift() & 3)
            | (moved ? IS_MOVED_DATE : 0)
            | (details.offset() & OFFSET_MASK) << KIND_BITS;
    return end == null
        ? dating
        : dating
            | (end.dayShift() & 3) << 2
            | kindOf(end) << 4
            | end.offset() << (KIND_BITS + OFFSET_BITS);
  }

  /**
   * With the number of a {@link DetailNumbers kind}. The offsets come last, as segments before
   * version 3 have none.
   */
  static long form(int kind, int dating) {
    return (long) (dating >>> KIND_BITS) << Integer.SIZE
        | (long) kind << KIND_BITS
        | withoutOffsets(dating);
  }

  static int ofForm(long form) {
    return (int) (form >>> Integer.SIZE) << KIND_BITS | withoutOffsets((int) form);
  }

  static int kindOfForm(long form) {
    return (int) form >>> KIND_BITS;
  }

  static int withoutOffsets(int dating) {
    return dating & ((1 << KIND_BITS) - 1);
  }

  static int offset(int dating) {
    return dating << OFFSET_BITS >> (KIND_BITS + OFFSET_BITS);
  }

  static int dayShift(int dating) {
    return dating << 30 >> 30;
  }

  static boolean hasEndDistance(int dating) {
    return endKind(dating) > OPEN;
  }

  static long endDistance(long time, @Nullable End end) {
    if (end == null || end.isOpen()) {
      return 0;
    }
    return kindOf(end) == DATE
        ? (end.time() - Times.startOfDay(time)) / Times.SECONDS_PER_DAY
        : end.time() - time;
  }

  static @Nullable End end(int dating, long time, long distance) {
    int dayShift = dayShift(dating >>> 2);
    return switch (endKind(dating)) {
      case NO_END -> null;
      case OPEN -> End.OPEN;
      case DATE ->
          new End(Times.startOfDay(time) + distance * Times.SECONDS_PER_DAY, dayShift, true);
      default ->
          new End(
              time + distance,
              dayShift,
              endKind(dating) == MOVED_DATE,
              dating >> (KIND_BITS + OFFSET_BITS));
    };
  }

  /** A time that a row with this dating could have. */
  static long someTime(int dating) {
    return (dating & IS_MOVED_DATE) == 0 ? 0 : 1;
  }

  private static int endKind(int dating) {
    return (dating >>> 4) & 7;
  }

  private static int kindOf(End end) {
    if (end.isOpen() || !end.dateAlone()) {
      return end.isOpen() ? OPEN : TIMED;
    }
    return end.time() == Times.startOfDay(end.time()) ? DATE : MOVED_DATE;
  }
}
