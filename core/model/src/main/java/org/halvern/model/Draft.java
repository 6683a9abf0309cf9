package org.halvern.model;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** A file that gets its real name only once it is whole. Closing deletes it if it has not. */
public record Draft(Path path) implements AutoCloseable {
  /** An empty one, which only its owner can read. */
  public static Draft in(Path folder) throws IOException {
    return new Draft(Files.createTempFile(folder, "draft-", ".partial"));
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
