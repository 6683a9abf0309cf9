package org.halvern.storage.codec;

import java.lang.foreign.MemorySegment;

/**
 * Numbers in blocks of 64, each stored as its distance from the block's smallest in as few bits as
 * the block needs. No value depends on its neighbour, so any one is read, and a sorted stretch is
 * searched, without decoding a block.
 *
 * <pre>
 * column = word:u64* (base:i64 firstWord:u32)* 0:i64 wordCount:u32 blockCount:u32 size:u32
 * </pre>
 *
 * 64 fields of w bits are w words, so a block's width is the distance to the next block's first
 * word. Widths 58 to 63 are rounded up to 64. A column that holds one number throughout stores a
 * single block.
 */
public final class PackedColumn {
  public static final int BLOCK_SHIFT = 6;
  public static final int BLOCK = 1 << BLOCK_SHIFT;
  private static final int ENTRY_BYTES = 12;

  private final MemorySegment memory;
  private final long directory;
  private final long entryStride;
  private final int size;

  public PackedColumn(MemorySegment memory) {
    this.memory = memory;
    long trailer = memory.byteSize() - 2 * Integer.BYTES;
    int storedBlocks = memory.get(Bits.INT, trailer);
    size = memory.get(Bits.INT, trailer + Integer.BYTES);
    directory = trailer - (storedBlocks + 1L) * ENTRY_BYTES;
    entryStride = storedBlocks == 1 ? 0 : ENTRY_BYTES;
  }

  public int size() {
    return size;
  }

  public long get(int index) {
    long entry = entry(index >>> BLOCK_SHIFT);
    int firstWord = firstWord(entry);
    int width = firstWord(entry + ENTRY_BYTES) - firstWord;
    long bit = ((long) firstWord << 6) + (long) (index & (BLOCK - 1)) * width;
    return memory.get(Bits.LONG, entry) + Bits.field(memory, bit, Bits.lowMask(width));
  }

  /** The smallest number of a block. */
  public long base(int block) {
    return memory.get(Bits.LONG, entry(block));
  }

  /** No number of the block is further than this, unsigned, above its base. */
  public long spread(int block) {
    long entry = entry(block);
    return Bits.lowMask(firstWord(entry + ENTRY_BYTES) - firstWord(entry));
  }

  /** The lanes of a block whose numbers lie in [lowest, highest]. */
  public long lanesBetween(int block, long lowest, long highest) {
    long entry = entry(block);
    long base = memory.get(Bits.LONG, entry);
    int firstWord = firstWord(entry);
    int width = firstWord(entry + ENTRY_BYTES) - firstWord;
    long mask = Bits.lowMask(width);
    long from = Math.max(lowest, base) - base;
    if (highest < base || highest < lowest || Long.compareUnsigned(from, mask) > 0) {
      return 0;
    }
    if (from == 0 && Long.compareUnsigned(highest - base, mask) >= 0) {
      return -1L;
    }
    long span = highest - base - from;
    long bit = (long) firstWord << 6;
    long lanes = 0;
    for (int lane = 0; lane < BLOCK; lane++, bit += width) {
      long distance = Bits.field(memory, bit, mask) - from;
      // The borrow of span - distance, which is an unsigned comparison with no branch to
      // mispredict.
      long outside = ((~span & distance) | (~(span ^ distance) & (span - distance))) >>> 63;
      lanes |= (outside ^ 1) << lane;
    }
    return lanes;
  }

  /** Writes the numbers in the given lanes of a block to {@code out}, and returns the new end. */
  public int read(int block, long lanes, long[] out, int end) {
    long entry = entry(block);
    long base = memory.get(Bits.LONG, entry);
    int firstWord = firstWord(entry);
    int width = firstWord(entry + ENTRY_BYTES) - firstWord;
    long mask = Bits.lowMask(width);
    long firstBit = (long) firstWord << 6;
    int at = end;
    for (long rest = lanes; rest != 0; rest &= rest - 1) {
      long bit = firstBit + (long) Long.numberOfTrailingZeros(rest) * width;
      out[at++] = base + Bits.field(memory, bit, mask);
    }
    return at;
  }

  /** Sets the bit that each number in the given lanes of a block names. */
  public void setBits(int block, long lanes, long[] bits) {
    long entry = entry(block);
    int base = (int) memory.get(Bits.LONG, entry);
    int firstWord = firstWord(entry);
    int width = firstWord(entry + ENTRY_BYTES) - firstWord;
    long mask = Bits.lowMask(width);
    long firstBit = (long) firstWord << 6;
    for (long rest = lanes; rest != 0; rest &= rest - 1) {
      long bit = firstBit + (long) Long.numberOfTrailingZeros(rest) * width;
      Bits.set(bits, base + (int) Bits.field(memory, bit, mask));
    }
  }

  /** The first index of the sorted stretch [from, to) that holds at least target, or {@code to}. */
  public int lowerBound(int from, int to, long target) {
    if (from >= to) {
      return to;
    }
    int block = lastBlockBelow(from >>> BLOCK_SHIFT, (to >>> BLOCK_SHIFT) - 1, target);
    int blockEnd = (block + 1) << BLOCK_SHIFT;
    int found = searchBlock(Math.max(from, block << BLOCK_SHIFT), Math.min(to, blockEnd), target);
    // The last block may hold the start of another stretch, so its base says nothing.
    boolean lastBlockIsNext = found == blockEnd && found < to && to - found < BLOCK;
    return lastBlockIsNext ? searchBlock(found, to, target) : found;
  }

  /** Gallops over blocks that lie wholly in a sorted stretch, where a base is a first number. */
  private int lastBlockBelow(int first, int lastWhole, long target) {
    int low = first;
    int step = 1;
    while (low + step <= lastWhole && base(low + step) < target) {
      low += step;
      step <<= 1;
    }
    for (step >>>= 1; step > 0; step >>>= 1) {
      if (low + step <= lastWhole && base(low + step) < target) {
        low += step;
      }
    }
    return low;
  }

  private int searchBlock(int from, int to, long target) {
    long entry = entry(from >>> BLOCK_SHIFT);
    long distance = target - memory.get(Bits.LONG, entry);
    int firstWord = firstWord(entry);
    int width = firstWord(entry + ENTRY_BYTES) - firstWord;
    long mask = Bits.lowMask(width);
    long firstBit = (long) firstWord << 6;
    int lane = from & (BLOCK - 1);
    for (int count = to - from; count > 0; ) {
      int half = count >>> 1;
      long field = Bits.field(memory, firstBit + (long) (lane + half) * width, mask);
      lane += (count - half) & (int) ((field - distance) >> 63);
      count = half;
    }
    return (from & -BLOCK) + lane;
  }

  private long entry(int block) {
    return directory + block * entryStride;
  }

  private int firstWord(long entry) {
    return memory.get(Bits.INT, entry + Long.BYTES);
  }
}
