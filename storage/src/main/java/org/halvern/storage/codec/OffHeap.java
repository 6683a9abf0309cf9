package org.halvern.storage.codec;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.function.Supplier;

/** Zeroed, growable working memory outside the heap, which is freed on close. */
public final class OffHeap implements AutoCloseable {
  private final Supplier<Arena> arenas;
  private Arena arena;
  private MemorySegment memory;

  private OffHeap(Supplier<Arena> arenas, long bytes) {
    this.arenas = arenas;
    arena = arenas.get();
    memory = arena.allocate(bytes, Long.BYTES);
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
    if (bytes > memory.byteSize()) {
      grow(bytes);
    }
  }

  private void grow(long bytes) {
    Arena next = arenas.get();
    MemorySegment grown = next.allocate(Math.max(bytes, 2 * memory.byteSize()), Long.BYTES);
    grown.copyFrom(memory);
    arena.close();
    arena = next;
    memory = grown;
  }

  public long getLong(long index) {
    return memory.getAtIndex(Bits.LONG, index);
  }

  public void setLong(long index, long value) {
    memory.setAtIndex(Bits.LONG, index, value);
  }

  /** Sets a long, growing first if it lies past the end. */
  public void putLong(long index, long value) {
    reserve((index + 1) * Long.BYTES);
    setLong(index, value);
  }

  @Override
  public void close() {
    arena.close();
  }
}
