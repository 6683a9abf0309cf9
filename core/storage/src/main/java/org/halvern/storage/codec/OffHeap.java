package org.halvern.storage.codec;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.function.Supplier;

/** Zeroed, growable working memory outside the heap, which is freed on close. */
@SuppressWarnings("MustBeClosedChecker") // Closing this closes its arena.
public final class OffHeap implements AutoCloseable {
  /** The most that a {@link Region} spans. */
  private static final long MAX_BYTES = Integer.MAX_VALUE - 8;

  private final Supplier<Arena> arenas;
  private Arena arena;
  private MemorySegment memory;
  private Region region;

  private OffHeap(Supplier<Arena> arenas, long bytes) {
    this.arenas = arenas;
    arena = arenas.get();
    memory = HugePages.allocate(arena, bytes);
    region = new Region(memory);
  }

  /** Memory for the calling thread alone, which is cheaper to free. */
  public static OffHeap confined(long bytes) {
    return new OffHeap(Arena::ofConfined, bytes);
  }

  public static OffHeap shared(long bytes) {
    return new OffHeap(Arena::ofShared, bytes);
  }

  /** Valid until the next {@link #reserve}. */
  public MemorySegment memory() {
    return memory;
  }

  public void reserve(long bytes) {
    if (bytes > region.size()) {
      grow(bytes);
    }
  }

  private void grow(long bytes) {
    Arena next = arenas.get();
    // Where only touched pages take memory, long strides save copying and cost nothing.
    long stride = memory.byteSize() * (HugePages.takesMemoryOnTouch(bytes) ? 8 : 2);
    MemorySegment grown = HugePages.allocate(next, Math.max(bytes, Math.min(stride, MAX_BYTES)));
    grown.copyFrom(memory);
    arena.close();
    arena = next;
    memory = grown;
    region = new Region(grown);
  }

  public long getLong(int index) {
    return region.getLong(index);
  }

  public void setLong(int index, long value) {
    region.setLongAt(index * Long.BYTES, value);
  }

  long field(long bitOffset, long mask) {
    return region.field(bitOffset, mask);
  }

  public long longAt(int offset) {
    return region.longAt(offset);
  }

  public void setLongAt(int offset, long value) {
    region.setLongAt(offset, value);
  }

  public int intAt(int offset) {
    return region.intAt(offset);
  }

  public void setIntAt(int offset, int value) {
    region.setIntAt(offset, value);
  }

  /** Brings the bytes at the first {@code count} offsets into the processor's cache. */
  public void prefetch(int[] offsets, int count) {
    region.gather(offsets, count, 1, Prefetcher.ofThisThread().sink(count));
  }

  public void copyTo(int offset, byte[] target, int length) {
    region.copyTo(offset, target, 0, length);
  }

  public void setBytesAt(int offset, byte[] bytes, int length) {
    region.copyFrom(bytes, length, offset);
  }

  int byteAt(int offset) {
    return region.byteAt(offset);
  }

  public int getInt(int index) {
    return region.getInt(index);
  }

  /** Sets an int, growing first if it lies past the end. */
  public void putInt(int index, int value) {
    reserve((index + 1L) * Integer.BYTES);
    setIntAt(index * Integer.BYTES, value);
  }

  /** Sets a long, growing first if it lies past the end. */
  public void putLong(int index, long value) {
    reserve((index + 1L) * Long.BYTES);
    setLong(index, value);
  }

  @Override
  public void close() {
    arena.close();
  }
}
