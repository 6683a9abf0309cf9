package org.halvern.replication.membership;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;
import org.halvern.node.Deadline;
import org.halvern.node.work.NodeThreads;
import org.halvern.replication.Backup;
import org.halvern.replication.CorruptFileException;
import org.halvern.replication.ReplicatedState;
import org.halvern.replication.files.CheckpointFolder;
import org.halvern.replication.files.Checksums;
import org.halvern.replication.files.Disk;
import org.halvern.replication.ratis.MemberLog;
import org.halvern.replication.ratis.RaftFolder;
import org.halvern.replication.ratis.RatisMember;
import org.halvern.replication.state.Applier;
import org.halvern.replication.state.ReplicaContext;
import org.halvern.replication.wire.FileInfo;
import org.halvern.replication.wire.Manifest;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes checkpoints, frees what they make unnecessary, and looks for corruption. */
final class Checkpointer {
  private static final Logger LOG = LoggerFactory.getLogger(Checkpointer.class);

  /** Ratis keeps about 100 bytes of heap for each entry in its log, however small. */
  private static final long CHECKPOINT_ENTRIES = 50_000;

  private static final long MAX_KEPT_LOG_BYTES = 512 << 20;
  private static final Duration PRUNE_PERIOD = Duration.ofSeconds(10);
  private static final Duration SCRUB_PERIOD = Duration.ofHours(24);

  /** Checkpoints take at most a fifth of the time, however large the state is. */
  private static final int REST_PER_WORK = 4;

  private final ReplicaContext context;
  private final RaftFolder raftFolder;

  /** Held for all work, so that a state is never restored while it is being written. */
  private final ReentrantLock working = new ReentrantLock();

  private final AtomicBoolean scheduled = new AtomicBoolean();
  private volatile @Nullable RatisMember member;
  private volatile boolean requested;
  private volatile long toForget;
  private volatile long checkpointedBytes;
  private volatile Deadline nextCheckpoint = Deadline.now();
  private volatile Deadline nextPrune = Deadline.now();
  private volatile Deadline nextScrub = Deadline.after(SCRUB_PERIOD);

  Checkpointer(ReplicaContext context, RaftFolder raftFolder) {
    this.raftFolder = raftFolder;
    this.context = context;
  }

  void requestCheckpoint() {
    requested = true;
  }

  void forgetHistory(long position) {
    if (position != toForget) {
      toForget = position;
      nextPrune = Deadline.now();
    }
  }

  /** The last request to forget history that is known to have been met. */
  long forgotten() {
    try {
      return raftFolder.forgotten();
    } catch (IOException unread) {
      return Long.MIN_VALUE;
    }
  }

  void requestScrub() {
    nextScrub = Deadline.now();
  }

  void resume(RatisMember started) {
    // In another history, the last request could pass for later ones.
    toForget = 0;
    checkpointedBytes = 0;
    member = started;
  }

  /** Returns once no work is under way. */
  void pause() {
    member = null; // Work that has not begun is skipped.
    working.lock();
    try {
      nextPrune = Deadline.now();
    } finally {
      working.unlock();
    }
  }

  /** Starts whatever is due, in the background. */
  void checkPeriodically() {
    boolean due = isCheckpointDue() || nextPrune.passed() || nextScrub.passed();
    if (due && member != null && scheduled.compareAndSet(false, true)) {
      NodeThreads.start("replica-checkpointer", this::work);
    }
  }

  CheckpointFolder linkNewest(Path backup) throws IOException {
    working.lock();
    try {
      RatisMember running = member;
      if (running == null) {
        throw new IOException("the replica is restarting");
      }
      if (!Disk.list(Disk.createFolder(backup)).isEmpty()) {
        throw new IOException(backup + " is not empty");
      }
      long checkpointed =
          context.checkpoints().newest().map(newest -> newest.history().position()).orElse(0L);
      // A checkpoint links what is on disk, and writes only the rest, which the reserve is for.
      if (!context.space().isFull()
          || checkpointed < context.applier().progress().history().position()) {
        checkpoint(running);
      }
      CheckpointFolder newest =
          context
              .checkpoints()
              .newest()
              .orElseThrow(() -> new IOException("the group is not formed"));
      return newest.linkTo(backup);
    } finally {
      working.unlock();
    }
  }

  /** A backup that writes nothing. Its reading fails if a later checkpoint replaces the files. */
  Backup nameNewestAndLog() throws IOException {
    working.lock();
    try {
      RatisMember running = member;
      if (running == null || toForget > raftFolder.forgotten()) {
        throw new IOException("the replica is restarting, or its files still hold what was erased");
      }
      SortedMap<String, Path> files = new TreeMap<>();
      Optional<CheckpointFolder> newest = context.checkpoints().newest();
      if (newest.isPresent()) {
        newest.get().verify();
        files.putAll(Backup.filesOf(newest.get().folder()));
      }
      Applier.Progress applied = context.applier().progress();
      MemberLog.Excerpt log =
          running
              .entries()
              .excerpt(context.checkpoints().newestIndex() + 1, applied.last().index());
      for (FileInfo attachment : log.attachments()) {
        Path file = context.attachments().path(attachment.getName());
        if (!Checksums.matches(file, attachment)) {
          throw new CorruptFileException(file, "is missing or fails its checksum");
        }
        files.put(Backup.ATTACHMENTS + "/" + attachment.getName(), file);
      }
      return new Backup(applied.history().mark(), files, log.segment());
    } finally {
      working.unlock();
    }
  }

