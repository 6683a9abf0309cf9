package org.halvern.storage;

import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;

/** Operations on sorted arrays that the JDK lacks. */
final class Sorted {
  private Sorted() {}

  /** The first index below {@code size} that holds at least the target, or {@code size}. */
  static int lowerBound(int[] sorted, int size, int target) {
    int low = 0;
    for (int left = size; left > 0; left >>>= 1) {
      int half = left >>> 1;
      low += sorted[low + half] < target ? left - half : 0;
    }
    return low;
  }

  /** Merges the increasing stretches before and from {@code split} into one, without repeats. */
  static void merge(LongArrayList list, int split) {
    int size = list.size();
    int added = size - split;
    if (list.buffer[split - 1] < list.buffer[split]) {
      return;
    }
    // The added stretch, which is usually short, moves past the end and is merged in backwards.
    long[] values = room(list, added);
    System.arraycopy(values, split, values, size, added);
    int left = split - 1;
    int write = size;
    for (int right = size + added - 1; right >= size; right--) {
      while (left >= 0 && values[left] > values[right]) {
        values[--write] = values[left--];
      }
      if (left < 0 || values[left] != values[right]) {
        values[--write] = values[right];
      }
    }
    System.arraycopy(values, write, values, left + 1, size - write);
    list.elementsCount = left + 1 + size - write;
  }

  /** The list's array, with room for this many more. */
  static long[] room(LongArrayList list, int more) {
    if (list.buffer.length - list.elementsCount < more) {
      list.buffer =
          Arrays.copyOf(list.buffer, Math.max(list.elementsCount + more, 2 * list.buffer.length));
    }
    return list.buffer;
  }

  static void sortDistinct(LongArrayList list) {
    long[] values = list.buffer;
    Arrays.sort(values, 0, list.elementsCount);
    int size = Math.min(1, list.elementsCount);
    for (int i = 1; i < list.elementsCount; i++) {
      values[size] = values[i];
      size += values[size] == values[size - 1] ? 0 : 1;
    }
    list.elementsCount = size;
  }
}
