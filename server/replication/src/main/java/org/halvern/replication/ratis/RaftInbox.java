package org.halvern.replication.ratis;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.halvern.model.Refusal;
import org.halvern.node.Problem;
import org.halvern.node.rpc.Failures;
import org.halvern.replication.Mark;
import org.halvern.replication.peers.MemberIds;
import org.halvern.replication.peers.Timing;
import org.halvern.replication.peers.Waits;
import org.halvern.replication.state.ReplicaContext;
import org.halvern.replication.wire.Append;
import org.halvern.replication.wire.AppendState;
import org.halvern.replication.wire.FileInfo;
import org.halvern.replication.wire.PeerReply;

/** The checks that a peer's message passes before Ratis sees it. */
public final class RaftInbox {
  private final RatisMember member;
  private final RaftStateMachine machine;
  private final ReplicaContext context;
  private final Lag lag = new Lag();
  private final WayToLeader wayToLeader;

  /** Held until an append is synced, so that no reply can vouch for an entry that is not. */
  private final ReentrantLock appending = new ReentrantLock();

  RaftInbox(RatisMember member, RaftStateMachine machine) {
    this.machine = machine;
    this.member = member;
    this.context = member.context();
    this.wayToLeader = new WayToLeader(context.peers());
  }

  public Optional<Problem> lagProblem() {
    return lag.problem(appliedPosition());
  }

  public PeerReply vote(String caller, ByteString message) throws IOException {
    RequestVoteRequestProto request =
        RequestVoteRequestProto.parseFrom(message.asReadOnlyByteBuffer());
    admit(caller, request.getServerRequest());
    if (member.candidacy().goesBefore(caller, request)) {
      throw Waits.unavailable(context.peers().self() + " is a candidate too");
    }
    RequestVoteReplyProto reply = member.calls().vote(request);
    if (!request.getPreVote()) {
      member.folder().syncVote(reply.getTerm(), reply.getServerReply().getSuccess());
    }
    return reply(reply.toByteArray()).build();
  }

  public PeerReply campaign(String caller, ByteString message) throws IOException {
    StartLeaderElectionRequestProto request =
        StartLeaderElectionRequestProto.parseFrom(message.asReadOnlyByteBuffer());
    admit(caller, request.getServerRequest());
    member.floorGate().noteCall();
    member.requireMayCampaign();
    return reply(member.calls().campaign(request).toByteArray()).build();
  }

  public PeerReply append(String caller, Append append) throws IOException {
    AppendEntriesRequestProto request =
        AppendEntriesRequestProto.parseFrom(append.getRaft().asReadOnlyByteBuffer());
    admit(caller, request.getServerRequest());
    boolean bare = !request.hasPreviousLog() && request.getEntriesCount() == 0;
    boolean counted = !append.hasCountedStart() || append.getCountedStart() == context.start();
    PeerReply reply;
    if (!bare && counted && appending.tryLock()) {
      try {
        reply = appendWithFiles(caller, request);
      } finally {
        appending.unlock();
      }
    } else {
      reply = pass(request.toBuilder().clearPreviousLog().clearEntries().build(), !bare);
    }
    if (request.getLeaderTerm() == member.term()) {
      member.heardFromLeader();
      wayToLeader.heardFrom(caller);
      lag.leaderIsAt(append.getLeaderPosition(), appliedPosition());
      if (counted && append.hasLeaderLogEnd()) {
        member.heardOf(request.getLeaderTerm(), append.getLeaderLogEnd());
        member.floorGate().forget();
      }
      switch (append.getVerdict()) {
        case BEHIND -> context.signals().behind();
        case FORGOT ->
            context.signals().distrust("the leader found that this replica has lost log entries");
        default -> {}
      }
    }
    return reply;
  }

  /** Takes entries only up to the first whose files are not here, and starts copying those. */
  private PeerReply appendWithFiles(String leader, AppendEntriesRequestProto request)
      throws IOException {
    if (request.getEntriesCount() > 0 && holds(request.getEntriesList().getLast())) {
      // Given a repeated batch, Ratis would forget any change of members that follows it.
      TermIndex last = TermIndex.valueOf(request.getEntriesList().getLast());
      return pass(request.toBuilder().clearEntries().setPreviousLog(last.toProto()).build(), false);
    }
    List<FileInfo> pinned = new ArrayList<>();
    int taken = 0;
    try {
      boolean full =
          request.getEntriesCount() > 0 && (!member.isLogSynced() || context.space().isFull());
      List<List<FileInfo>> needs = new ArrayList<>();
      for (LogEntryProto entry : full ? List.<LogEntryProto>of() : request.getEntriesList()) {
        needs.add(isStored(entry) ? List.of() : RaftEntries.attachments(entry));
      }
      fetch(needs.stream().flatMap(List::stream).toList(), leader);
      for (; taken < needs.size() && context.attachments().pin(needs.get(taken)); taken++) {
        pinned.addAll(needs.get(taken));
      }
      if (taken == request.getEntriesCount()) {
        return pass(request, false);
      }
      List<LogEntryProto> prefix = request.getEntriesList().subList(0, taken);
      return pass(request.toBuilder().clearEntries().addAllEntries(prefix).build(), true);
    } finally {
      context
          .attachments()
          .unpin(pinned, taken == 0 ? -1 : request.getEntries(taken - 1).getIndex());
    }
  }

