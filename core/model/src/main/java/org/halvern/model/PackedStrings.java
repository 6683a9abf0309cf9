package org.halvern.model;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.sorting.IndirectSort;
import java.util.AbstractList;
import java.util.RandomAccess;

/**
 * A list of texts that only grows, at four bytes each beside their characters. A string of its own
 * takes 45. Many threads may read it once it is complete.
 */
public final class PackedStrings extends AbstractList<String> implements RandomAccess {
  private final StringBuilder chars = new StringBuilder();
  private final IntArrayList starts = IntArrayList.from(0);

  @Override
  public boolean add(String text) {
    starts.add(chars.append(text).length());
    return true;
  }

  @Override
  public String get(int index) {
    return chars.substring(starts.get(index), starts.get(index + 1));
  }

  @Override
  public int size() {
    return starts.size() - 1;
  }

  /** Gives back the room that it kept for more. */
  public PackedStrings trim() {
    chars.trimToSize();
    starts.trimToSize();
    return this;
  }

  /** As {@link String#compareTo}, without making the string. */
  public int compare(int index, String other) {
    return compare(index, other, 0, other.length());
  }

  private int compare(int index, CharSequence other, int from, int to) {
    int start = starts.get(index);
    int length = starts.get(index + 1) - start;
    for (int at = 0, shared = Math.min(length, to - from); at < shared; at++) {
      int order = chars.charAt(start + at) - other.charAt(from + at);
      if (order != 0) {
        return order;
      }
    }
    return length - (to - from);
  }

  /** The indexes, in the order of their texts. */
  public int[] order() {
    return IndirectSort.mergesort(
        0, size(), (a, b) -> compare(a, chars, starts.get(b), starts.get(b + 1)));
  }

  /** The texts at these indexes. */
  public PackedStrings select(int[] indexes) {
    var selected = new PackedStrings();
    selected.chars.ensureCapacity(chars.length());
    selected.starts.ensureCapacity(indexes.length + 1);
    for (int index : indexes) {
      selected.add(get(index));
    }
    return selected.trim();
  }

  /** In a sorted list, as {@link java.util.Arrays#binarySearch(int[], int)}. */
  public int search(String text) {
    int low = 0;
    for (int high = size() - 1; low <= high; ) {
      int middle = (low + high) >>> 1;
      int order = compare(middle, text);
      if (order == 0) {
        return middle;
      }
      low = order < 0 ? middle + 1 : low;
      high = order < 0 ? high : middle - 1;
    }
    return ~low;
  }
}
