package org.halvern.replication.ratis;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.halvern.model.Fsync;
import org.halvern.replication.files.CheckpointFolder;
import org.halvern.replication.files.Disk;
import org.halvern.replication.files.EntryId;
import org.halvern.replication.peers.Attachments;
import org.halvern.replication.wire.FileInfo;

/**
 * Ratis's files. Ratis silently formats an empty folder, refuses to open a log with a torn end,
 * does not checksum its small files and syncs no folder. This class makes up for each, before Ratis
 * starts.
 */
public final class RaftFolder {
  /** A node has one group, and its peers are authenticated, so every group can have the same id. */
  static final RaftGroupId GROUP_ID = RaftGroupId.valueOf(new UUID(0, 1));

  private static final String DAMAGED = "damaged";
  private static final String FORGOTTEN = "forgotten";

  /** Told before any damage is cut away, so that a crash cannot hide that there was some. */
  @FunctionalInterface
  public interface DamageListener {
    void found(String what) throws IOException;
  }

  private final Path root;
  private final Path current;
  private final VoteFile voteFile;
  private Optional<LogSegmentFile> syncedSegment = Optional.empty();
  private long syncedTerm = -1;

  private RaftFolder(Path root) {
    this.root = root;
    this.current = root.resolve(GROUP_ID.getUuid().toString()).resolve("current");
    this.voteFile = new VoteFile(current);
  }

  /**
   * @param replicaFolder holds all of the replica's files
   */
  public static RaftFolder in(Path replicaFolder) {
    return new RaftFolder(replicaFolder.resolve("log"));
  }

  public boolean exists() {
    return Files.exists(root);
  }

  Path root() {
    return root;
  }

  CommitHint openCommitHint() {
    return new CommitHint(root.resolve("applied"));
  }

  public boolean hasSegments() throws IOException {
    return !LogSegmentFile.list(current).isEmpty();
  }

  /** Makes an empty log for a member that has never voted. */
  public void create(long term) throws IOException {
    delete();
    voteFile.write(term);
  }

  public void delete() throws IOException {
    Disk.delete(root);
  }

  /**
   * Cuts the log back to its longest prefix that is intact, continues the checkpoint and has its
   * attachments.
   *
   * @return the last entry of the log, or else of the checkpoint; empty if there is neither
   */
  public Optional<EntryId> repair(
      Optional<CheckpointFolder> checkpoint, Attachments attachments, DamageListener damage)
      throws IOException {
    TermIndex base =
        RaftEntries.termIndexOf(checkpoint.map(CheckpointFolder::lastEntry).orElse(EntryId.NONE));
    TermIndex last = base;
    boolean continuesCheckpoint = false;
    List<LogSegmentFile> segments = LogSegmentFile.list(current);
    for (int i = 0; i < segments.size(); i++) {
      LogSegmentFile segment = segments.get(i);
      List<LogSegmentFile> later = segments.subList(i + 1, segments.size());
      boolean gap =
          i == 0
              ? segment.firstIndex() > base.getIndex() + 1
              : segment.firstIndex() != segments.get(i - 1).lastIndex() + 1;
      if (gap) {
        damage.found("the log before " + segment.path() + " is missing");
        cut(segment, 0, later);
        break;
      }
      continuesCheckpoint |= i == 0 && segment.firstIndex() == base.getIndex() + 1;
      LogSegmentFile.Contents contents = segment.read();
      int endOffset = contents.endOffset();
      boolean damaged = contents.damaged();
      for (LogSegmentFile.Stored stored : contents.entries()) {
        LogEntryProto entry = stored.entry();
        if (entry.getIndex() > base.getIndex() && !adoptAttachments(entry, attachments)) {
          damaged = true;
          endOffset = stored.offset();
          break;
        }
        last = TermIndex.valueOf(entry);
        continuesCheckpoint |= last.equals(base);
      }
      if (damaged) {
        damage.found(segment.path() + ", or a file that it names, is corrupt at byte " + endOffset);
        cut(segment, endOffset, later);
        break;
      }
      if (segment.isOpen()) {
        // Ratis takes what it finds for synced, which after a kill it need not be.
        truncate(segment.path(), endOffset);
      }
    }
    if (!continuesCheckpoint) {
      // The checkpoint came from a peer, and supersedes the whole log.
      for (LogSegmentFile segment : LogSegmentFile.list(current).reversed()) {
        Disk.delete(segment.path());
      }
      last = base;
    }
    voteFile.repair(last.getTerm(), continuesCheckpoint ? last.getTerm() : 0, damage);
    return Optional.of(RaftEntries.idOf(last)).filter(entry -> entry.index() >= 0);
  }

