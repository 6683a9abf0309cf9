package org.halvern.replication.files;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.halvern.model.Fsync;
import org.halvern.node.Deadline;
import org.halvern.replication.wire.FileInfo;
import org.halvern.replication.wire.Loan;
import org.halvern.replication.wire.Manifest;
import org.jspecify.annotations.Nullable;

/**
 * A replica's checkpoints, each in a folder named for its serial number. Only the newest counts; an
 * older one stays while a peer is catching up from it.
 */
public final class Checkpoints {

  private static final String DRAFT_PREFIX = "draft-";

  private record Lent(long index, Deadline until) {}

  private final Path folder;
  private final Map<Long, Lent> loans = new HashMap<>();
  private final AtomicLong drafts = new AtomicLong();
  private volatile @Nullable CheckpointFolder newest;

  public Checkpoints(Path folder) {
    this.folder = folder;
  }

  public Optional<CheckpointFolder> newest() {
    return Optional.ofNullable(newest);
  }

  public long newestIndex() {
    return newest().map(CheckpointFolder::index).orElse(EntryId.NO_INDEX);
  }

  /** Finds the newest checkpoint on disk, without verifying its files. Nothing else may run. */
  public synchronized Optional<CheckpointFolder> load() throws IOException {
    newest = null;
    for (Path path : Disk.list(folder)) {
      if (serialOf(path) < 0) {
        Disk.delete(path);
      } else if (serialOf(path) == highestSerial()) {
        Fsync.of(folder); // Its publication may have failed at the sync.
        newest = CheckpointFolder.open(path);
      }
    }
    return newest();
  }

  /** Whether there is a checkpoint, readable or not. */
  public boolean anyOnDisk() throws IOException {
    return highestSerial() >= 0;
  }

  /** An empty folder to fill and {@link #publish}. */
  public Path newDraft() throws IOException {
    Path draft = Disk.createFolder(folder).resolve(DRAFT_PREFIX + drafts.incrementAndGet());
    Disk.delete(draft);
    Files.createDirectories(CheckpointFolder.stateFolder(draft));
    return draft;
  }

  /** Lists a draft's files, reading only those that the newest checkpoint does not share. */
  public List<FileInfo> describe(Path draft) throws IOException {
    Map<Object, FileInfo> known = new HashMap<>();
    CheckpointFolder previous = newest;
    if (previous != null) {
      for (FileInfo info : previous.manifest().getFilesList()) {
        Path file = previous.file(info.getName());
        if (info.hasXxh3() && Disk.exists(file)) {
          known.put(Files.getAttribute(file, "fileKey"), info);
        }
      }
    }
    Path state = CheckpointFolder.stateFolder(draft);
    List<FileInfo> files = new ArrayList<>();
    for (Path file : Disk.filesUnder(state)) {
      String name = state.relativize(file).toString();
      FileInfo same = known.get(Files.getAttribute(file, "fileKey"));
      files.add(
          same == null ? Checksums.describe(file, name) : same.toBuilder().setName(name).build());
    }
    return files;
  }

  /** Makes a sealed draft the newest checkpoint, unless there is one that goes further. */
  public synchronized void publish(Path draft, Manifest manifest) throws IOException {
    if (manifest.getIndex() < newestIndex()) {
      Disk.delete(draft);
      return;
    }
    Path target = folder.resolve(Long.toString(highestSerial() + 1));
    Fsync.rename(draft, target);
    newest = new CheckpointFolder(target, manifest);
  }

  /** The newest checkpoint, which is kept as long as it is being read. */
  public synchronized Optional<Loan> lend(Duration time) {
    CheckpointFolder lent = newest;
    if (lent == null) {
      return Optional.empty();
    }
    long serial = serialOf(lent.folder());
    loans.put(serial, new Lent(lent.index(), Deadline.after(time)));
    return Optional.of(Loan.newBuilder().setSerial(serial).setManifest(lent.manifest()).build());
  }

  /** Returns false if the loan has ended. */
  public synchronized boolean renew(long serial, Duration time) {
    return loans.computeIfPresent(serial, (_, lent) -> new Lent(lent.index(), Deadline.after(time)))
        != null;
  }

  public Path lentFile(long serial, String name) throws IOException {
    return Checksums.resolve(
        CheckpointFolder.stateFolder(folder.resolve(Long.toString(serial))), name);
  }

  public boolean isNewest(long serial) {
    return newest().filter(checkpoint -> serialOf(checkpoint.folder()) == serial).isPresent();
  }

  /**
   * Deletes the checkpoints that nobody needs.
   *
   * @return the index of the oldest one left, after which the log must be kept
   */
  public long prune() throws IOException {
    List<Path> unneeded = new ArrayList<>();
    long oldest;
    synchronized (this) {
      loans.values().removeIf(lent -> lent.until().passed());
      oldest = loans.values().stream().mapToLong(Lent::index).reduce(newestIndex(), Math::min);
      // A higher one, whose publication failed, counts only from the next start on.
      long current = newest().map(checkpoint -> serialOf(checkpoint.folder())).orElse(-1L);
      for (Path path : Disk.list(folder)) {
        long serial = serialOf(path);
        if (serial >= 0 && serial < current && !loans.containsKey(serial)) {
          unneeded.add(path);
        }
      }
    }
    for (Path path : unneeded) {
      Disk.delete(path);
    }
    return oldest;
  }

  public synchronized void deleteAll() throws IOException {
    newest = null;
    loans.clear();
    Disk.delete(folder);
  }

  private long highestSerial() throws IOException {
    return Disk.list(folder).stream().mapToLong(Checkpoints::serialOf).max().orElse(-1);
  }

  private static long serialOf(Path checkpoint) {
    String name = String.valueOf(checkpoint.getFileName());
    return name.matches("[0-9]{1,18}") ? Long.parseLong(name) : -1;
  }
}
