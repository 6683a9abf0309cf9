package org.halvern.ledger;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.halvern.ledger.wire.Seen;
import org.halvern.model.Fsync;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The furthest place in the ledger's log that this node has been told of. It goes with each
 * request, so that a ledger which has forgotten it cannot answer. A site replica also syncs it to a
 * file before using the answer, and so stays a witness through a power cut.
 *
 * <p>The file is rewritten in place, within one sector: format 1, position, hash, seal and the
 * CRC-32C of those, as a big-endian int, three longs and an int.
 */
final class HighestSeen {
  private static final Logger LOG = LoggerFactory.getLogger(HighestSeen.class);
  private static final int FORMAT = 1;
  private static final int CHECKED_BYTES = Integer.BYTES + 3 * Long.BYTES;
  private static final int FILE_BYTES = CHECKED_BYTES + Integer.BYTES;

  private final @Nullable Path file;
  private volatile Seen seen = Seen.getDefaultInstance();
  private boolean failing;

  /** Kept in memory alone. */
  HighestSeen() {
    file = null;
  }

  HighestSeen(Path file) throws IOException {
    this.file = file;
    byte[] bytes = Files.isRegularFile(file) ? Files.readAllBytes(file) : new byte[0];
    ByteBuffer fields = ByteBuffer.wrap(bytes);
    if (bytes.length == FILE_BYTES
        && fields.getInt(CHECKED_BYTES) == checksum(bytes)
        && fields.getInt() == FORMAT) {
      seen =
          Seen.newBuilder()
              .setPosition(fields.getLong())
              .setHash(fields.getLong())
              .setSeal(fields.getLong())
              .build();
    } else {
      if (bytes.length > 0) {
        LOG.warn("{} is damaged; the ledger's next answer replaces it", file);
      }
      Files.write(file, new byte[0]);
      Fsync.of(file.toAbsolutePath().resolveSibling("."));
    }
  }

  Seen get() {
    return seen;
  }

  synchronized void raise(Seen later) {
    if (later.getPosition() > seen.getPosition()) {
      seen = later;
      if (file != null) {
        save(file);
      }
    }
  }

  private void save(Path target) {
    ByteBuffer bytes = ByteBuffer.allocate(FILE_BYTES).putInt(FORMAT);
    bytes.putLong(seen.getPosition()).putLong(seen.getHash()).putLong(seen.getSeal());
    bytes.putInt(checksum(bytes.array())).flip();
    try (FileChannel channel = FileChannel.open(target, CREATE, WRITE)) {
      channel.write(bytes);
      channel.force(false);
      failing = false;
    } catch (IOException e) {
      // The answer is true all the same; this node is just a weaker witness until it can write.
      if (!failing) {
        LOG.warn("Could not write {}", target, e);
      }
      failing = true;
    }
  }

  private static int checksum(byte[] bytes) {
    return Hashing.crc32c().hashBytes(bytes, 0, CHECKED_BYTES).asInt();
  }
}
