package org.halvern.language;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.halvern.model.Times;
import org.halvern.model.query.Anchor;
import org.halvern.model.query.Exit;
import org.halvern.model.query.Range;

/** Distances in time in plain words, each with whether its ends and a tie count. */
final class TimeWords {
  private final String tick;
  private final boolean isOfStudy;

  TimeWords(boolean byDay, boolean asWritten) {
    tick = byDay ? "date" : "instant";
    isOfStudy = byDay && asWritten;
  }

  /** Whether times count as in ATLAS, so that its words are true of them. */
  boolean isOfStudy() {
    return isOfStudy;
  }

  /** The smallest step of time that the query can tell apart. */
  String tick() {
    return tick;
  }

  /** Words for signed offsets from {@code anchor}, which are negative before it. */
  String range(Range offsets, String anchor) {
    long min = offsets.min();
    long max = offsets.max();
    if (min > max) {
      return "in a range of no length next to " + anchor + " (nothing can lie in it)";
    }
    if (min == 0 && max == 0) {
      return "at the same " + tick + " as " + anchor;
    }
    if (min < 0 && max > 0 && (min == -Times.FOREVER || max == Times.FOREVER)) {
      return openSide(offsets, "after") + " " + anchor + " (exactly that counts)";
    }
    if (min < 0 && max > 0) {
      return "from %s before to %s after %s (both ends and the same %s count)"
          .formatted(duration(-min), duration(max), anchor, tick);
    }
    return max > 0 ? oneSide(min, max, "after " + anchor) : oneSide(-max, -min, "before " + anchor);
  }

  /** For offsets that reach past 0, and have no limit on that side. */
  private static String openSide(Range offsets, String later) {
    return offsets.max() == Times.FOREVER
        ? "no earlier than " + duration(-offsets.min()) + " before"
        : "no later than " + duration(offsets.max()) + " " + later;
  }

  /** Words for a range of times with one open end, or with none. */
  static String times(Range times) {
    List<String> ends = new ArrayList<>();
    if (times.min() > -Times.FOREVER) {
      ends.add("from " + time(times.min()));
    }
    if (times.max() < Times.FOREVER) {
      ends.add("up to " + time(times.max()));
    }
    return String.join(" ", ends);
  }

  /** The same of whole days. */
  static String dates(Range days) {
    return times(
        new Range(
            days.min(), days.max() < Times.FOREVER ? Times.startOfDay(days.max()) : days.max()));
  }

  static String time(long seconds) {
    return Instant.ofEpochSecond(seconds).toString().replace("T00:00:00Z", "");
  }

  static String offset(Exit.Offset exit) {
    String edge = exit.from() == Anchor.START ? "the entry" : "the entry's own end";
    return exit.seconds() == 0
        ? edge
        : duration(Math.abs(exit.seconds())) + (exit.seconds() < 0 ? " before " : " after ") + edge;
  }

  private String oneSide(long nearest, long farthest, String side) {
    String tie = "the same " + tick + (nearest == 0 ? " counts" : " does not count");
    if (farthest == Times.FOREVER) {
      if (nearest > 1 && nearest % 60 == 0) {
        return "at least %s %s (exactly that counts)".formatted(duration(nearest), side);
      }
      return nearest <= 1
          ? "at any time %s (%s)".formatted(side, tie)
          : "more than %s %s (exactly %s does not count)"
              .formatted(duration(nearest - 1), side, duration(nearest - 1));
    }
    return nearest <= 1
        ? "at most %s %s (exactly %s counts; %s)"
            .formatted(duration(farthest), side, duration(farthest), tie)
        : "from %s to %s %s (both ends count)"
            .formatted(duration(nearest), duration(farthest), side);
  }

  /** A label for the same offsets, which calls positive ones {@code later}. */
  String brief(Range offsets, String later) {
    long min = offsets.min();
    long max = offsets.max();
    if (min > max) {
      return "in no time";
    } else if (min == 0 && max == 0) {
      return "same " + tick;
    } else if (min < 0 && max > 0) {
      return min == -Times.FOREVER || max == Times.FOREVER
          ? openSide(offsets, later)
          : duration(-min) + " before to " + duration(max) + " after";
    }
    return max > 0 ? briefSide(min, max, later) : briefSide(-max, -min, "before");
  }

  private String briefSide(long nearest, long farthest, String side) {
    if (farthest != Times.FOREVER) {
      String from = nearest == 1 ? "up" : nearest == 0 ? "0" : duration(nearest);
      return from + " to " + duration(farthest) + " " + side;
    } else if (nearest > 1) {
      return (nearest % 60 == 0 ? "at least " + duration(nearest) : "over " + duration(nearest - 1))
          + " "
          + side;
    }
    return (nearest == 0 ? "same " + tick + " or " : "any time ") + side;
  }

  String span(long maxSeconds) {
    return "with at most %s from the first step to the last (exactly %s counts)"
        .formatted(duration(maxSeconds), duration(maxSeconds));
  }

  static String duration(long seconds) {
    if (seconds % Times.SECONDS_PER_DAY == 0) {
      return amount(seconds / Times.SECONDS_PER_DAY, "day");
    }
    if (seconds % 3_600 == 0) {
      return amount(seconds / 3_600, "hour");
    }
    return seconds % 60 == 0 ? amount(seconds / 60, "minute") : amount(seconds, "second");
  }

  private static String amount(long count, String unit) {
    return Limits.grouped(count) + " " + unit + (count == 1 ? "" : "s");
  }
}
