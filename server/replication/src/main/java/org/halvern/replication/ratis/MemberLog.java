package org.halvern.replication.ratis;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.halvern.node.Deadline;
import org.halvern.replication.Mark;
import org.halvern.replication.files.MarkHistory;
import org.halvern.replication.peers.Waits;
import org.halvern.replication.state.Tuning;
import org.halvern.replication.wire.FileInfo;
import org.halvern.replication.wire.LogEnd;

/** What a member's log holds, whether or not it is applied yet. */
public final class MemberLog {
  private final RatisMember member;
  private final ReentrantLock committing = new ReentrantLock();

  MemberLog(RatisMember member) {
    this.member = member;
  }

  /** The last entry of the log, or else of the checkpoint. */
  TermIndex last() {
    TermIndex last = member.log().getLastEntryTermIndex();
    return last != null ? last : lastApplied();
  }

  private TermIndex lastApplied() {
    return RaftEntries.termIndexOf(member.context().applier().progress().last());
  }

  /** What the log shows to be committed, applied or not. */
  public MarkHistory committed() {
    return LogHistory.read(member, Long.MAX_VALUE, member.log().getLastCommittedIndex()).history();
  }

  /** The entries from an index on, as many as go into one message. */
  List<LogEntryProto> batch(long first, int mostEntries) throws IOException {
    List<LogEntryProto> entries = new ArrayList<>();
    long end = Math.min(member.log().getNextIndex(), first + mostEntries);
    long bytes = 0;
    for (long index = first; index < end && bytes < Tuning.MAX_ENTRY_BYTES; index++) {
      LogEntryProto entry = member.log().get(index);
      if (entry == null) {
        throw Waits.unavailable("the log was just purged");
      }
      entries.add(entry);
      bytes += entry.getSerializedSize();
    }
    return entries;
  }

  /**
   * Some entries as the bytes of a segment, which are none for no entry, and the files they name.
   */
  public record Excerpt(ByteString segment, List<FileInfo> attachments) {}

  /** The entries must be committed, and must not be purged meanwhile. */
  public Excerpt excerpt(long firstIndex, long lastIndex) throws IOException {
    List<LogEntryProto> entries = new ArrayList<>();
    List<FileInfo> attachments = new ArrayList<>();
    for (long index = firstIndex; index <= lastIndex; index++) {
      LogEntryProto entry = member.log().get(index);
      if (entry == null) {
        throw new IOException("the log lacks entry " + index);
      }
      entries.add(entry);
      attachments.addAll(RaftEntries.attachments(entry));
    }
    return new Excerpt(
        entries.isEmpty() ? ByteString.EMPTY : LogSegmentFile.bytesOf(entries), attachments);
  }

  /** Deletes the log's files that end by the index. */
  public void purge(long index, Duration timeout) throws IOException {
    Deadline.after(timeout).await(member.log().purge(index), "the log was not purged in time");
    member.folder().deleteBefore(Math.min(index + 1, member.log().getStartIndex()));
  }

  /**
   * Leaves out the lists of members at the very end. Ratis opens every term with one, so a winner
   * that lacks the floor would look more advanced than the replica that holds it.
   */
  LogEnd end() {
    TermIndex last = last();
    try {
      LogEntryProto entry = member.log().get(last.getIndex());
      while (entry != null && entry.hasConfigurationEntry()) {
        entry = member.log().get(entry.getIndex() - 1);
        last = entry != null ? TermIndex.valueOf(entry) : lastApplied();
      }
    } catch (IOException e) {
      throw Waits.unavailable("the log cannot be read now: " + e.getMessage());
    }
    return LogEnd.newBuilder().setTerm(last.getTerm()).setIndex(last.getIndex()).build();
  }

  /** An index up to which the log holds {@code mark}, whether or not it is applied yet. */
  OptionalLong indexHolding(Mark mark) {
    LogHistory logged = LogHistory.read(member, mark.position(), Long.MAX_VALUE);
    return logged.history().holds(mark) ? OptionalLong.of(logged.index()) : OptionalLong.empty();
  }

  /**
   * Commits the log up to a mark that some replica has applied, and which is therefore committed. A
   * last survivor may have stored the entry without ever hearing so.
   */
  public void commitThrough(Mark mark) {
    if (!member.hasLeader()
        && member.log().getLastCommittedIndex() < member.log().getFlushIndex()
        && committing.tryLock()) {
      try {
        indexHolding(mark)
            .ifPresent(index -> member.log().updateCommitIndex(index, member.term(), false));
      } finally {
        committing.unlock();
      }
    }
  }

  /** Throws {@link IllegalStateException} once the log is closed. */
  public long lastIndex() {
    return member.log().getNextIndex() - 1;
  }
}
