package org.halvern.storage.codec;

import java.lang.foreign.MemorySegment;

/**
 * Hands out the sections of a mapped body in the order in which they were written.
 *
 * <pre>
 * body = (section, padded to 8 bytes)* end:u64* count:u64     (an end excludes the padding)
 * </pre>
 */
public final class Sections {
  private final MemorySegment body;
  private long nextEntry;
  private long nextStart;

  public Sections(MemorySegment body) {
    this.body = body;
    long countAt = body.byteSize() - Long.BYTES;
    nextEntry = countAt - body.get(Bits.LONG, countAt) * Long.BYTES;
  }

  public Region next() {
    return new Region(nextSlice());
  }

  private MemorySegment nextSlice() {
    long end = body.get(Bits.LONG, nextEntry);
    MemorySegment section = body.asSlice(nextStart, end - nextStart);
    nextEntry += Long.BYTES;
    nextStart = (end + Long.BYTES - 1) & -Long.BYTES;
    return section;
  }

  public long[] nextNumbers() {
    return nextSlice().toArray(Bits.LONG);
  }

  /** The size of the sections handed out so far. */
  public long bytesRead() {
    return nextStart;
  }
}
