package org.halvern.replication.peers;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import org.halvern.model.Fsync;
import org.halvern.replication.files.CheckpointFolder;
import org.halvern.replication.files.Checkpoints;
import org.halvern.replication.files.Checksums;
import org.halvern.replication.files.Disk;
import org.halvern.replication.files.Formats;
import org.halvern.replication.wire.FileInfo;
import org.halvern.replication.wire.Loan;
import org.halvern.replication.wire.Manifest;
import org.halvern.replication.wire.PeerReply;
import org.halvern.replication.wire.PeerRequest;
import org.halvern.replication.wire.Read;

/**
 * Copies a peer's checkpoint. Files gather in one folder under names that stand for their contents,
 * so a restart or a change of source keeps whatever is still right, and files that this replica
 * already has are not copied at all.
 */
public final class CatchUp {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final Path incoming;
  private final Peers peers;
  private final FileCopier copier;
  private final Checkpoints checkpoints;

  public CatchUp(Path incoming, Peers peers, FileCopier copier, Checkpoints checkpoints) {
    this.incoming = incoming;
    this.peers = peers;
    this.copier = copier;
    this.checkpoints = checkpoints;
  }

  /** The source's newest checkpoint, which it keeps while it is being copied. */
  public Optional<Loan> borrow(String source) {
    PeerReply reply = peers.call(source, PeerRequest.newBuilder().setLendCheckpoint(true), TIMEOUT);
    if (!reply.hasLoan()) {
      return Optional.empty();
    }
    Formats.require(reply.getLoan().getManifest().getFormat(), "the checkpoint of " + source);
    return Optional.of(reply.getLoan());
  }

  /** Gathers the wanted files that are here already, so that the old checkpoint may be deleted. */
  public void reuseLocalFiles(Manifest wanted) throws IOException {
    Set<String> names =
        wanted.getFilesList().stream().map(Checksums::contentName).collect(Collectors.toSet());
    for (Path leftOver : Disk.list(Disk.createFolder(incoming))) {
      if (!names.contains(FileCopier.targetName(leftOver))) {
        Files.delete(leftOver);
      }
    }
    Optional<CheckpointFolder> own = checkpoints.newest();
    if (own.isEmpty()) {
      return;
    }
    for (FileInfo info : own.get().manifest().getFilesList()) {
      Path file = own.get().file(info.getName());
      Path gathered = incoming.resolve(Checksums.contentName(info));
      if (names.contains(Checksums.contentName(info))
          && !Disk.exists(gathered)
          && isReadableAndIntact(file, info)) {
        Disk.link(file, gathered);
      }
    }
  }

  /** A file that cannot be read may be the very reason for the copy. */
  private static boolean isReadableAndIntact(Path file, FileInfo info) {
    try {
      return Checksums.matches(file, info);
    } catch (IOException e) {
      return false;
    }
  }

  /** Takes back what was gathered, after the replica's files were moved to {@code folder}. */
  public void takeBackFrom(Path folder) throws IOException {
    Path gathered = folder.resolve(incoming.getFileName());
    if (Disk.exists(gathered)) {
      Fsync.rename(gathered, incoming);
    }
  }

  public long missingBytes(Manifest wanted) {
    return wanted.getFilesList().stream()
        .mapToLong(
            file ->
                file.getBytes() - incoming.resolve(Checksums.contentName(file)).toFile().length())
        .sum();
  }

  /**
   * Copies the rest.
   *
   * @param onProgress told the bytes done so far; it may throw to stop
   */
  public void gather(String source, Loan loan, LongConsumer onProgress) throws IOException {
    Read from = Read.newBuilder().setCheckpointSerial(loan.getSerial()).build();
    Disk.createFolder(incoming);
    long doneBytes = 0;
    for (FileInfo info : loan.getManifest().getFilesList()) {
      AtomicLong progress = new AtomicLong(doneBytes);
      Path gathered = incoming.resolve(Checksums.contentName(info));
      copier.copy(
          source, from, info, gathered, bytes -> onProgress.accept(progress.addAndGet(bytes)));
      doneBytes += info.getBytes();
    }
  }

  /** Deletes what an unfinished copy has left. No copy may be under way. */
  public void abandon() throws IOException {
    Disk.delete(incoming);
  }

  /** Makes the gathered files the newest checkpoint. */
  public void install(Manifest wanted) throws IOException {
    CheckpointFolder draft = new CheckpointFolder(checkpoints.newDraft(), wanted);
    for (FileInfo info : wanted.getFilesList()) {
      Disk.link(incoming.resolve(Checksums.contentName(info)), draft.file(info.getName()));
    }
    CheckpointFolder.seal(draft.folder(), wanted);
    checkpoints.publish(draft.folder(), wanted);
    Disk.delete(incoming);
  }
}