  private boolean isCheckpointDue() {
    Applier.Progress applied = context.applier().progress();
    long entries = applied.last().index() - context.checkpoints().newestIndex();
    // A request counts even with nothing new applied: compaction may have replaced files.
    return applied.last().index() >= 0
        && nextCheckpoint.passed()
        && (requested
            || entries >= CHECKPOINT_ENTRIES
            || applied.bytes() - checkpointedBytes >= context.tuning().checkpointBytes());
  }

  private void work() {
    working.lock();
    try {
      RatisMember running = member;
      if (running == null) {
        return;
      }
      nextPrune = Deadline.after(PRUNE_PERIOD);
      if (nextScrub.passed()) {
        nextScrub = Deadline.after(SCRUB_PERIOD);
        scrub();
      }
      long forgetting = toForget;
      boolean forgets =
          forgetting > 0 && running.isTrusted() && forgetting > raftFolder.forgotten();
      if (forgets || (isCheckpointDue() && running.isTrusted())) {
        checkpoint(running);
      }
      if (prune(running, forgets) && forgets) {
        context.catchUp().abandon(); // A copy pauses this work.
        raftFolder.forgetDamage(forgetting);
      }
    } catch (CorruptFileException e) {
      context.signals().distrust(String.valueOf(e.getMessage()));
    } catch (IOException | RuntimeException e) {
      LOG.warn("{} cannot write a checkpoint or free its log", context.peers().self(), e);
    } finally {
      working.unlock();
      scheduled.set(false);
    }
  }

  private void checkpoint(RatisMember running) throws IOException {
    if (running.hasFailed()) {
      throw new IOException("the replica is about to restart");
    }
    long startNanos = System.nanoTime();
    nextCheckpoint = Deadline.after(PRUNE_PERIOD); // in case it fails
    boolean wasRequested = requested;
    requested = false;
    Path draft = context.checkpoints().newDraft();
    try {
      Applier.Frozen frozen = context.applier().freeze();
      try (ReplicatedState.Capture capture = frozen.capture()) {
        capture.writeTo(CheckpointFolder.stateFolder(draft));
      }
      try {
        CheckpointFolder.syncState(draft);
      } catch (IOException e) {
        // The next checkpoint would link the same files, and a second sync writes nothing.
        running.fail(e);
        throw e;
      }
      Applier.Progress at = frozen.progress();
      Manifest manifest =
          Manifest.newBuilder()
              .setFormat(context.formatSwitch().format())
              .setTerm(at.last().term())
              .setIndex(at.last().index())
              .setPosition(at.history().position())
              .addAllTenures(at.history().tenures())
              .setRaftConfiguration(at.configuration())
              .addAllFiles(context.checkpoints().describe(draft))
              .build();
      CheckpointFolder.writeManifest(draft, manifest);
      context.checkpoints().publish(draft, manifest);
      checkpointedBytes = at.bytes();
    } catch (IOException | RuntimeException e) {
      if (wasRequested) {
        requestCheckpoint();
      }
      throw e;
    } finally {
      Disk.delete(draft);
    }
    nextCheckpoint =
        Deadline.after(
            Duration.ofNanos(System.nanoTime() - startNanos).multipliedBy(REST_PER_WORK));
  }

  /** Returns whether the newest checkpoint is all that is left of the entries before it. */
  private boolean prune(RatisMember running, boolean keepNone) throws IOException {
    long oldestCheckpoint = context.checkpoints().prune();
    boolean areAttachmentsGone =
        context.attachments().prune(oldestCheckpoint, running.entries()::lastIndex, keepNone);
    // The larger the state, the more log is worth keeping to spare a follower the copy.
    long stateBytes =
        context
            .checkpoints()
            .newest()
            .map(newest -> Checksums.totalBytes(newest.manifest().getFilesList()))
            .orElse(0L);
    long keptBytes =
        Math.clamp(stateBytes / 8, context.tuning().keptLogBytes(), MAX_KEPT_LOG_BYTES);
    long purgeable =
        raftFolder.purgeableIndex(
            keepNone || context.space().isLow() ? 0 : keptBytes, CHECKPOINT_ENTRIES);
    long through = Math.min(purgeable, oldestCheckpoint - 1);
    if (through >= 0) {
      running.entries().purge(through, PRUNE_PERIOD);
    }
    return areAttachmentsGone && oldestCheckpoint == context.checkpoints().newestIndex();
  }

  private void scrub() throws IOException {
    Optional<CheckpointFolder> newest = context.checkpoints().newest();
    if (newest.isPresent()) {
      newest.get().verify();
    }
    context.attachments().verify(context.checkpoints().newestIndex());
  }
}
