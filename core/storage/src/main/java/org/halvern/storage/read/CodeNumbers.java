package org.halvern.storage.read;

import com.google.common.collect.MapMaker;
import java.util.Map;
import org.halvern.model.NameTable;
import org.halvern.storage.segment.SeriesTable;
import org.jspecify.annotations.Nullable;

/**
 * Numbers a store's codes, so that a long list is looked up by text once and not in every segment.
 * A segment's codes are numbered when a list first meets it. Safe for many threads.
 */
final class CodeNumbers {
  /** Past this, as with free text for codes, new segments are searched by text. */
  private static final int MOST_CODES = 1 << 18;

  private static final int MOST_BYTES = 8 << 20;

  /**
   * @param below is above every number, so a list that was looked up among so many codes will do
   */
  @SuppressWarnings("ArrayRecordComponent") // They are never compared.
  record OfSeries(int[] numbers, int below) {}

  private final NameTable names = new NameTable();
  private final Map<SeriesTable, OfSeries> tables = new MapMaker().weakKeys().makeMap();
  private volatile boolean isFull;
  private int bytes;

  /** The number of each series' code, or null if there is no room for them. */
  @Nullable OfSeries of(SeriesTable table) {
    OfSeries known = tables.get(table);
    return known != null || isFull ? known : number(table);
  }

  private synchronized @Nullable OfSeries number(SeriesTable table) {
    OfSeries known = tables.get(table);
    if (known != null) {
      return known;
    }
    int[] numbers = new int[table.size()];
    for (int series = 0; series < numbers.length; series++) {
      if (names.size() >= MOST_CODES || bytes >= MOST_BYTES) {
        isFull = true;
        return null;
      }
      byte[] code = table.codes.utf8(series);
      int before = names.size();
      numbers[series] = names.intern(code, 0, code.length);
      bytes += (names.size() - before) * code.length;
    }
    known = new OfSeries(numbers, names.size());
    tables.put(table, known);
    return known;
  }

  synchronized int size() {
    return names.size();
  }

  /** The number of each code, or {@link NameTable#ABSENT}. */
  synchronized int[] find(CodeRange[] codes) {
    int[] numbers = new int[codes.length];
    for (int i = 0; i < codes.length; i++) {
      numbers[i] = names.find(codes[i].from, 0, codes[i].from.length);
    }
    return numbers;
  }
}
