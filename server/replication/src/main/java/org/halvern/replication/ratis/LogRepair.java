package org.halvern.replication.ratis;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.halvern.model.Fsync;
import org.halvern.replication.files.Disk;
import org.halvern.replication.files.EntryId;
import org.halvern.replication.peers.Attachments;
import org.halvern.replication.wire.FileInfo;

/**
 * Leaves a log that Ratis can open. It cuts only at bytes that were read and found wrong, or at a
 * file that is known to be missing. An I/O error stops it, and the next start tries again.
 *
 * @param base the checkpoint's last entry
 */
record LogRepair(
    Path folder,
    Path damagedFolder,
    EntryId base,
    Attachments attachments,
    RaftFolder.DamageListener damage) {

  /**
   * Returns the log's last entry; empty if nothing in it continues the checkpoint.
   *
   * @param truncating the index from which Ratis was about to cut the log
   */
  Optional<EntryId> run(Optional<Long> truncating) throws IOException {
    deleteEmptySegments();
    if (truncating.isPresent()) {
      finishTruncation(truncating.get());
    }
    List<LogSegmentFile> segments = LogSegmentFile.list(folder);
    int covered = (int) segments.stream().takeWhile(each -> each.endsBefore(base.index())).count();
    deleteUnusable(segments, covered);
    Optional<EntryId> last = cutAtDamage(segments.subList(covered, segments.size()));
    if (last.isEmpty()) {
      // The checkpoint came from a peer, and supersedes the whole log.
      for (LogSegmentFile segment : LogSegmentFile.list(folder).reversed()) {
        Disk.delete(segment.path());
      }
    }
    return last;
  }

  /** After a failed truncation Ratis may start a segment amid those that it meant to remove. */
  private void deleteEmptySegments() throws IOException {
    for (LogSegmentFile segment : LogSegmentFile.list(folder)) {
      if (segment.isOpen()) {
        LogSegmentFile.Contents contents = segment.read();
        if (contents.entries().isEmpty() && !contents.damaged()) {
          Disk.delete(segment.path());
        }
      }
    }
  }

  /** Gives a last segment that was cut as planned a name that allows for its new length. */
  private void finishTruncation(long fromIndex) throws IOException {
    LogSegmentFile last = Iterables.getLast(LogSegmentFile.list(folder), null);
    if (last != null
        && last.lastIndex() >= fromIndex
        && last.firstIndex() + last.read().entries().size() == fromIndex) {
      Fsync.rename(last.path(), last.pathWhenOpen());
    }
  }

  /**
   * The first {@code covered} segments serve only followers that lag. So a gap or damage there
   * costs what lies before it, and nothing after.
   */
  private void deleteUnusable(List<LogSegmentFile> segments, int covered) throws IOException {
    int firstKept = covered;
    for (; firstKept > 0 && firstKept < segments.size(); firstKept--) {
      LogSegmentFile earlier = segments.get(firstKept - 1);
      if (earlier.lastIndex() + 1 != segments.get(firstKept).firstIndex()) {
        break;
      } else if (earlier.read().damaged()) {
        damage.found(earlier.path() + " is corrupt");
        break;
      }
    }
    for (LogSegmentFile segment : segments.subList(0, firstKept)) {
      Disk.delete(segment.path());
    }
  }

  private Optional<EntryId> cutAtDamage(List<LogSegmentFile> segments) throws IOException {
    EntryId last = base;
    boolean continuesCheckpoint = false;
    for (int i = 0; i < segments.size(); i++) {
      LogSegmentFile segment = segments.get(i);
      List<LogSegmentFile> later = segments.subList(i + 1, segments.size());
      boolean gap =
          i == 0
              ? segment.firstIndex() > base.index() + 1
              : segment.firstIndex() != segments.get(i - 1).lastIndex() + 1;
      if (gap) {
        damage.found("the log before " + segment.path() + " is missing");
        cut(segment, 0, later);
        break;
      }
      continuesCheckpoint |= i == 0 && segment.firstIndex() == base.index() + 1;
      LogSegmentFile.Contents contents = segment.read();
      int endOffset = contents.endOffset();
      boolean damaged = contents.damaged();
      for (LogSegmentFile.Stored stored : contents.entries()) {
        LogEntryProto entry = stored.entry();
        if (entry.getIndex() > base.index() && !adoptAttachments(entry)) {
          damaged = true;
          endOffset = stored.offset();
          break;
        }
        last = new EntryId(entry.getTerm(), entry.getIndex());
        continuesCheckpoint |= last.equals(base);
      }
      if (damaged) {
        damage.found(segment.path() + ", or a file that it names, is corrupt at byte " + endOffset);
        cut(segment, endOffset, later);
        break;
      }
      if (segment.isOpen()) {
        truncate(segment.path(), endOffset); // Ratis refuses a torn end.
      }
    }
    return continuesCheckpoint ? Optional.of(last) : Optional.empty();
  }

  private boolean adoptAttachments(LogEntryProto entry) throws IOException {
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
    Path aside = Disk.createFolder(damagedFolder);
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
