package org.halvern.ledger;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.halvern.ledger.wire.LedgerMethods;
import org.halvern.ledger.wire.Point;
import org.halvern.ledger.wire.Seen;
import org.halvern.model.Envelope;
import org.halvern.model.Fsync;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The furthest place in the ledger's log that this node has been told of. It goes with each
 * request, so that a ledger which has forgotten it cannot answer. It can be synced to a file, so
 * that the node stays a witness through a power cut.
 *
 * <p>The file is rewritten in place, within one sector, in big-endian order: format 2 as an int;
 * position, hash and seal as longs; the epoch as an int; the position and hash in the site's own
 * log as longs; and the CRC-32C of all that. Format 1 ends after the seal.
 */
final class HighestSeen {
  private static final Logger LOG = LoggerFactory.getLogger(HighestSeen.class);
  private static final int FORMAT = 2;
  private static final int FIRST_FORMAT_BYTES = 2 * Integer.BYTES + 3 * Long.BYTES;
  private static final int FILE_BYTES = 3 * Integer.BYTES + 5 * Long.BYTES;

  private final Path file;
  private volatile Seen seen = Seen.getDefaultInstance();
  private Seen saved;
  private boolean failing;

  HighestSeen(Path file) throws IOException {
    this.file = file;
    byte[] bytes = Files.isRegularFile(file) ? Files.readAllBytes(file) : new byte[0];
    ByteBuffer fields = ByteBuffer.wrap(bytes);
    int format = bytes.length == FILE_BYTES ? FORMAT : 1;
    if ((bytes.length == FILE_BYTES || bytes.length == FIRST_FORMAT_BYTES)
        && Envelope.open(bytes).isPresent()
        && fields.getInt() == format) {
      Seen.Builder read =
          Seen.newBuilder()
              .setPosition(fields.getLong())
              .setHash(fields.getLong())
              .setSeal(fields.getLong());
      if (format == FORMAT) {
        read.setEpoch(fields.getInt())
            .setCovered(Point.newBuilder().setPosition(fields.getLong()).setHash(fields.getLong()));
      }
      seen = read.build();
    } else if (bytes.length > 0) {
      LOG.warn("{} is damaged; the ledger's next answer replaces it", file);
      Files.write(file, new byte[0]);
    }
    saved = seen;
  }

  Seen get() {
    return seen;
  }

  synchronized void raise(Seen told) {
    boolean later = LedgerMethods.SEEN_ORDER.compare(told, seen) > 0;
    boolean coversMore =
        told.hasCovered()
            && (later || told.getCovered().getPosition() > seen.getCovered().getPosition());
    if (later || coversMore) {
      seen =
          (later ? told : seen)
              .toBuilder().setCovered((coversMore ? told : seen).getCovered()).build();
    }
  }

  /** Returns whether the mark is now on disk. */
  synchronized boolean sync() {
    if (seen.equals(saved)) {
      return true;
    }
    ByteBuffer bytes = ByteBuffer.allocate(FILE_BYTES - Integer.BYTES).putInt(FORMAT);
    bytes
        .putLong(seen.getPosition())
        .putLong(seen.getHash())
        .putLong(seen.getSeal())
        .putInt(seen.getEpoch());
    bytes.putLong(seen.getCovered().getPosition()).putLong(seen.getCovered().getHash());
    try (FileChannel channel = FileChannel.open(file, CREATE, WRITE)) {
      boolean isNew = channel.size() == 0;
      channel.write(ByteBuffer.wrap(Envelope.seal(bytes.array())));
      channel.force(false);
      if (isNew) {
        Fsync.of(file.toAbsolutePath().resolveSibling("."));
      }
      saved = seen;
      failing = false;
    } catch (IOException e) {
      // The mark stays in memory, so this node forgets it only if it restarts before it can write.
      if (!failing) {
        LOG.warn("Could not write {}", file, e);
      }
      failing = true;
    }
    return !failing;
  }
}
