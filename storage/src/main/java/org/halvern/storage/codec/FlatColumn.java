package org.halvern.storage.codec;

import java.lang.foreign.Arena;

/**
 * A {@link PackedColumn}, repacked in memory with one base and one width. It has no directory, so a
 * scattered read costs one cache miss instead of two.
 */
public final class FlatColumn {
  private final Region fields;
  private final long base;
  private final int width;
  private final long mask;
  private int wordsWritten;

  FlatColumn(PackedColumn packed, Arena arena) {
    int blocks = Bits.wordsFor(packed.size());
    long[] block = new long[PackedColumn.BLOCK];
    long smallest = Long.MAX_VALUE;
    long largest = Long.MIN_VALUE;
    for (int i = 0; i < blocks; i++) {
      smallest = Math.min(smallest, packed.base(i));
      largest = Math.max(largest, packed.base(i) + packed.spread(i));
    }
    base = smallest;
    width = Bits.widthOf(largest - smallest);
    if (width > Bits.WIDEST_UNALIGNED_FIELD) {
      throw new IllegalArgumentException("the numbers are too far apart");
    }
    mask = Bits.lowMask(width);
    fields = new Region(HugePages.allocate(arena, ((long) blocks * width + 2) * Long.BYTES));
    var packer = new BitPacker(word -> fields.setLongAt(wordsWritten++ * Long.BYTES, word));
    for (int i = 0; i < blocks; i++) {
      packed.unpack(i, block);
      for (long number : block) {
        packer.add(number - base, width);
      }
    }
    packer.finish();
  }

  public long get(int index) {
    return base + fields.field((long) index * width, mask);
  }

  /** Reads many scattered numbers, in a loop so short that their cache misses overlap. */
  public void gather(int[] indexes, int count, long[] out) {
    for (int i = 0; i < count; i++) {
      out[i] = get(indexes[i]);
    }
  }
}
