package org.halvern.storage.codec;

import java.util.function.Supplier;

/**
 * A number for some of the items. The others take a bit and a half.
 *
 * <pre>
 * column = (lanesWithNumber:u64 numbersBefore:i32)*, number:PackedColumn
 * </pre>
 */
public final class OptionalColumn {
  private static final int ENTRY_BYTES = Long.BYTES + Integer.BYTES;

  private final Region blocks;
  private final PackedColumn numbers;

  public OptionalColumn(Supplier<Region> sections) {
    blocks = sections.get();
    numbers = new PackedColumn(sections.get());
  }

  /** Of an item that has one. */
  public int get(int item) {
    int entry = entryOf(item);
    int earlier = Long.bitCount(blocks.longAt(entry) & ~(-1L << item));
    return (int) numbers.get(blocks.intAt(entry + Long.BYTES) + earlier);
  }

  private static int entryOf(int item) {
    return (item >>> PackedColumn.BLOCK_SHIFT) * ENTRY_BYTES;
  }

  /** Collects numbers in the order of their items. */
  public static final class Writer implements AutoCloseable {
    private final OffHeap blocks = OffHeap.confined(1 << 10);
    private final PackedColumnWriter numbers = new PackedColumnWriter();
    private int end;

    public void add(int item, int number) {
      int entry = entryOf(item);
      if (entry >= end) {
        end = entry + ENTRY_BYTES;
        blocks.reserve(end);
        blocks.setIntAt(entry + Long.BYTES, numbers.size());
      }
      blocks.setLongAt(entry, blocks.longAt(entry) | 1L << item);
      numbers.add(number);
    }

    public void writeTo(SectionList out) {
      out.add(blocks, end);
      out.add(numbers);
    }

    @Override
    public void close() {
      blocks.close();
      numbers.close();
    }
  }
}
