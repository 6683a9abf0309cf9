package org.halvern.storage.codec;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.SegmentAllocator;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import org.roaringbitmap.buffer.MutableRoaringBitmap;

/** Sections that are built in memory, to be written to a file or read where they lie. */
public final class SectionList {
  private final SegmentAllocator allocator;
  private final List<MemorySegment> sections = new ArrayList<>();

  public SectionList(SegmentAllocator allocator) {
    this.allocator = allocator;
  }

  /** Nothing may be added to the column afterwards. */
  public void add(PackedColumnWriter column) {
    sections.add(column.copyTo(allocator));
  }

  /** A {@link PackedColumn}. */
  public void add(int count, IntToLongFunction numbers) {
    try (var column = new PackedColumnWriter()) {
      for (int i = 0; i < count; i++) {
        column.add(numbers.applyAsLong(i));
      }
      add(column);
    }
  }

  /** The first so many bytes. */
  public void add(OffHeap memory, long bytes) {
    addCopy(memory.memory().asSlice(0, bytes));
  }

  /** In the portable Roaring format. See {@link Region#asBitmap}. */
  public void add(MutableRoaringBitmap bitmap) {
    bitmap.runOptimize();
    ByteBuffer bytes = ByteBuffer.allocate(bitmap.serializedSizeInBytes());
    bitmap.serialize(bytes);
    addCopy(MemorySegment.ofArray(bytes.array()));
  }

  private void addCopy(MemorySegment bytes) {
    sections.add(allocator.allocate(bytes.byteSize(), Long.BYTES).copyFrom(bytes));
  }

  public long bytes() {
    return sections.stream().mapToLong(MemorySegment::byteSize).sum();
  }

  public void writeTo(SealedFileWriter out) {
    for (MemorySegment section : sections) {
      out.put(section);
      out.endSection();
    }
  }

  /** Gives each section in turn. */
  public Supplier<Region> reader() {
    return sections.stream().map(Region::new).iterator()::next;
  }
}
