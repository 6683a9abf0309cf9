package org.halvern.storage.codec;

import java.util.Arrays;
import java.util.function.LongToIntFunction;

/** The steps that counting sorts share. */
public final class CountingSort {
  private CountingSort() {}

  /** Replaces each count with the sum of those before it. */
  public static void countsToStarts(int[] counts) {
    for (int i = 0, start = 0; i < counts.length; i++) {
      int count = counts[i];
      counts[i] = start;
      start += count;
    }
  }

  /** Finishes the sort of so many entries that have been dealt into bins with these ends. */
  public static void sortBins(long[] entries, int count, int[] ends, LongToIntFunction binOf) {
    for (int i = 1; i < count; i++) {
      if (entries[i - 1] > entries[i]) {
        int bin = binOf.applyAsInt(entries[i]);
        Arrays.sort(entries, bin == 0 ? 0 : ends[bin - 1], ends[bin]);
      }
    }
  }
}
