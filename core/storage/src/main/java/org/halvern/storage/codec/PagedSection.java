package org.halvern.storage.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * A section that stays on disk. It keeps the last few checked pages, so that reading in order costs
 * one system call a page. Safe for many threads.
 */
final class PagedSection implements BitFields {
  private static final int PAGES_KEPT = 8;
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** Its fields are final, so threads share it without a lock. */
  @SuppressWarnings("ArrayRecordComponent") // Pages are never compared.
  private record Page(int number, byte[] bytes) {}

  private final CheckedFile file;
  private final long start;
  private final @Nullable Page[] kept;

  /** The start is a multiple of eight, so that no word lies in two pages. */
  PagedSection(CheckedFile file, long start) {
    this(file, start, PAGES_KEPT);
  }

  private PagedSection(CheckedFile file, long start, int pagesKept) {
    this.file = file;
    this.start = start;
    kept = new Page[pagesKept];
  }

  /** The same section, for a reader in order whose pages no other may push out. */
  PagedSection forOnePass() {
    return new PagedSection(file, start, 2);
  }

  @Override
  public long field(long bitOffset, long mask) {
    long at = start + (bitOffset >>> 3);
    if ((at & (CheckedFile.PAGE_BYTES - 1)) <= CheckedFile.PAGE_BYTES - Long.BYTES) {
      return (wordAt(at) >>> (bitOffset & 7)) & mask;
    }
    long lastWord = at & -Long.BYTES;
    int shift = (int) bitOffset & 63;
    return (wordAt(lastWord) >>> shift | wordAt(lastWord + Long.BYTES) << -shift) & mask;
  }

  private long wordAt(long at) {
    int number = (int) (at >>> CheckedFile.PAGE_SHIFT);
    Page page = kept[number & (kept.length - 1)];
    if (page == null || page.number != number) {
      page = new Page(number, file.page(number));
      kept[number & (kept.length - 1)] = page;
    }
    return (long) WORDS.get(page.bytes, (int) at & (CheckedFile.PAGE_BYTES - 1));
  }
}
