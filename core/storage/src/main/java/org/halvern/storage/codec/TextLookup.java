package org.halvern.storage.codec;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;
import java.util.List;

/**
 * A hash table over a sorted {@link TextColumn}, which finds a text in one or two cache misses
 * where a binary search takes dozens.
 *
 * <pre>
 * lookup = slot:u32*     (open addressing; 0, or 12 bits of XXH3 above 1 + the text's first index)
 * </pre>
 */
public final class TextLookup {
  public static final int ABSENT = -1;

  private static final Hasher64 HASHER = Hashing.xxh3_64();
  private static final int INDEX_BITS = 20;
  private static final int SLOTS_PER_LOOKUP_IF_MANY = 128;

  private final TextColumn texts;
  private final Region slots;
  private final int slotCount;

  public TextLookup(TextColumn texts, SectionReader sections) {
    this.texts = texts;
    slots = sections.next();
    slotCount = slots.size() / Integer.BYTES;
  }

  public static long hash(byte[] text) {
    return HASHER.hashBytesToLong(text);
  }

  public static void write(List<byte[]> sorted, SealedFileWriter out) {
    if (sorted.size() >= 1 << INDEX_BITS) {
      throw new IllegalArgumentException("too many texts: " + sorted.size());
    }
    int[] slots = new int[sorted.size() * 3 / 2 + 1];
    for (int index = 0; index < sorted.size(); index++) {
      if (index == 0 || !Arrays.equals(sorted.get(index - 1), sorted.get(index))) {
        long hash = hash(sorted.get(index));
        int at = home(hash, slots.length);
        while (slots[at] != 0) {
          at = after(at, slots.length);
        }
        slots[at] = tag(hash) + index + 1;
      }
    }
    out.putSection(slots, slots.length);
  }

  /** Prepares for so many lookups. */
  public void expect(int lookups) {
    if (lookups > slotCount / SLOTS_PER_LOOKUP_IF_MANY) {
      slots.prefetch(0, slots.size());
      texts.prefetch();
    }
  }

  /** The first index that has this text, or {@link #ABSENT}. */
  public int find(byte[] text, long hash) {
    for (int at = home(hash, slotCount); slots.getInt(at) != 0; at = after(at, slotCount)) {
      int untagged = slots.getInt(at) ^ tag(hash);
      if (untagged >>> INDEX_BITS == 0 && texts.compare(untagged - 1, text) == 0) {
        return untagged - 1;
      }
    }
    return ABSENT;
  }

  private static int home(long hash, int slotCount) {
    return (int) Math.unsignedMultiplyHigh(hash, slotCount);
  }

  private static int after(int slot, int slotCount) {
    return slot + 1 == slotCount ? 0 : slot + 1;
  }

  private static int tag(long hash) {
    return (int) hash << INDEX_BITS;
  }
}
