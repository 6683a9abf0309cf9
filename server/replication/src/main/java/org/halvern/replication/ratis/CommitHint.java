package org.halvern.replication.ratis;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.apache.ratis.server.protocol.TermIndex;
import org.halvern.replication.files.Disk;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The last entry that this replica has applied, as its term and index in two big-endian longs. A
 * replica that restarts alone replays its log that far. The file is never synced: it counts only if
 * the log has that very entry, and a stale one just leaves more for the next leader to commit.
 */
final class CommitHint implements AutoCloseable {
  private static final int BYTES = 2 * Long.BYTES;

  private final Path path;

  /** Not a channel, which an interrupt would close. */
  private @Nullable RandomAccessFile file;

  private TermIndex newest = TermIndex.INITIAL_VALUE;
  private boolean closed;

  CommitHint(Path path) {
    this.path = path;
  }

  synchronized Optional<TermIndex> read() throws IOException {
    if (!Disk.exists(path) || Files.size(path) != BYTES) {
      return Optional.empty();
    }
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(path));
    return Optional.of(TermIndex.valueOf(bytes.getLong(), bytes.getLong()));
  }

  /** Keeps the file from going back while the log is replayed up to this entry. */
  synchronized void startAt(TermIndex entry) {
    newest = entry;
  }

  synchronized void raise(TermIndex applied) {
    if (closed || applied.getIndex() <= newest.getIndex()) {
      return;
    }
    newest = applied;
    try {
      if (file == null) {
        file = new RandomAccessFile(path.toFile(), "rw");
      }
      file.seek(0);
      file.write(
          ByteBuffer.allocate(BYTES)
              .putLong(applied.getTerm())
              .putLong(applied.getIndex())
              .array());
    } catch (IOException e) {
      LoggerFactory.getLogger(CommitHint.class).debug("Could not write {}", path, e);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    closed = true;
    if (file != null) {
      file.close();
    }
  }
}
