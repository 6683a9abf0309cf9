package org.halvern.storage.codec;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SegmentAllocator;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Collects a {@link PackedColumn} off the heap, so that several can be filled in one pass. */
public final class PackedColumnWriter implements AutoCloseable {
  private final OffHeap words = OffHeap.confined(1 << 10);
  private final LongArrayList bases = new LongArrayList();
  private final IntArrayList layouts = new IntArrayList();
  private final long[] block = new long[PackedColumn.BLOCK];
  private int wordCount;
  private final BitPacker packer = new BitPacker(word -> words.setLong(wordCount++, word));
  private int size;

  public int size() {
    return size;
  }

  public void add(long value) {
    block[size++ % PackedColumn.BLOCK] = value;
    if (size % PackedColumn.BLOCK == 0) {
      packBlock();
    }
  }

  /** Writes the column as one section. Nothing may be added afterwards. */
  public void writeTo(SealedFileWriter out) {
    MemorySegment directory = finish();
    out.put(packedWords());
    out.put(directory);
    out.endSection();
  }

  /** The same bytes, in memory. */
  MemorySegment copyTo(SegmentAllocator allocator) {
    MemorySegment directory = finish();
    MemorySegment packed = packedWords();
    MemorySegment memory = allocator.allocate(packed.byteSize() + directory.byteSize(), Long.BYTES);
    memory.copyFrom(packed).asSlice(packed.byteSize()).copyFrom(directory);
    return memory;
  }

  private MemorySegment packedWords() {
    return words.memory().asSlice(0, (long) wordCount * Long.BYTES);
  }

  /** Packs the last block, and returns what follows the words. */
  private MemorySegment finish() {
    int filled = size % PackedColumn.BLOCK;
    if (filled > 0) {
      Arrays.fill(block, filled, block.length, block[0]);
      packBlock();
    }
    int blocks = isConstant() ? Math.min(1, bases.size()) : bases.size();
    ByteBuffer out =
        ByteBuffer.allocate(blocks * PackedColumn.ENTRY_BYTES + 2 * Integer.BYTES)
            .order(ByteOrder.LITTLE_ENDIAN);
    for (int i = 0; i < blocks; i++) {
      out.putLong(bases.get(i)).putInt(layouts.get(i));
    }
    return MemorySegment.ofBuffer(out.putInt(blocks).putInt(size).flip());
  }

  private boolean isConstant() {
    return wordCount == 0 && Arrays.stream(bases.toArray()).allMatch(b -> b == bases.get(0));
  }

  private void packBlock() {
    long smallest = Long.MAX_VALUE;
    long largest = Long.MIN_VALUE;
    for (long value : block) {
      smallest = Math.min(smallest, value);
      largest = Math.max(largest, value);
    }
    int needed = Bitsets.widthOf(largest - smallest);
    int width = needed > Bitsets.WIDEST_UNALIGNED_FIELD ? Long.SIZE : needed;
    bases.add(smallest);
    layouts.add(Math.multiplyExact(wordCount, 1 << PackedColumn.WIDTH_BITS) + width);
    if (width > 0) {
      words.reserve((long) (wordCount + width) * Long.BYTES);
      for (long value : block) {
        packer.add(value - smallest, width);
      }
    }
  }

  @Override
  public void close() {
    words.close();
  }
}
