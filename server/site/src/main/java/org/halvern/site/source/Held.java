package org.halvern.site.source;

import com.carrotsearch.hppc.Accountable;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;
import org.halvern.model.Event;

/** About how much heap a load's findings take. */
final class Held {
  /** In a set or a map, with a text or two of the usual length, or a few numbers. */
  private static final int BYTES_PER_ENTRY = 160;

  private Held() {}

  /** Stands for an id or a digest in a table of numbers. */
  static long keyOf(String text) {
    return Hashing.komihash5_0().hashCharsToLong(text);
  }

  static long inEntries(int... counts) {
    return BYTES_PER_ENTRY * Arrays.stream(counts).asLongStream().sum();
  }

  /** Half of the most, since a load's events share their codes and tags, and are mostly ASCII. */
  static long inEvent(Event event) {
    return event.heapBytes() / 2;
  }

  static long inTables(Accountable... tables) {
    return Arrays.stream(tables).mapToLong(Accountable::ramBytesAllocated).sum();
  }
}
