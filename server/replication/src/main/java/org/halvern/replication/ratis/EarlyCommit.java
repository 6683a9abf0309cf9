package org.halvern.replication.ratis;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.jspecify.annotations.Nullable;

/**
 * Lets a follower learn of a commit with the entry itself, which spares an exchange. Where a leader
 * and one follower are a majority, an entry of the leader's term that the leader has synced is
 * committed as soon as the follower has synced it too.
 *
 * @param term the leader's
 */
record EarlyCommit(RatisMember member, FollowerInfo follower, long term) {
  /** Ratis does not say when it has synced. A disk that takes longer is not waited for. */
  private static final Duration OWN_SYNC_POLL = Duration.ofMillis(1);

  private static final int OWN_SYNC_POLLS = 3;

  /**
   * The index through which the follower may commit what it takes of these entries, or -1. It may
   * take only some, so the entry before them must be of this term and on its disk too.
   */
  long through(@Nullable TermIndex previous, List<LogEntryProto> entries) {
    if (entries.isEmpty()
        || previous == null
        || previous.getTerm() != term
        || previous.getIndex() > follower.getMatchIndex()
        || !twoAreAMajority()) {
      return RaftLog.INVALID_LOG_INDEX;
    }
    long last = entries.getLast().getIndex();
    for (int i = 0; i < OWN_SYNC_POLLS && member.log().getFlushIndex() < last; i++) {
      LockSupport.parkNanos(OWN_SYNC_POLL.toNanos());
    }
    return Math.min(last, member.log().getFlushIndex());
  }

  /** Never while a change of members is under way. */
  private boolean twoAreAMajority() {
    RaftConfiguration members = member.configuration();
    return members.getPreviousPeers().isEmpty()
        && members.getLogEntryIndex() <= member.log().getLastCommittedIndex()
        && members.getCurrentPeers().size() <= 3
        && member.context().peers().majority() <= 2
        && members.getPeer(follower.getId()) != null
        && members.getPeer(member.server().getId()) != null;
  }
}
