package org.halvern.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.carrotsearch.hppc.ByteArrayList;
import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.sorting.IndirectSort;
import java.util.Arrays;

/** Texts one after another in one array. It is {@link #sorted} before it is searched or shared. */
final class TextRun implements SortedTexts {
  private final ByteArrayList bytes;
  private final IntArrayList starts;

  TextRun(int texts, int textBytes) {
    bytes = new ByteArrayList(textBytes);
    starts = new IntArrayList(texts + 1);
    starts.add(0);
  }

  void add(byte[] utf8, int from, int to) {
    bytes.add(utf8, from, to - from);
    starts.add(bytes.size());
  }

  private void add(TextRun other, int place) {
    add(other.bytes.buffer, other.start(place), other.start(place + 1));
  }

  private int start(int place) {
    return starts.buffer[place];
  }

  @Override
  public int size() {
    return starts.size() - 1;
  }

  long heapBytes() {
    return bytes.buffer.length + (long) Integer.BYTES * starts.buffer.length;
  }

  @Override
  public byte[] utf8(int place) {
    return Arrays.copyOfRange(bytes.buffer, start(place), start(place + 1));
  }

  @Override
  public int compare(int place, byte[] other) {
    return Arrays.compareUnsigned(
        bytes.buffer, start(place), start(place + 1), other, 0, other.length);
  }

  private int compare(int place, TextRun other, int its) {
    return Arrays.compareUnsigned(
        bytes.buffer,
        start(place),
        start(place + 1),
        other.bytes.buffer,
        other.start(its),
        other.start(its + 1));
  }

  /** That of the text as a string. */
  int hashOf(int place) {
    int hash = 0;
    for (int at = start(place); at < start(place + 1); at++) {
      if (bytes.buffer[at] < 0) {
        return new String(utf8(place), UTF_8).hashCode();
      }
      hash = 31 * hash + bytes.buffer[at];
    }
    return hash;
  }

  boolean isSameAs(TextRun other) {
    return starts.equals(other.starts) && bytes.equals(other.bytes);
  }

  /** In order, and each once. */
  TextRun sorted() {
    int inOrder = 1;
    while (inOrder < size() && compare(inOrder - 1, this, inOrder) < 0) {
      inOrder++;
    }
    if (inOrder >= size()) {
      return this;
    }
    var sorted = new TextRun(size(), bytes.size());
    for (int place : IndirectSort.mergesort(0, size(), (a, b) -> compare(a, this, b))) {
      if (sorted.size() == 0 || compare(place, sorted, sorted.size() - 1) != 0) {
        sorted.add(this, place);
      }
    }
    return sorted;
  }

  /** These texts with the others, or else without them. */
  TextRun merged(TextRun other, boolean adds) {
    var merged =
        new TextRun(
            size() + (adds ? other.size() : 0), bytes.size() + (adds ? other.bytes.size() : 0));
    for (int own = 0, its = 0; own < size() || (adds && its < other.size()); ) {
      int order = own == size() ? 1 : its == other.size() ? -1 : compare(own, other, its);
      if (order < 0) {
        merged.add(this, own);
      } else if (adds) {
        merged.add(other, its);
      }
      own += order <= 0 ? 1 : 0;
      its += order >= 0 ? 1 : 0;
    }
    return merged;
  }
}
