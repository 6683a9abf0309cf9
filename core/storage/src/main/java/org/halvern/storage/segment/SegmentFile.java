package org.halvern.storage.segment;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import org.halvern.storage.CorruptStoreException;
import org.halvern.storage.Deletions;
import org.halvern.storage.codec.CheckedFile;
import org.halvern.storage.codec.SealedFile;
import org.halvern.storage.codec.SectionReader;
import org.halvern.storage.files.FileRef;
import org.halvern.storage.files.StoreFiles;
import org.jspecify.annotations.Nullable;

/**
 * An open segment's file, and the memory for what is copied from it. No read depends on the checks
 * here: they only find out that the copy on disk needs repair.
 */
public final class SegmentFile implements AutoCloseable {
  private record Metadata(@Nullable Object identity, long bytes, FileTime modified) {}

  final FileRef ref;
  public final Path path;

  private final boolean owned;
  private final CheckedFile checked;

  @SuppressWarnings("MustBeClosedChecker") // Closing this closes it.
  private final Arena arena = Arena.ofShared();

  /** From just before the file was last verified. */
  private volatile Metadata verifiedAs;

  private volatile boolean closed;

  /** Verifies the file. If it is owned, closing deletes it, and so does a failure here. */
  SegmentFile(FileRef ref, Path path, boolean owned) {
    this.ref = ref;
    this.path = path;
    this.owned = owned;
    try {
      verifiedAs = StoreFiles.on(path, this::metadata);
      checked =
          StoreFiles.on(
              path,
              () ->
                  new CheckedFile(
                      path,
                      StoreFiles.SEGMENT,
                      (why, readError) -> new CorruptStoreException(path, why, readError)));
    } catch (RuntimeException e) {
      discard();
      throw e;
    }
  }

  SectionReader sections() {
    ref.expect(path, checked.checksum());
    return new SectionReader(checked, arena);
  }

  /** The sections again, all copied into the caller's arena. */
  public SectionReader sectionsInMemory(Arena into) {
    return new SectionReader(checked, into, true);
  }

  public void verify() {
    Metadata before = StoreFiles.on(path, this::metadata);
    ref.verify(path, StoreFiles.SEGMENT);
    verifiedAs = before;
  }

  /** Costs one system call, unless the file was written to, cut, replaced or deleted. */
  public void verifyIfTouched() {
    if (!StoreFiles.on(path, this::metadata).equals(verifiedAs)) {
      verify();
    }
  }

  private Metadata metadata() throws IOException {
    try {
      BasicFileAttributes file = Files.readAttributes(path, BasicFileAttributes.class);
      return new Metadata(file.fileKey(), file.size(), file.lastModifiedTime());
    } catch (NoSuchFileException e) {
      throw SealedFile.missing();
    }
  }

  @Override
  public void close() {
    try {
      checked.close();
    } finally {
      discard();
      closed = true;
    }
  }

  /** If so, an owned file is gone, or is known to {@link Deletions}. */
  public boolean isClosed() {
    return closed;
  }

  private void discard() {
    arena.close();
    if (owned) {
      Deletions.ofFile(path);
    }
  }
}
