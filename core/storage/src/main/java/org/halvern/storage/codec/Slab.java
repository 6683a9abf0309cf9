package org.halvern.storage.codec;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SegmentAllocator;

/**
 * Lays the columns of one file side by side, so that the small ones lie in huge pages too. In a
 * virtual machine, a miss in a small page costs twice as much. For one thread.
 */
final class Slab implements SegmentAllocator {
  /** For less, the last page's unused part would be too large a share. */
  private static final long FEWEST_BYTES = 32 << 20;

  private final Arena arena;
  private MemorySegment rest;

  /** Only what is used takes memory, and the file's size is usually room enough. */
  Slab(Arena arena, long fileBytes) {
    this.arena = arena;
    rest =
        fileBytes >= FEWEST_BYTES && HugePages.takesMemoryOnTouch(fileBytes)
            ? HugePages.allocate(arena, fileBytes)
            : MemorySegment.NULL;
  }

  /** Zeroed. Whatever alignment is asked, it is that of a long. */
  @Override
  public MemorySegment allocate(long bytes, long alignment) {
    long taken = (bytes + Long.BYTES - 1) & -Long.BYTES;
    if (taken >= rest.byteSize()) {
      return HugePages.allocate(arena, bytes);
    }
    MemorySegment memory = rest.asSlice(0, bytes);
    rest = rest.asSlice(taken);
    return memory;
  }
}