  /** Sets the members that hold unless the log has a later change; empty bytes set none. */
  public void setConfiguration(ByteString entry) throws IOException {
    Path file = current.resolve("raft-meta.conf");
    if (entry.isEmpty()) {
      Files.deleteIfExists(file);
    } else {
      Files.write(file, entry.toByteArray());
    }
  }

  /** Makes a member the only one. Ratis's first entry as leader repeats that, durably. */
  public void setSoleMember(String id, EntryId last) throws IOException {
    LogEntryProto alone =
        LogEntryProto.newBuilder()
            .setTerm(last.term())
            .setIndex(last.index() + 1)
            .setConfigurationEntry(
                RaftConfigurationProto.newBuilder().addPeers(RaftPeers.of(id).getRaftPeerProto()))
            .build();
    setConfiguration(ByteString.copyFrom(alone.toByteArray()));
  }

  /**
   * Syncs the folder if a segment was created or the term changed. Call it before anything that was
   * written is relied on.
   */
  synchronized void syncIfChanged(long term) throws IOException {
    // Ratis renames the open segment before it creates the next.
    Optional<LogSegmentFile> newest =
        syncedSegment.filter(known -> known.isOpen() && known.path().toFile().exists());
    if (newest.isEmpty()) {
      newest = LogSegmentFile.list(current).reversed().stream().findFirst();
    }
    if (term > syncedTerm || !newest.equals(syncedSegment)) {
      sync(/* hasVoted= */ false);
      syncedSegment = newest;
      syncedTerm = Math.max(syncedTerm, term);
    }
  }

  /** For each start of Ratis, whose files may be new under old names. */
  synchronized void forgetSyncs() {
    syncedTerm = -1;
  }

  /** Makes the term and the vote durable, which they must be before a peer hears of a vote. */
  void sync(boolean hasVoted) throws IOException {
    if (!voteFile.keep() && hasVoted) {
      throw new IOException("the disk had no room for the vote");
    }
    Fsync.of(current);
  }

  /** The highest index that can be purged while about this much of the newest log stays. */
  public long purgeableIndex(long keptBytes, long keptEntries) throws IOException {
    long bytes = 0;
    long entries = 0;
    for (LogSegmentFile segment : LogSegmentFile.list(current).reversed()) {
      if (!segment.isOpen()) {
        if (bytes >= keptBytes || entries >= keptEntries) {
          return segment.lastIndex();
        }
        bytes += segment.path().toFile().length();
        entries += segment.lastIndex() - segment.firstIndex() + 1;
      }
    }
    return RaftLog.INVALID_LOG_INDEX;
  }

  /** The last request to forget history that this log has met, or 0. */
  public long forgotten() throws IOException {
    Path file = root.resolve(FORGOTTEN);
    Long position = Files.exists(file) ? Longs.tryParse(Files.readString(file, ISO_8859_1)) : null;
    return position == null ? 0 : position;
  }

  /** The last step of such a request. A restart then spares what is found damaged later. */
  public void forgetDamage(long position) throws IOException {
    Disk.delete(root.resolve(DAMAGED));
    Disk.replace(root.resolve(FORGOTTEN), Long.toString(position).getBytes(ISO_8859_1));
  }

  private static boolean adoptAttachments(LogEntryProto entry, Attachments attachments)
      throws IOException {
    for (FileInfo file : RaftEntries.attachments(entry)) {
      if (!attachments.adopt(file, entry.getIndex())) {
        return false;
      }
    }
    return true;
  }

  /** Ends the log at an offset in a segment. What is cut off is kept for a person to salvage. */
  private void cut(LogSegmentFile segment, int endOffset, List<LogSegmentFile> later)
      throws IOException {
    Path aside = Disk.createFolder(root.resolve(DAMAGED));
    for (LogSegmentFile file : later.reversed()) {
      Fsync.rename(file.path(), aside.resolve(file.path().getFileName()));
    }
    Files.copy(
        segment.path(),
        aside.resolve(segment.path().getFileName()),
        StandardCopyOption.REPLACE_EXISTING);
    Fsync.rename(segment.path(), segment.pathWhenOpen());
    truncate(segment.pathWhenOpen(), endOffset);
  }

  private static void truncate(Path segment, int bytes) throws IOException {
    if (bytes == 0) {
      Disk.delete(segment);
      return;
    }
    try (FileChannel channel = FileChannel.open(segment, StandardOpenOption.WRITE)) {
      channel.truncate(bytes).force(true);
    }
  }
}
