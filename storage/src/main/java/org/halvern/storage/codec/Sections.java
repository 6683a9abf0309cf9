package org.halvern.storage.codec;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/**
 * Hands out the sections of a file in the order in which they were written, most of them as copies
 * in memory that last until the arena closes.
 *
 * <pre>
 * body = (section, padded to 8 bytes)* end:u64* count:u64     (an end excludes the padding)
 * </pre>
 */
public final class Sections {
  private final CheckedFile file;
  private final Arena arena;
  private final long bodyBytes;
  private final long[] ends;
  private int next;
  private long nextStart;

  /** The end of the body, once it has been copied in one piece. */
  private @Nullable MemorySegment rest;

  public Sections(CheckedFile file, Arena arena) {
    this.file = file;
    this.arena = arena;
    bodyBytes = file.size() - SealedFile.HEADER_BYTES - SealedFile.TRAILER_BYTES;
    long countAt = bodyBytes - Long.BYTES;
    long tableBytes = copy(countAt, Long.BYTES).get(Bits.LONG, 0) * Long.BYTES;
    ends = copy(countAt - tableBytes, tableBytes).toArray(Bits.LONG);
  }

  public long bodyBytes() {
    return bodyBytes;
  }

  /** Copies all further sections in one piece, which suits huge pages, and returns its size. */
  public long copyRest() {
    rest = copy(nextStart, bodyBytes - nextStart);
    return rest.byteSize();
  }

  public Region next() {
    return new Region(nextInMemory());
  }

  public long[] nextNumbers() {
    return nextInMemory().toArray(Bits.LONG);
  }

  /** A section that is read from the file as it is needed, for as long as that is open. */
  PagedSection nextOnDisk() {
    return new PagedSection(file, SealedFile.HEADER_BYTES + advance());
  }

  private MemorySegment nextInMemory() {
    long bytes = ends[next] - nextStart;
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
    MemorySegment copy = HugePages.allocate(arena, bytes);
    file.copyTo(SealedFile.HEADER_BYTES + start, copy);
    return copy;
  }
}
