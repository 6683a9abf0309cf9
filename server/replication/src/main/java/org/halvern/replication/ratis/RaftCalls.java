package org.halvern.replication.ratis;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.exceptions.ServerNotReadyException;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.halvern.model.Refusal;
import org.halvern.node.Deadline;
import org.halvern.node.rpc.Failures;
import org.halvern.replication.peers.MemberIds;
import org.halvern.replication.peers.Timing;
import org.halvern.replication.peers.Waits;

/**
 * Hands a peer's messages to Ratis so that votes and appends take turns. Ratis checks a leader's
 * term under its lock, but appends outside it. A vote in between would go to a rival that lacks the
 * entries, which this member would then acknowledge.
 */
final class RaftCalls {
  private static final Duration TRUNCATION_TIMEOUT = Duration.ofSeconds(5);

  /** All that the answer to a pre-vote depends on, while no leader is heard. */
  private record PreVote(
      String candidate, long term, TermIndex last, long ownTerm, TermIndex ownLast) {}

  private record Grant(PreVote asked, RequestVoteReplyProto reply) {}

  private final RatisMember member;

  /** The last to each node. */
  private final Map<String, Grant> grants = new ConcurrentHashMap<>();

  /** Held from the check of the term until the vote is cast, or the entries are synced. */
  private final ReentrantLock turn = new ReentrantLock(/* fair= */ true);

  RaftCalls(RatisMember member) {
    this.member = member;
  }

  RequestVoteReplyProto vote(RequestVoteRequestProto request) throws IOException {
    if (request.getPreVote()) {
      return preVote(request);
    }
    takeTurn(Votes.TIMEOUT);
    try {
      if (request.getCandidateTerm() > member.term()) {
        // The vote waits for this member's own election to end, which may outlast the candidate's.
        member.candidacy().abandonPreVotes();
      }
      RequestVoteRequestProto booked = forKnownMember(request);
      RequestVoteReplyProto reply = member.server().requestVote(booked);
      if (reply.getServerReply().getSuccess()) {
        requireRecordedVote(booked);
      }
      return reply;
    } finally {
      turn.unlock();
    }
  }

  /** This member's own election may overwrite the vote: see {@link ElectionThreads}. */
  private void requireRecordedVote(RequestVoteRequestProto granted) throws IOException {
    ElectionThreads.awaitAtMost(0, member.division());
    String candidate = granted.getServerRequest().getRequestorId().toStringUtf8();
    if (!member.folder().rulesOutOtherVotes(granted.getCandidateTerm(), candidate)) {
      IOException lost = new IOException("its vote is not on disk");
      member.fail(lost);
      throw lost;
    }
  }

  /**
   * Ratis restarts its election timer at each pre-vote that it grants, so a candidate that hears no
   * answers could keep the others from ever standing. A repeat gets the first grant again.
   */
  private RequestVoteReplyProto preVote(RequestVoteRequestProto request) throws IOException {
    String candidate = MemberIds.node(request.getServerRequest().getRequestorId().toStringUtf8());
    PreVote asked =
        new PreVote(
            request.getServerRequest().getRequestorId().toStringUtf8(),
            request.getCandidateTerm(),
            TermIndex.valueOf(request.getCandidateLastEntry()),
            member.term(),
            member.entries().last());
    Grant earlier = grants.get(candidate);
    if (earlier != null && earlier.asked().equals(asked) && !member.hasLeader()) {
      return earlier.reply();
    }
    RequestVoteReplyProto reply = member.server().requestVote(forKnownMember(request));
    if (reply.getServerReply().getSuccess()) {
      grants.put(candidate, new Grant(asked, reply));
    }
    return reply;
  }

  /** Keeps this member from asking for votes while it casts one: see {@link #forKnownMember}. */
  void awaitTurn() throws IOException {
    try {
      takeTurn(Timing.HEARTBEAT);
    } catch (Refusal busy) {
      throw new IOException(busy.getMessage(), busy);
    }
    turn.unlock();
  }

  /**
   * Raft lets a voter that has missed a change of members vote for a newcomer, but Ratis does not.
   * So such a vote is booked as one for this member itself. It is cast only in a term that is new
   * here, and no peer can ask under that id, so it stays the only vote of its term.
   */
  private RequestVoteRequestProto forKnownMember(RequestVoteRequestProto request) {
    RaftPeerId candidate = RaftPeerId.valueOf(request.getServerRequest().getRequestorId());
    RaftConfiguration members = member.configuration();
    boolean missedItsSeat =
        members.getPeer(candidate) == null
            && members.getCurrentPeers().size() > 1
            && TermIndex.valueOf(request.getCandidateLastEntry()).compareTo(member.entries().last())
                > 0
            && (request.getPreVote() || request.getCandidateTerm() > member.term());
    if (!missedItsSeat) {
      return request;
    }
    RequestVoteRequestProto.Builder booked = request.toBuilder();
    booked.getServerRequestBuilder().setRequestorId(member.server().getId().toByteString());
    return booked.build();
  }

