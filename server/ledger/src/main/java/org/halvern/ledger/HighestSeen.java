package org.halvern.ledger;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.halvern.ledger.wire.LedgerMethods;
import org.halvern.ledger.wire.Point;
import org.halvern.ledger.wire.Seen;
import org.halvern.model.Envelope;
import org.halvern.model.Fsync;
import org.halvern.model.Refusal;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The furthest place in the ledger's log that this node has been told of. It goes with each
 * request, so that a ledger which has forgotten it cannot answer. It can be synced to a file, so
 * that the node stays a witness through a power cut.
 *
 * <p>The file is rewritten in place, within one sector, in big-endian order: format 3 as an int;
 * position, hash and seal as longs; the epoch as an int; the position and hash in the site's own
 * log, and the ended pact, as longs; and the CRC-32C of all that. Format 1 ends after the seal, and
 * format 2 lacks the pact.
 */
final class HighestSeen {
  private static final Logger LOG = LoggerFactory.getLogger(HighestSeen.class);
  private static final int FORMAT = 3;
  private static final List<Integer> BYTES_OF_EACH_FORMAT = List.of(32, 52, 60);
  private static final int FILE_BYTES = BYTES_OF_EACH_FORMAT.getLast();

  private final Path file;
  private volatile Seen seen = Seen.getDefaultInstance();
  private Seen saved;
  private boolean failing;

  HighestSeen(Path file) throws IOException {
    this.file = file;
    byte[] bytes = Files.isRegularFile(file) ? Files.readAllBytes(file) : new byte[0];
    ByteBuffer fields = ByteBuffer.wrap(bytes);
    int format = BYTES_OF_EACH_FORMAT.indexOf(bytes.length) + 1;
    if (format > 0 && Envelope.open(bytes).isPresent() && fields.getInt() == format) {
      Seen.Builder read =
          Seen.newBuilder()
              .setPosition(fields.getLong())
              .setHash(fields.getLong())
              .setSeal(fields.getLong());
      if (format > 1) {
        read.setEpoch(fields.getInt())
            .setCovered(Point.newBuilder().setPosition(fields.getLong()).setHash(fields.getLong()));
      }
      seen = read.setEndedPact(format > 2 ? fields.getLong() : 0).build();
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
    if (later || coversMore || told.getEndedPact() > seen.getEndedPact()) {
      seen =
          (later ? told : seen)
              .toBuilder()
                  .setCovered((coversMore ? told : seen).getCovered())
                  .setEndedPact(Math.max(told.getEndedPact(), seen.getEndedPact()))
                  .build();
    }
  }

  /** Unlike a mark, this counts only once it is on disk. */
  synchronized void endPact(long number) {
    raise(Seen.newBuilder().setEndedPact(number).build());
    sync();
    if (saved.getEndedPact() < number) {
      throw new Refusal(Refusal.Kind.UNAVAILABLE, "it cannot write to its disk");
    }
  }

  synchronized void sync() {
    if (seen.equals(saved)) {
      return;
    }
    ByteBuffer bytes = ByteBuffer.allocate(FILE_BYTES - Integer.BYTES).putInt(FORMAT);
    bytes
        .putLong(seen.getPosition())
        .putLong(seen.getHash())
        .putLong(seen.getSeal())
        .putInt(seen.getEpoch());
    bytes.putLong(seen.getCovered().getPosition()).putLong(seen.getCovered().getHash());
    bytes.putLong(seen.getEndedPact());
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
  }
}
