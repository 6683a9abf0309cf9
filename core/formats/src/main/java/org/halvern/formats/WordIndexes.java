package org.halvern.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The words that an {@link EventStreamWriter} has spelled out. A short word lies in its slot of a
 * hash table, so finding it costs one cache miss, where a map of strings takes five.
 */
final class WordIndexes {
  static final int ABSENT = -1;

  /** A slot is the word's UTF-8, then its length above its index plus one; or all zeros. */
  private static final int TEXT_LONGS = 3;

  private static final int SLOT_LONGS = TEXT_LONGS + 1;

  /** Random, so that no input can choose words that collide. */
  private final long multiplier = ThreadLocalRandom.current().nextLong() | 1;

  private final Map<String, Integer> others = new HashMap<>();
  private final long[] text = new long[TEXT_LONGS];
  private final ByteBuffer padded = ByteBuffer.allocate(TEXT_LONGS * Long.BYTES);
  private long[] slots = new long[8 * SLOT_LONGS];
  private int size;
  private final int most;

  WordIndexes(int most) {
    this.most = most;
  }

  /** The word's index. If it has none, it gets the next one while there is room. */
  int findOrAdd(String word) {
    byte[] utf8 = word.getBytes(UTF_8);
    if (!pack(utf8)) {
      Integer known = others.get(word);
      if (known == null && size < most) {
        others.put(word, size++);
      }
      return known == null ? ABSENT : known;
    }
    int at = slotOf(text, 0, utf8.length);
    int known = (int) slots[at + TEXT_LONGS] - 1;
    if (known == ABSENT && size < most) {
      System.arraycopy(text, 0, slots, at, TEXT_LONGS);
      slots[at + TEXT_LONGS] = (long) utf8.length << Integer.SIZE | ++size;
      if (size * 4 > slots.length / SLOT_LONGS * 3) {
        grow();
      }
    }
    return known;
  }

  /** Puts the word in {@link #text}, if it fits. */
  private boolean pack(byte[] utf8) {
    if (utf8.length > TEXT_LONGS * Long.BYTES) {
      return false;
    }
    padded.putLong(0, 0).putLong(Long.BYTES, 0).putLong(2 * Long.BYTES, 0).put(0, utf8);
    for (int part = 0; part < TEXT_LONGS; part++) {
      text[part] = padded.getLong(part * Long.BYTES);
    }
    return true;
  }

  /** The slot that has the packed text, or else the free one where it belongs. */
  private int slotOf(long[] packed, int from, int length) {
    long hash = length;
    for (int part = 0; part < TEXT_LONGS; part++) {
      hash = (hash ^ (hash >>> 32) ^ packed[from + part]) * multiplier;
    }
    int mask = slots.length - SLOT_LONGS;
    for (int at = (int) (hash >>> 40) & mask; ; at = (at + SLOT_LONGS) & mask) {
      long difference = (slots[at + TEXT_LONGS] >>> Integer.SIZE) ^ length;
      for (int part = 0; part < TEXT_LONGS; part++) {
        difference |= slots[at + part] ^ packed[from + part];
      }
      if (difference == 0 || slots[at + TEXT_LONGS] == 0) {
        return at;
      }
    }
  }

  private void grow() {
    long[] old = slots;
    slots = new long[2 * old.length];
    for (int at = 0; at < old.length; at += SLOT_LONGS) {
      if (old[at + TEXT_LONGS] != 0) {
        int length = (int) (old[at + TEXT_LONGS] >>> Integer.SIZE);
        System.arraycopy(old, at, slots, slotOf(old, at, length), SLOT_LONGS);
      }
    }
  }
}
