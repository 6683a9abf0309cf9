package org.halvern.replication.peers;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.halvern.replication.DiskSpace;
import org.halvern.replication.files.Checksums;
import org.halvern.replication.files.Disk;
import org.halvern.replication.wire.FileInfo;
import org.halvern.replication.wire.PeerReply;
import org.halvern.replication.wire.PeerRequest;
import org.halvern.replication.wire.Read;

/** Copies a file from a peer in chunks: in bounded memory, verified, synced and resumable. */
public final class FileCopier {
  public static final int CHUNK_BYTES = 1 << 20;
  private static final int CHUNKS_IN_FLIGHT = 4;

  /** One large sync at the end would stall the log's syncs on the same disk. */
  private static final long SYNC_EVERY_BYTES = 32 << 20;

  private static final Duration CHUNK_TIMEOUT = Duration.ofSeconds(15);

  private static final String PARTIAL_SUFFIX = ".partial";

  private final Peers peers;
  private final DiskSpace space;

  public FileCopier(Peers peers, DiskSpace space) {
    this.peers = peers;
    this.space = space;
  }

  /** The serving side. */
  public static ByteString readChunk(Path file, long offset) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      ByteBuffer chunk = ByteBuffer.allocate(Math.clamp(channel.size() - offset, 0, CHUNK_BYTES));
      while (chunk.hasRemaining() && channel.read(chunk, offset + chunk.position()) > 0) {}
      return UnsafeByteOperations.unsafeWrap(chunk.flip());
    }
  }

  /** Where a file lies until it is verified and synced. */
  static Path partialOf(Path target) {
    return target.resolveSibling(target.getFileName() + PARTIAL_SUFFIX);
  }

  /** The name that a file has, or will have once it is whole. */
  static String targetName(Path file) {
    String name = String.valueOf(file.getFileName());
    return name.endsWith(PARTIAL_SUFFIX) ? MoreFiles.getNameWithoutExtension(file) : name;
  }

  /**
   * Makes {@code target}, from what an earlier try left if it can. The caller syncs its folder.
   *
   * @param onChunk told of each chunk's size; it may throw to stop the copy
   */
  void copy(String source, Read from, FileInfo info, Path target, LongConsumer onChunk)
      throws IOException {
    if (Checksums.matches(target, info)) {
      return;
    }
    Path partial = partialOf(target);
    long offset = takeOver(partial);
    boolean resumed = offset > 0;
    space.requireRoomFor(info.getBytes() - offset);
    try (FileChannel out =
        FileChannel.open(partial, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
      Deque<CompletableFuture<PeerReply>> inFlight = new ArrayDeque<>();
      long asked = offset;
      long synced = offset;
      while (offset < info.getBytes()) {
        for (;
            asked < info.getBytes() && inFlight.size() < CHUNKS_IN_FLIGHT;
            asked += CHUNK_BYTES) {
          Read read = from.toBuilder().setName(info.getName()).setOffset(asked).build();
          inFlight.add(
              peers.send(source, PeerRequest.newBuilder().setRead(read).build(), CHUNK_TIMEOUT));
        }
        ByteBuffer chunk =
            peers.await(source, inFlight.remove(), CHUNK_TIMEOUT).getChunk().asReadOnlyByteBuffer();
        int bytes = chunk.remaining();
        if (bytes != Math.min(CHUNK_BYTES, info.getBytes() - offset)) {
          break; // The source's file has the wrong size, which fails the check below.
        }
        while (chunk.hasRemaining()) {
          out.write(chunk);
        }
        offset += bytes;
        if (offset - synced >= SYNC_EVERY_BYTES) {
          out.force(false);
          synced = offset;
          space.requireRoomFor(0);
        }
        onChunk.accept(bytes);
      }
      out.force(true);
    }
    if (Checksums.matches(partial, info)) {
      Files.move(partial, target, StandardCopyOption.ATOMIC_MOVE);
      return;
    }
    Files.delete(partial);
    if (resumed) {
      copy(source, from, info, target, onChunk);
    } else {
      var _ = peers.send(source, PeerRequest.newBuilder().setScrub(true).build(), CHUNK_TIMEOUT);
      throw new IOException(info.getName() + " from " + source + " fails its checksum");
    }
  }

  /**
   * Moves what an earlier try left into a new file, and returns its size. That try may have failed
   * at a sync, and the bytes that it did not write would stay readable but never be written.
   */
  private long takeOver(Path partial) throws IOException {
    if (!Disk.exists(partial)) {
      return 0;
    }
    long bytes = Files.size(partial);
    try (InputStream earlier = Files.newInputStream(partial)) {
      Files.delete(partial);
      return space.hasRoomFor(bytes) ? Files.copy(earlier, partial) : 0;
    }
  }
}
