package org.halvern.storage.codec;

import com.carrotsearch.hppc.IntArrayList;
import java.io.EOFException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import org.halvern.model.Envelope;
import org.jspecify.annotations.Nullable;

/**
 * A {@link SealedFile} that gives out only the bytes that were written, whatever happens to it on
 * disk. The pass that verifies the whole file also takes a checksum of each page. Every later read
 * copies whole pages and checks the copy, so nothing can change between the check and the use.
 *
 * <p>It is not mapped, since a mapping shows changes and turns a short file into a signal. Nor is
 * it a channel, which one reader's interrupt would close for all. Safe for many threads.
 */
public final class CheckedFile implements AutoCloseable {
  static final int PAGE_SHIFT = 11;
  static final int PAGE_BYTES = 1 << PAGE_SHIFT;
  private static final int PAGES_PER_READ = 32;

  /** Turns a problem that a read finds into the exception for it to throw. */
  @FunctionalInterface
  public interface Failure {
    /**
     * @param readError null if the file is known to have changed
     */
    RuntimeException of(String problem, @Nullable IOException readError);
  }

  private final Failure failure;
  private final IntArrayList pageChecksums = new IntArrayList();
  private final int checksum;
  private final RandomAccessFile file;
  private long size;
  private boolean closed;

  /** Verifies the whole file. */
  public CheckedFile(Path path, SealedFile.Format format, Failure failure) throws IOException {
    this.failure = failure;
    checksum = SealedFile.verify(path, format, this::notePages);
    pageChecksums.trimToSize();
    try {
      file = new RandomAccessFile(path.toFile(), "r");
    } catch (FileNotFoundException e) {
      throw Files.exists(path) ? e : SealedFile.missing();
    }
  }

  private void notePages(byte[] chunk, int length) {
    for (int at = 0; at < length; at += PAGE_BYTES) {
      pageChecksums.add(checksumOfPage(chunk, at, length));
    }
    size += length;
  }

  public int checksum() {
    return checksum;
  }

  int version() {
    return SealedFile.versionIn(page(0));
  }

  long size() {
    return size;
  }

  /** Fills the target with the bytes from an offset on. */
  void copyTo(long offset, MemorySegment target) {
    long end = offset + target.byteSize();
    long first = offset & -PAGE_BYTES;
    int pages = Math.clamp(Math.ceilDiv(end - first, PAGE_BYTES), 1, PAGES_PER_READ);
    byte[] chunk = new byte[pages * PAGE_BYTES];
    for (long at = first; at < end; at += chunk.length) {
      read(at, chunk);
      long from = Math.max(at, offset);
      int length = (int) (Math.min(at + chunk.length, end) - from);
      MemorySegment.copy(
          chunk, (int) (from - at), target, ValueLayout.JAVA_BYTE, from - offset, length);
    }
  }

  byte[] page(int number) {
    byte[] page = new byte[PAGE_BYTES];
    read((long) number << PAGE_SHIFT, page);
    return page;
  }

  /** Reads as many pages as fit the target and the file. */
  private void read(long offset, byte[] pages) {
    int length = (int) Math.min(pages.length, size - offset);
    readUnchecked(offset, pages, length);
    for (int at = 0; at < length; at += PAGE_BYTES) {
      int expected = pageChecksums.get((int) ((offset + at) >>> PAGE_SHIFT));
      if (checksumOfPage(pages, at, length) != expected) {
        throw failure.of("the page at byte " + (offset + at) + " has changed", null);
      }
    }
  }

  private synchronized void readUnchecked(long offset, byte[] target, int length) {
    if (closed) {
      throw new IllegalStateException("the file is closed");
    }
    try {
      file.seek(offset);
      file.readFully(target, 0, length);
    } catch (EOFException e) {
      throw failure.of("it ends within the pages from byte " + offset, null);
    } catch (IOException e) {
      throw failure.of("the page at byte " + offset + " cannot be read: " + e, e);
    }
  }

  private static int checksumOfPage(byte[] pages, int at, int end) {
    return Envelope.checksum(pages, at, Math.min(PAGE_BYTES, end - at));
  }

  @Override
  public synchronized void close() {
    closed = true;
    try {
      file.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
