package org.halvern.storage.codec;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SegmentAllocator;
import org.jspecify.annotations.Nullable;

/**
 * Hands out the sections of a file in the order in which they were written, most of them as copies
 * in memory that last until the arena closes.
 *
 * <pre>
 * body = (section, padded to 8 bytes)* end:u64* count:u64     (an end excludes the padding)
 * </pre>
 */
public final class SectionReader {
  private final CheckedFile file;
  private final SegmentAllocator memory;
  private final long bodyBytes;
  private final long[] ends;
  private final boolean allInMemory;
  private int next;
  private long nextStart;

  /** The end of the body, once it has been copied in one piece. */
  private @Nullable MemorySegment rest;

  /**
   * @param allInMemory whether to copy even those that usually stay on disk
   */
  public SectionReader(CheckedFile file, Arena arena, boolean allInMemory) {
    this.allInMemory = allInMemory;
    this.file = file;
    bodyBytes = file.size() - SealedFile.HEADER_BYTES - SealedFile.TRAILER_BYTES;
    memory = new Slab(arena, bodyBytes);
    long countAt = bodyBytes - Long.BYTES;
    long tableBytes = copy(countAt, Long.BYTES).get(Bitsets.LONG, 0) * Long.BYTES;
    ends = copy(countAt - tableBytes, tableBytes).toArray(Bitsets.LONG);
  }

  public SectionReader(CheckedFile file, Arena arena) {
    this(file, arena, false);
  }

  /** The version of the file's format. */
  public int version() {
    return file.version();
  }

  /** The size of the sections that have not been handed out. */
  public long bytesLeft() {
    return bodyBytes - nextStart;
  }

  /** Copies all further sections in one piece, which suits huge pages. */
  public void copyRest() {
    rest = copy(nextStart, bytesLeft());
  }

  /** For what is derived from the sections, and lasts as long. */
  public SegmentAllocator allocator() {
    return memory;
  }

  public Region next() {
    return new Region(nextInMemory());
  }

  /** A copy that lasts only as long as the caller's arena. */
  public Region next(Arena brief) {
    long bytes = nextBytes();
    return new Region(copy(advance(), HugePages.allocate(brief, bytes)));
  }

  /** The next section, a {@link PackedColumn} of numbers less than 2^56 apart, repacked. */
  public FlatColumn nextFlattened(long origin, long step) {
    try (Arena brief = Arena.ofConfined()) {
      return FlatColumn.of(new PackedColumn(next(brief)), origin, step, allocator());
    }
  }

  public long[] nextNumbers() {
    return nextInMemory().toArray(Bitsets.LONG);
  }

  /** The size of the next section. */
  long nextBytes() {
    return ends[next] - nextStart;
  }

  /** A section that is read from the file as it is needed, for as long as that is open. */
  BitFields nextOnDisk() {
    return allInMemory ? next() : new PagedSection(file, SealedFile.HEADER_BYTES + advance());
  }

  private MemorySegment nextInMemory() {
    long bytes = nextBytes();
    long start = advance();
    return rest == null
        ? copy(start, bytes)
        : rest.asSlice(start - (bodyBytes - rest.byteSize()), bytes);
  }

  /** Passes a section, and returns its start. */
  private long advance() {
    long start = nextStart;
    nextStart = (ends[next++] + Long.BYTES - 1) & -Long.BYTES;
    return start;
  }

  private MemorySegment copy(long start, long bytes) {
    return copy(start, memory.allocate(bytes, Long.BYTES));
  }

  private MemorySegment copy(long start, MemorySegment copy) {
    file.copyTo(SealedFile.HEADER_BYTES + start, copy);
    return copy;
  }
}
