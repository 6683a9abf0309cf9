package org.halvern.replication.ratis;

import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.halvern.replication.peers.MemberIds;
import org.halvern.replication.peers.Waits;
import org.halvern.replication.wire.Append;
import org.halvern.replication.wire.PeerReply;
import org.halvern.replication.wire.PeerRequest;

/**
 * Sends a newcomer the log of a leader that has yet to commit anything. Ratis seats nobody until it
 * has, and in a growing group that commit may be waiting for this very copy.
 *
 * @param term the leader's
 */
record LogCopy(RatisMember member, String newcomer, long term) {
  private static final Duration TIMEOUT = Duration.ofSeconds(4);

  /** Goes on while it gets further. Returns the index through which the newcomer has synced it. */
  long send() throws IOException {
    long synced = RaftLog.INVALID_LOG_INDEX;
    long next = member.log().getNextIndex();
    while (synced < member.log().getNextIndex() - 1) {
      PeerReply reply = append(next);
      AppendEntriesReplyProto raft =
          AppendEntriesReplyProto.parseFrom(reply.getRaft().asReadOnlyByteBuffer());
      if (reply.getAppend().getMatchIndex() > synced) {
        synced = reply.getAppend().getMatchIndex();
        next = synced + 1;
      } else if (raft.getResult() == AppendEntriesReplyProto.AppendResult.INCONSISTENCY
          && synced < 0
          && raft.getNextIndex() < next) {
        next = raft.getNextIndex();
      } else {
        break;
      }
    }
    return synced;
  }

  private PeerReply append(long first) throws IOException {
    List<LogEntryProto> entries = member.entries().batch(first, Appender.MAX_BATCH_ENTRIES);
    AppendEntriesRequestProto.Builder raft =
        AppendEntriesRequestProto.newBuilder()
            .setLeaderTerm(term)
            .setInitializing(true)
            .addAllEntries(entries)
            .setLeaderCommit(
                Math.min(member.log().getLastCommittedIndex(), first - 1 + entries.size()));
    raft.getServerRequestBuilder()
        .setRequestorId(member.server().getId().toByteString())
        .setReplyId(RaftPeerId.valueOf(newcomer).toByteString())
        .getRaftGroupIdBuilder()
        .setId(RaftFolder.GROUP_ID.toByteString());
    if (first > 0) {
      raft.setPreviousLog(entryAt(first - 1).toProto());
    }
    // A deposed leader's log may have changed under the reads above.
    if (!member.isElected() || member.term() != term) {
      throw Waits.unavailable("no longer the leader");
    }
    member.folder().syncIfChanged(term);
    Append.Builder append =
        Append.newBuilder().setRaft(UnsafeByteOperations.unsafeWrap(raft.build().toByteArray()));
    return member
        .context()
        .peers()
        .call(MemberIds.node(newcomer), PeerRequest.newBuilder().setAppend(append), TIMEOUT);
  }

  private TermIndex entryAt(long index) {
    TermIndex logged = member.log().getTermIndex(index);
    if (logged != null) {
      return logged;
    }
    SnapshotInfo checkpoint = member.division().getStateMachine().getLatestSnapshot();
    if (checkpoint == null || checkpoint.getIndex() != index) {
      throw Waits.unavailable("the log no longer reaches back to " + newcomer);
    }
    return checkpoint.getTermIndex();
  }
}
