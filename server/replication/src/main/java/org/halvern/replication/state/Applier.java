package org.halvern.replication.state;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import org.halvern.replication.Applied;
import org.halvern.replication.LogEntry;
import org.halvern.replication.Mark;
import org.halvern.replication.ReplicatedState;
import org.halvern.replication.files.CheckpointFolder;
import org.halvern.replication.files.Checkpoints;
import org.halvern.replication.files.Checksums;
import org.halvern.replication.files.Disk;
import org.halvern.replication.files.EntryId;
import org.halvern.replication.files.MarkHistory;
import org.halvern.replication.peers.Attachments;
import org.halvern.replication.peers.Waits;
import org.halvern.replication.wire.Command;
import org.halvern.replication.wire.FileInfo;

/** The only caller of the {@link ReplicatedState}: it gives entries their marks, in order. */
public final class Applier {
  /**
   * How far the state has got.
   *
   * @param last the last log entry taken in, which may be one of Ratis's own
   * @param configuration Ratis's entry with the members as of then
   * @param bytes the commands and attachments applied since the state was restored
   */
  public record Progress(EntryId last, MarkHistory history, ByteString configuration, long bytes) {
    static final Progress NONE = new Progress(EntryId.NONE, MarkHistory.EMPTY, ByteString.EMPTY, 0);
  }

  /** A state frozen for a checkpoint. */
  public record Frozen(Progress progress, ReplicatedState.Capture capture) {}

  private final ReplicatedState state;
  private final Attachments attachments;
  private final Checkpoints checkpoints;
  private final Provenance provenance;
  private final Digests digests;
  private final FormatSwitch formatSwitch;
  private final ReentrantLock stateLock = new ReentrantLock();
  private final ReentrantLock waitLock = new ReentrantLock();
  private final Condition advanced = waitLock.newCondition();
  private volatile Progress progress = Progress.NONE;

  /** False while the state may hold part of an entry. */
  private boolean consistent;

  Applier(
      ReplicatedState state,
      Attachments attachments,
      Checkpoints checkpoints,
      Provenance provenance,
      Digests digests,
      FormatSwitch formatSwitch) {
    this.formatSwitch = formatSwitch;
    this.digests = digests;
    this.provenance = provenance;
    this.state = state;
    this.attachments = attachments;
    this.checkpoints = checkpoints;
  }

  public Progress progress() {
    return progress;
  }

  /** Goes back to the newest checkpoint, or to nothing. */
  public void restore() throws IOException {
    stateLock.lock();
    try {
      consistent = false;
      progress = Progress.NONE;
      Optional<CheckpointFolder> newest = checkpoints.newest();
      if (newest.isPresent()) {
        CheckpointFolder from = newest.get();
        formatSwitch.learnFromHistory(from.manifest().getFormat());
        Path files = Files.createDirectories(CheckpointFolder.stateFolder(from.folder()));
        state.restore(files, from.history().mark());
        ByteString configuration = from.manifest().getRaftConfiguration();
        publish(new Progress(from.lastEntry(), from.history(), configuration, 0));
      } else {
        Path empty = checkpoints.newDraft();
        state.restore(CheckpointFolder.stateFolder(empty), Mark.START);
        Disk.delete(empty);
      }
      consistent = true;
    } finally {
      stateLock.unlock();
    }
  }

  public Applied apply(EntryId at, Command command) throws IOException {
    stateLock.lock();
    try {
      formatSwitch.learnFromHistory(command.getFormat());
      Progress before = progress;
      MarkHistory history = before.history();
      byte[] result = {};
      if (!command.hasBarrier()) {
        history = history.extend(command.getRun(), at.term());
        consistent = false;
        result = state.apply(entry(history.mark(), command));
        consistent = true;
      } else if (command.getTakeDigest()) {
        digests.take(at.index(), state);
      }
      long bytes = command.getSerializedSize() + Checksums.totalBytes(command.getAttachmentsList());
      publish(new Progress(at, history, before.configuration(), before.bytes() + bytes));
      return new Applied(history.mark(), ByteBuffer.wrap(result));
    } finally {
      stateLock.unlock();
    }
  }

  /** Passes one of Ratis's own entries; {@code configuration} if it changes the members. */
  public void skip(EntryId at, Optional<ByteString> configuration) {
    Progress before = progress;
    progress =
        new Progress(
            at, before.history(), configuration.orElse(before.configuration()), before.bytes());
  }

  public Frozen freeze() throws IOException {
    stateLock.lock();
    try {
      if (!consistent) {
        throw new IOException("the state failed, and is about to be restored");
      }
      Progress now = progress;
      return new Frozen(now, state.capture(now.history().mark()));
    } finally {
      stateLock.unlock();
    }
  }

  /** Waits at most {@code time} for the position to be applied. */
  public void awaitPosition(long position, Duration time) {
    waitLock.lock();
    try {
      long nanos = time.toNanos();
      while (nanos > 0 && progress.history().position() < position) {
        nanos = advanced.awaitNanos(nanos);
      }
    } catch (InterruptedException e) {
      throw Waits.interrupted();
    } finally {
      waitLock.unlock();
    }
  }

  private LogEntry entry(Mark mark, Command command) throws IOException {
    List<Path> files = new ArrayList<>();
    for (FileInfo file : command.getAttachmentsList()) {
      files.add(attachments.path(file.getName()));
    }
    ByteBuffer bytes =
        command.hasInLastAttachment()
            ? ByteBuffer.wrap(Files.readAllBytes(files.removeLast()))
            : command.getInline().asReadOnlyByteBuffer();
    return new LogEntry(mark, bytes, files);
  }

  private void publish(Progress next) {
    provenance.learn(next.history());
    progress = next;
    waitLock.lock();
    try {
      advanced.signalAll();
    } finally {
      waitLock.unlock();
    }
  }
}
