package org.halvern.storage.codec;

import java.lang.foreign.SegmentAllocator;

/**
 * A {@link PackedColumn}, repacked in memory with one base and one width. It has no directory, so a
 * scattered read costs one cache miss instead of two.
 */
public final class FlatColumn {
  private static final int CACHE_LINE_BYTES = 64;

  /** Beyond this, the processor sees the pattern itself. */
  private static final int MAX_LINES_PREFETCHED = 32;

  private final Region fields;
  private final long base;
  private final long step;
  private final int width;
  private final long mask;
  private int wordsWritten;

  /** Its numbers are {@code origin + step *} those of the packed column. */
  FlatColumn(PackedColumn packed, long origin, long step, SegmentAllocator allocator) {
    this.step = step;
    int blocks = Bits.wordsFor(packed.size());
    long[] block = new long[PackedColumn.BLOCK];
    long smallest = Long.MAX_VALUE;
    long largest = Long.MIN_VALUE;
    for (int i = 0; i < blocks; i++) {
      smallest = Math.min(smallest, packed.base(i));
      largest = Math.max(largest, packed.base(i) + packed.spread(i));
    }
    base = origin + smallest * step;
    width = Bits.widthOf(largest - smallest);
    if (width > Bits.WIDEST_UNALIGNED_FIELD || (long) packed.size() * width > Integer.MAX_VALUE) {
      throw new IllegalArgumentException("the numbers are too many or too far apart");
    }
    mask = Bits.lowMask(width);
    fields = new Region(allocator.allocate(((long) blocks * width + 2) * Long.BYTES, Long.BYTES));
    var packer = new BitPacker(word -> fields.setLongAt(wordsWritten++ * Long.BYTES, word));
    for (int i = 0; i < blocks; i++) {
      packed.unpack(i, block);
      for (long number : block) {
        packer.add(number - smallest, width);
      }
    }
    packer.finish();
  }

  public long get(int index) {
    return base + fields.field((long) index * width, mask) * step;
  }

  /** Reads many scattered numbers into {@code out}, from {@code first} on. */
  public void gather(int[] indexes, int count, long[] out, int first) {
    fields.gather(indexes, count, width, 3, out, first);
    for (int i = 0; i < count; i++) {
      out[first + i] = base + ((out[first + i] >>> ((indexes[i] * width) & 7)) & mask) * step;
    }
  }

  /**
   * Writes the numbers whose bits are set in [from, to) to {@code out}, and returns the new end.
   */
  public int select(long[] bits, int from, int to, long[] out, int end) {
    int at = end;
    for (int first = from; first < to; first += Long.SIZE) {
      long rest = Bits.wordAt(bits, first) & (-1L >>> Math.max(0, first + Long.SIZE - to));
      for (; rest != 0; rest &= rest - 1) {
        out[at++] = get(first + Long.numberOfTrailingZeros(rest));
      }
    }
    return at;
  }

  /** Brings the first {@code count} ranges [from, to) into the cache. */
  public void prefetch(int[] from, int[] to, int count) {
    Prefetcher prefetcher = Prefetcher.ofThisThread();
    int listed = 0;
    for (int i = 0; i < count; i++) {
      int first = (from[i] * width) >>> 3;
      int last = ((to[i] - 1) * width) >>> 3;
      int lines = Math.min((last - first) / CACHE_LINE_BYTES + 2, MAX_LINES_PREFETCHED);
      int[] offsets = prefetcher.offsets(listed + MAX_LINES_PREFETCHED);
      for (int line = 0; line < lines; line += 4) {
        offsets[listed + line] = Math.min(last, first + line * CACHE_LINE_BYTES);
        offsets[listed + line + 1] = Math.min(last, first + (line + 1) * CACHE_LINE_BYTES);
        offsets[listed + line + 2] = Math.min(last, first + (line + 2) * CACHE_LINE_BYTES);
        offsets[listed + line + 3] = Math.min(last, first + (line + 3) * CACHE_LINE_BYTES);
      }
      listed += lines;
    }
    prefetcher.load(fields, listed);
  }
}
