package org.halvern.storage.codec;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.function.Supplier;

/** Zeroed, growable working memory outside the heap, which is freed on close. */
@SuppressWarnings("MustBeClosedChecker") // Closing this closes its arena.
public final class OffHeap implements AutoCloseable {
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
    MemorySegment grown = HugePages.allocate(next, Math.max(bytes, 2 * memory.byteSize()));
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
    region.setLong(index, value);
  }

  public void getBytes(int offset, byte[] target, int targetOffset, int length) {
    region.copyTo(offset, target, targetOffset, length);
  }

  /** Writes bytes, growing first if they reach past the end. */
  public void putBytes(int offset, byte[] bytes) {
    reserve((long) offset + bytes.length);
    region.copyFrom(bytes, offset);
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