  private long appliedPosition() {
    return context.applier().progress().history().position();
  }

  private boolean isStored(LogEntryProto entry) {
    return entry.getIndex() <= member.log().getLastCommittedIndex() || holds(entry);
  }

  private boolean holds(LogEntryProto entry) {
    return member.log().contains(TermIndex.valueOf(entry));
  }

  /** Waits a moment, which is enough for small files. */
  private void fetch(List<FileInfo> files, String leader) {
    if (files.isEmpty()) {
      return;
    }
    CompletableFuture<Void> copies =
        context
            .attachments()
            .fetch(files, leader)
            .whenComplete(
                (_, failure) -> {
                  if (failure == null || !(Failures.unwrap(failure) instanceof Refusal refusal)) {
                    return;
                  }
                  lag.blame(String.valueOf(refusal.getMessage()));
                  if (refusal.kind() == Refusal.Kind.NOT_FOUND) {
                    context
                        .signals()
                        .behind(); // The leader's checkpoint has taken the file's place.
                  }
                });
    var _ = Waits.done(copies, Timing.HEARTBEAT);
  }

  private PeerReply pass(AppendEntriesRequestProto request, boolean stalled) throws IOException {
    if (request.getEntriesCount() > 0) {
      machine.noteTakingEntries();
    }
    AppendEntriesReplyProto raft = member.calls().append(withCheckedCommit(request));
    long term = member.term(); // The reply names the term before the request.
    member.folder().syncIfChanged(term);
    Mark applied = context.applier().progress().history().mark();
    boolean checked =
        raft.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS
            && (request.hasPreviousLog() || request.getEntriesCount() > 0)
            && term == request.getLeaderTerm()
            && member.isLogSynced()
            && !member.hasFailed();
    long match =
        request.getEntriesCount() > 0 ? raft.getMatchIndex() : request.getPreviousLog().getIndex();
    AppendState.Builder state =
        AppendState.newBuilder()
            // After a failed write, Ratis holds entries in memory that are not on disk.
            .setMatchIndex(checked ? Math.min(match, member.log().getFlushIndex()) : -1)
            .setNextIndex(member.entries().last().getIndex() + 1)
            .setAppliedPosition(applied.position())
            .setAppliedHash(applied.hash())
            .setAppliedIndex(context.applier().progress().last().index())
            .setStalled(stalled)
            .setCannotCall(wayToLeader.isBrokenTo(nodeOf(request.getServerRequest())))
            .setStandsAside(context.divergence().isKnown())
            .setLowOnDisk(context.space().isLow());
    return reply(raft.toByteArray()).setAppend(state).build();
  }

  /**
   * Without a previous entry, Ratis 3.3.0 commits one entry more than the request shows to be the
   * leader's. A bare heartbeat would commit a rival founder's first entry, for good.
   */
  private static AppendEntriesRequestProto withCheckedCommit(AppendEntriesRequestProto request) {
    return request.hasPreviousLog()
        ? request
        : request.toBuilder()
            .setLeaderCommit(Math.min(request.getLeaderCommit(), request.getEntriesCount() - 1))
            .build();
  }

  private void admit(String caller, RaftRpcRequestProto header) {
    if (!nodeOf(header).equals(caller)) {
      throw new Refusal(Refusal.Kind.FORBIDDEN, caller + " spoke under another member's id");
    }
    if (!member.isTrusted()
        || member.hasFailed()
        || !header.getReplyId().toStringUtf8().equals(member.id())) {
      throw Waits.unavailable("that member is restarting or rejoining");
    }
  }

  private static String nodeOf(RaftRpcRequestProto header) {
    return MemberIds.node(header.getRequestorId().toStringUtf8());
  }

  private PeerReply.Builder reply(byte[] raft) {
    return PeerReply.newBuilder()
        .setRaft(UnsafeByteOperations.unsafeWrap(raft))
        .setStart(context.start());
  }
}
