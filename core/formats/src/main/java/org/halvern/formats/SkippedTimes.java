package org.halvern.formats;

import java.time.Instant;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import java.util.HashMap;
import java.util.Map;
import org.halvern.model.Event;
import org.halvern.model.Offsets;

/**
 * Parts two rows of one file that have no ids and one content, where one has a time that the clocks
 * skipped, and so the other's instant.
 *
 * <p>The first keeps the id, as in earlier releases. The two differ only in their offsets, which no
 * site compares, so the same rows in another order are still repeats.
 */
final class SkippedTimes {
  private static final int MOVED_CHARS = 4;

  private final ZoneId zone;

  /** By the ids of the few rows that {@link #mayConcern} it. */
  private final Map<String, Integer> firstOffsets = new HashMap<>();

  SkippedTimes(ZoneId zone) {
    this.zone = zone;
  }

  /** Whether a skipped time would be read as this row's instant. Any thread may call it. */
  boolean mayConcern(Event row) {
    if (row.deleted() || row.details().dateAlone() || zone.getRules().isFixedOffset()) {
      return false;
    }
    ZoneOffsetTransition last =
        zone.getRules().previousTransition(Instant.ofEpochSecond(row.time() + 1));
    return last != null && row.time() - last.toEpochSecond() < last.getDuration().toSeconds();
  }

  /** For such rows in their file's order, if their ids are derived. */
  Event keptApart(Event row) {
    int offset = Offsets.seconds(row.time(), row.details().dayShift(), row.details().offset());
    int first = firstOffsets.computeIfAbsent(row.id(), _ -> offset);
    return first == offset ? row : row.withId(twinOf(row.id()));
  }

  /** Stored ids depend on it. */
  private static String twinOf(String id) {
    return id.charAt(0) + id.substring(1 + MOVED_CHARS) + id.substring(1, 1 + MOVED_CHARS);
  }
}
