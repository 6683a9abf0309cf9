package org.halvern.formats;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The words that an {@link EventStreamWriter} has spelled out. A short Latin-1 word lies in its
 * slot of a hash table, so finding it costs one cache miss, where a map of strings takes five.
 */
final class WordIndexes {
  static final int ABSENT = -1;

  /** A slot is the word's characters, then its length above its index plus one; or all zeros. */
  private static final int TEXT_LONGS = 3;

  private static final int SLOT_LONGS = TEXT_LONGS + 1;

  /** Random, so that no input can choose words that collide. */
  private final long multiplier = ThreadLocalRandom.current().nextLong() | 1;

  private final Map<String, Integer> others = new HashMap<>();
  private final long[] text = new long[TEXT_LONGS];
  private long[] slots = new long[8 * SLOT_LONGS];
  private int size;

  /** The word's index. If it has none, it gets the next one while there is room. */
  int findOrAdd(String word) {
    if (!pack(word)) {
      Integer known = others.get(word);
      if (known == null && size < EventStream.MAX_WORDS) {
        others.put(word, size++);
      }
      return known == null ? ABSENT : known;
    }
    int at = slotOf(text, 0, word.length());
    int known = (int) slots[at + TEXT_LONGS] - 1;
    if (known == ABSENT && size < EventStream.MAX_WORDS) {
      System.arraycopy(text, 0, slots, at, TEXT_LONGS);
      slots[at + TEXT_LONGS] = (long) word.length() << Integer.SIZE | ++size;
      if (size * 4 > slots.length / SLOT_LONGS * 3) {
        grow();
      }
    }
    return known;
  }

  /** Puts the word in {@link #text}, if it fits. */
  private boolean pack(String word) {
    int allBits = 0;
    for (int part = 0; part < TEXT_LONGS; part++) {
      long chars = 0;
      for (int i = part * Long.BYTES; i < Math.min(word.length(), (part + 1) * Long.BYTES); i++) {
        chars = chars << Byte.SIZE | word.charAt(i);
        allBits |= word.charAt(i);
      }
      text[part] = chars;
    }
    return allBits <= 0xFF && word.length() <= TEXT_LONGS * Long.BYTES;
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
