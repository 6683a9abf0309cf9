package org.halvern.storage.codec;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import org.halvern.model.NativeCalls;

/**
 * Allocates zeroed memory, on Linux in pages of 2 MiB if the system has them to give. Scattered
 * reads then miss the processor's address cache far less, and filling takes 512 times fewer faults.
 */
final class HugePages {
  private static final long PAGE_BYTES = 2 << 20;
  private static final boolean OFFERED =
      Files.isDirectory(Path.of("/sys/kernel/mm/transparent_hugepage"));

  private HugePages() {}

  static boolean takesMemoryOnTouch(long bytes) {
    return OFFERED && bytes >= PAGE_BYTES;
  }

  static MemorySegment allocate(Arena arena, long bytes) {
    return takesMemoryOnTouch(bytes)
        ? Linux.allocate(arena, bytes)
        : arena.allocate(bytes, Long.BYTES);
  }

  /** An arena's own memory will not do: it is zeroed, and so faulted in, before any advice. */
  @SuppressWarnings("restricted")
  private static final class Linux {
    private static final int READ_AND_WRITE = 0x3;
    private static final int PRIVATE_AND_ANONYMOUS = 0x22;
    private static final int MADV_HUGEPAGE = 14;
    private static final long MAP_FAILED = -1;

    static MemorySegment allocate(Arena arena, long bytes) {
      // The spare page lets the start be aligned. It is never touched, so it takes no memory.
      long mappedBytes = bytes + PAGE_BYTES;
      long mapped =
          NativeCalls.call("mmap", 0L, mappedBytes, READ_AND_WRITE, PRIVATE_AND_ANONYMOUS, -1, 0L);
      if (mapped == MAP_FAILED) {
        throw new OutOfMemoryError("cannot allocate " + bytes + " bytes off the heap");
      }
      long start = (mapped + PAGE_BYTES - 1) & -PAGE_BYTES;
      NativeCalls.call("madvise", start, bytes & -PAGE_BYTES, MADV_HUGEPAGE);
      return MemorySegment.ofAddress(start)
          .reinterpret(bytes, arena, _ -> NativeCalls.call("munmap", mapped, mappedBytes));
    }
  }
}
