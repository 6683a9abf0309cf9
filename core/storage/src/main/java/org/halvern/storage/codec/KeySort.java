package org.halvern.storage.codec;

import java.util.Arrays;
import java.util.function.ObjIntConsumer;

/**
 * Sorts the entries of a {@link KeyIndex}. Keys are hashes, so their top bits deal them into even
 * piles, each of which is then sorted within the processor's cache.
 */
final class KeySort {
  private static final int ENTRY_BITS = KeyIndex.KEY_BITS + KeyIndex.ROW_BITS;
  private static final int ROWS_PER_PILE_BITS = 13;

  /** Twice as many bins as a pile has rows, so that few bins need sorting. */
  private static final int BIN_BITS = ROWS_PER_PILE_BITS + 1;

  private final OffHeap piles;
  private final int pileShift;
  private final int[] binEnds = new int[1 << BIN_BITS];
  private long[] sorted = new long[0];

  private KeySort(OffHeap piles, int rows) {
    this.piles = piles;
    pileShift = ENTRY_BITS - Math.max(0, Bitsets.widthOf(rows - 1L) - ROWS_PER_PILE_BITS);
  }

  /** Passes on the entries of {@code keys[row]} in order, as arrays with their counts. */
  static void sort(OffHeap keys, int rows, OffHeap scratch, ObjIntConsumer<long[]> out) {
    var sort = new KeySort(scratch, rows);
    int start = 0;
    for (int end : sort.deal(keys, rows)) {
      out.accept(sort.sortPile(start, end), end - start);
      start = end;
    }
  }

  /** Returns where each pile ends. */
  private int[] deal(OffHeap keys, int rows) {
    int[] next = rowsOfEachPile(keys, rows);
    CountingSort.countsToStarts(next);
    for (int row = 0; row < rows; row++) {
      long entry = KeyIndex.entry(keys.getLong(row), row);
      piles.setLong(next[(int) (entry >>> pileShift)]++, entry);
    }
    return next;
  }

  private int[] rowsOfEachPile(OffHeap keys, int rows) {
    int[] counts = new int[1 << (ENTRY_BITS - pileShift)];
    for (int row = 0; row < rows; row++) {
      counts[(int) (KeyIndex.entry(keys.getLong(row), 0) >>> pileShift)]++;
    }
    return counts;
  }

  private long[] sortPile(int start, int end) {
    sorted = end - start <= sorted.length ? sorted : new long[2 * (end - start)];
    Arrays.fill(binEnds, 0);
    for (int i = start; i < end; i++) {
      binEnds[binOf(piles.getLong(i))]++;
    }
    CountingSort.countsToStarts(binEnds);
    for (int i = start; i < end; i++) {
      long entry = piles.getLong(i);
      sorted[binEnds[binOf(entry)]++] = entry;
    }
    for (int i = 1; i < end - start; i++) {
      if (sorted[i - 1] > sorted[i]) {
        int bin = binOf(sorted[i]);
        Arrays.sort(sorted, bin == 0 ? 0 : binEnds[bin - 1], binEnds[bin]);
      }
    }
    return sorted;
  }

  private int binOf(long entry) {
    return (int) (entry >>> (pileShift - BIN_BITS)) & (binEnds.length - 1);
  }
}
