package org.halvern.storage.state;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongIntHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import org.halvern.model.AsWritten;
import org.halvern.model.CodeSet;
import org.halvern.model.NewerTags;
import org.halvern.storage.segment.ConceptTags;

/**
 * A tail's rows by the ids of their concepts. Rows are indexed when a query first asks, so writes
 * pay nothing. Safe for many threads.
 */
public final class TailConcepts {
  private static final int NO_ROW = -1;

  /** Each row is chained to the one before it with the same id. */
  private static final class Chains {
    final LongIntHashMap newest = new LongIntHashMap();
    final IntArrayList previous = new IntArrayList();

    /** Whether the row can be found by its tag, or has none. */
    boolean add(Map<String, String> tags, String key) {
      long id = CodeSet.idIn(tags.getOrDefault(key, ""));
      previous.add(newest.getOrDefault(id, NO_ROW));
      newest.put(id, previous.size() - 1);
      return id != CodeSet.NO_ID || !tags.containsKey(key);
    }

    void mark(long[] ids, BitSet rows) {
      if (ids.length <= newest.size()) {
        Arrays.stream(ids).forEach(id -> markFrom(newest.getOrDefault(id, NO_ROW), rows));
        return;
      }
      for (var chain : newest) {
        if (Arrays.binarySearch(ids, chain.key) >= 0) {
          markFrom(chain.value, rows);
        }
      }
    }

    private void markFrom(int last, BitSet rows) {
      for (int row = last; row != NO_ROW; row = previous.get(row)) {
        rows.set(row);
      }
    }
  }

  private final Tail tail;
  private final Chains standard = new Chains();
  private final Chains source = new Chains();
  private final BitSet withoutIds = new BitSet();
  private final BitSet ofNoTable = new BitSet();
  private final BitSet amended = new BitSet();

  /** Those with a further value of a concept's tag, or with an id that is no number. */
  private final BitSet unchained = new BitSet();

  private int indexed;

  TailConcepts(Tail tail) {
    this.tail = tail;
  }

  private void index(int rows) {
    for (; indexed < rows; indexed++) {
      Content content = tail.content(indexed);
      Map<String, String> tags = content.details().tags();
      boolean hasStandard = standard.add(tags, NewerTags.STANDARD_ID);
      boolean hasSource = source.add(tags, NewerTags.SOURCE_ID);
      if (!content.isRetraction()) {
        unchained.set(
            indexed, !hasStandard || !hasSource || ConceptTags.valuesIn(tags).length == 0);
        withoutIds.set(indexed, !NewerTags.YES.equals(tags.get(NewerTags.HAS_IDS)));
        ofNoTable.set(indexed, !AsWritten.TABLES.contains(tags.getOrDefault(AsWritten.TABLE, "")));
        amended.set(indexed, AsWritten.isAmended(tags));
      }
    }
  }

  /** Of the first so many rows, the events that are not marked as having their ids. */
  public synchronized BitSet withoutIds(int rows) {
    index(rows);
    return withoutIds.get(0, rows);
  }

  /** Likewise those of no clinical OMOP table. */
  public synchronized BitSet ofNoTable(int rows) {
    index(rows);
    return ofNoTable.get(0, rows);
  }

  /** Likewise those that are {@link AsWritten#isAmended amended}. */
  public synchronized BitSet amended(int rows) {
    index(rows);
    return amended.get(0, rows);
  }

  /** Likewise those whose standard or else source concept may have one of the sorted ids. */
  public synchronized BitSet mayHave(long[] ids, boolean asStandard, int rows) {
    index(rows);
    BitSet found = unchained.get(0, rows);
    (asStandard ? standard : source).mark(ids, found);
    return found.get(0, rows);
  }
}
