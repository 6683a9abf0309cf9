package org.halvern.storage.codec;

/** The step that every counting sort shares. */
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
}
