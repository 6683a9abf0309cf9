package org.halvern.storage.ids;

import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import org.halvern.storage.codec.KeyIndex;
import org.halvern.storage.segment.Segment;

/**
 * Pairs of a new and a stored row with the same key. They are found in the random order of keys,
 * and checked in the order of rows, because loading a file again pairs up every one of its rows.
 */
final class KeyMatches {
  private static final int MAX_PENDING = 1 << 20;

  private final Segment added;
  private final IdJoin.Match match;
  private final Segment stored;
  private final LongArrayList pending = new LongArrayList();

  KeyMatches(Segment added, Segment stored, IdJoin.Match match) {
    this.stored = stored;
    this.added = added;
    this.match = match;
  }

  void add(int newRow, int storedRow) {
    pending.add(KeyIndex.entry(newRow, storedRow));
    if (pending.size() == MAX_PENDING) {
      flush();
    }
  }

  /** Passes on the pairs whose ids are equal too. */
  void flush() {
    Arrays.sort(pending.buffer, 0, pending.size());
    for (int i = 0; i < pending.size(); i++) {
      long pair = pending.get(i);

      int newRow = KeyIndex.rowOf(KeyIndex.keyOf(pair));
      if (Arrays.equals(added.ids.get(newRow), stored.ids.get(KeyIndex.rowOf(pair)))) {
        match.found(newRow, stored, KeyIndex.rowOf(pair));
      }
    }
    pending.elementsCount = 0;
  }
}
