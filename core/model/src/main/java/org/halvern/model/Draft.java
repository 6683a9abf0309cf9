package org.halvern.model;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;

/** A file that gets its real name only once it is whole. Closing deletes it if it has not. */
public record Draft(Path path) implements AutoCloseable {
  /** No command is silent for this long, so the writer of such a draft was killed. */
  private static final Duration ABANDONED_AFTER = Duration.ofHours(12);

  /** An empty one, which only its owner can read. Abandoned ones in that folder are deleted. */
  public static Draft in(Path folder) throws IOException {
    Path path = Files.createTempFile(folder, "draft-", ".partial");
    // It may hold patients' data, so not even a signal may leave it behind.
    path.toFile().deleteOnExit();
    // Both times are by the file system's clock, which may not be this machine's.
    long longAgo = path.toFile().lastModified() - ABANDONED_AFTER.toMillis();
    for (File other : allIn(folder)) {
      long written = other.lastModified();
      if (written > 0 && written < longAgo) {
        var _ = other.delete(); // Another user's is not ours to delete.
      }
    }
    return new Draft(path);
  }

  /** Those of any process, as far as the folder can be listed. */
  public static List<File> allIn(Path folder) {
    File[] drafts =
        folder
            .toAbsolutePath()
            .toFile()
            .listFiles((_, name) -> name.matches("draft-\\d+\\.partial"));
    return drafts == null ? List.of() : List.of(drafts);
  }

  /** Replaces the file in one step, and durably. */
  public void saveAs(Path file) throws IOException {
    Fsync.of(path);
    Fsync.rename(path, file);
  }

  /** The same without syncing, for a copy that is checked when read and can be made again. */
  public void cacheAs(Path file) throws IOException {
    Files.move(path, file, StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void close() throws IOException {
    Files.deleteIfExists(path);
  }
}
