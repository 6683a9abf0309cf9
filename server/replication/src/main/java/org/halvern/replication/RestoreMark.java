package org.halvern.replication;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.halvern.model.Fsync;
import org.halvern.replication.files.Disk;

/** Says that a node's data came from a backup, and has yet to be shown to be whole. */
public record RestoreMark(Path dataDir) {
  void leave() throws IOException {
    Disk.replace(file(), UUID.randomUUID().toString().getBytes(StandardCharsets.UTF_8));
  }

  /** Tells one restore from another; 0 if there is no mark. A damaged file still counts. */
  public long id() throws IOException {
    return Disk.exists(file())
        ? Hashing.sha256().hashBytes(Files.readAllBytes(file())).asLong() | 1
        : 0;
  }

  public void remove() throws IOException {
    Files.deleteIfExists(file());
    Fsync.of(dataDir);
  }

  private Path file() {
    return dataDir.resolve("restored");
  }
}