  /** This member is about to vote for itself. */
  StartLeaderElectionReplyProto campaign(StartLeaderElectionRequestProto request)
      throws IOException {
    takeTurn(Votes.TIMEOUT);
    try {
      return member.server().startLeaderElection(request);
    } finally {
      turn.unlock();
    }
  }

  /**
   * Any failure to store entries ends the run. Ratis reports only some, and after a failed
   * truncation it takes entries for written that never were.
   */
  AppendEntriesReplyProto append(AppendEntriesRequestProto request) throws IOException {
    if (request.getEntriesCount() == 0) {
      return member.server().appendEntries(request);
    }
    takeTurn(Votes.TIMEOUT);
    try {
      requireRecordedTerm();
      boolean mayTruncate = request.getEntries(0).getIndex() <= member.entries().last().getIndex();
      Optional<Long> conflict = firstConflict(request);
      if (conflict.isPresent()) {
        member.folder().beginTruncation(conflict.get());
      }
      AppendEntriesReplyProto reply =
          await(member.server().appendEntriesAsync(request), mayTruncate);
      if (conflict.isPresent()) {
        member.folder().endTruncation();
      }
      requireRecordedTerm();
      if (reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS) {
        requireMembersOf(request.getEntriesList());
      }
      return reply;
    } catch (IOException | RuntimeException e) {
      if (!(Failures.unwrap(e) instanceof ServerNotReadyException)) {
        member.fail(Failures.unwrap(e));
      }
      throw new IOException("it cannot store entries: " + Failures.unwrap(e), e);
    } finally {
      turn.unlock();
    }
  }

  /** The index of the first entry in whose place the log has another. */
  private Optional<Long> firstConflict(AppendEntriesRequestProto request) {
    for (LogEntryProto entry : request.getEntriesList()) {
      TermIndex own = member.log().getTermIndex(entry.getIndex());
      if (own != null && own.getTerm() != entry.getTerm()) {
        return Optional.of(entry.getIndex());
      }
    }
    return Optional.empty();
  }

  private void takeTurn(Duration mostWait) {
    try {
      if (!turn.tryLock(mostWait.toNanos(), TimeUnit.NANOSECONDS)) {
        throw Waits.unavailable(member.id() + " is still busy with a vote or an append");
      }
    } catch (InterruptedException e) {
      throw Waits.interrupted();
    }
    if (member.hasFailed()) {
      turn.unlock();
      throw Waits.unavailable(member.id() + " is restarting");
    }
  }

  /**
   * Ratis never completes the writes that were waiting for a sync when its log failed. After a
   * failed truncation that silence may be the only sign.
   */
  private AppendEntriesReplyProto await(
      CompletableFuture<AppendEntriesReplyProto> reply, boolean mayTruncate) throws IOException {
    Deadline truncatedBy = Deadline.after(TRUNCATION_TIMEOUT);
    while (!Waits.done(reply, Timing.HEARTBEAT)) {
      if (member.hasFailed() || !member.info().isAlive()) {
        throw new IOException("its log has failed or was closed");
      } else if (mayTruncate && truncatedBy.passed()) {
        throw new IOException("its log was not truncated");
      }
    }
    return reply.join();
  }

  /** Ratis goes on in a term that it has failed to record, and does not try again. */
  private void requireRecordedTerm() throws IOException {
    RaftServer.Division division = member.division();
    synchronized (division) {
      if (division.getRaftStorage().getMetadataFile().getMetadata().getTerm() < member.term()) {
        throw new IOException("its term is not on disk");
      }
    }
  }

  /**
   * When a batch replaces entries, Ratis forgets the changes of members in that very batch. The
   * next run reads them from the log.
   */
  private void requireMembersOf(List<LogEntryProto> entries) throws IOException {
    for (LogEntryProto entry : entries.reversed()) {
      if (entry.hasConfigurationEntry()) {
        if (!RaftPeers.areSame(entry.getConfigurationEntry(), member.configuration())) {
          throw new IOException("it has missed a change of members");
        }
        return;
      }
    }
  }
}
