package org.halvern.replication.membership;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.halvern.model.Refusal;
import org.halvern.replication.Mark;
import org.halvern.replication.files.Checkpoints;
import org.halvern.replication.peers.FileCopier;
import org.halvern.replication.peers.LeaderLatency;
import org.halvern.replication.peers.MemberIds;
import org.halvern.replication.peers.Peers;
import org.halvern.replication.peers.Waits;
import org.halvern.replication.ratis.RatisMember;
import org.halvern.replication.state.ReplicaContext;
import org.halvern.replication.wire.Hold;
import org.halvern.replication.wire.PeerReply;
import org.halvern.replication.wire.PeerRequest;
import org.halvern.replication.wire.Propose;
import org.halvern.replication.wire.Proposed;
import org.halvern.replication.wire.Read;
import org.halvern.replication.wire.Renewal;

/** Answers the other replicas of the group. */
final class PeerService implements Peers.Handler, AutoCloseable {
  private static final int MAX_DISK_THREADS = 32;
  private static final Duration HOLD_WAIT = Duration.ofSeconds(1);

  private final ReplicaContext context;
  private final GroupSupervisor supervisor;
  private final Checkpointer checkpointer;
  private final Proposer proposer;

  /**
   * Not virtual threads: queries can keep all their carriers busy, and heartbeats must not wait.
   */
  private final ExecutorService diskThreads =
      new ThreadPoolExecutor(
          0,
          MAX_DISK_THREADS,
          10,
          TimeUnit.SECONDS,
          new SynchronousQueue<>(),
          Thread.ofPlatform().daemon().name("replica-peer").factory());

  PeerService(
      ReplicaContext context,
      GroupSupervisor supervisor,
      Checkpointer checkpointer,
      Proposer proposer) {
    this.proposer = proposer;
    this.context = context;
    this.supervisor = supervisor;
    this.checkpointer = checkpointer;
  }

  @Override
  public CompletableFuture<PeerReply> handle(String caller, PeerRequest request) {
    Executor executor =
        switch (request.getKindCase()) {
          case PROPOSE, CONFIRM, ADMIT, HOLD, TIME_MAJORITY -> Thread::startVirtualThread;
          case PING -> Runnable::run;
          default -> diskThreads;
        };
    try {
      return CompletableFuture.supplyAsync(() -> answerOrRefuse(caller, request), executor);
    } catch (RejectedExecutionException e) {
      return CompletableFuture.failedFuture(Waits.unavailable("the replica is busy or stopped"));
    }
  }

  @Override
  public void close() {
    diskThreads.shutdown();
  }

  private PeerReply answerOrRefuse(String caller, PeerRequest request) {
    try {
      return answer(caller, request);
    } catch (IOException
        | IllegalStateException
        | IllegalArgumentException
        | RejectedExecutionException e) {
      // How Ratis says that it is starting, stopping or unable to write.
      throw Waits.unavailable(context.peers().self() + ": " + e);
    }
  }

  private PeerReply answer(String caller, PeerRequest request) throws IOException {
    PeerReply.Builder reply = PeerReply.newBuilder();
    switch (request.getKindCase()) {
      case RAFT_VOTE -> {
        return member().inbox().vote(caller, request.getRaftVote());
      }
      case RAFT_CAMPAIGN -> {
        return member().inbox().campaign(caller, request.getRaftCampaign());
      }
      case APPEND -> {
        return member().inbox().append(caller, request.getAppend());
      }
      case PROPOSE -> reply.setProposed(propose(caller, request.getPropose()));
      case SURVEY -> reply.setStanding(supervisor.standing());
      case CONFIRM -> {
        reply.setStanding(member().leadership().confirm(caller, request.getHoldsNothing()));
        Mark asked = new Mark(request.getConfirm().getPosition(), request.getConfirm().getHash());
        reply.setHeld(context.applier().progress().history().holds(asked));
      }
      case ADMIT -> admit(caller, request.getAdmit());
      case LEND_CHECKPOINT -> {
        var _ = member(); // Only then have the checkpoints been verified.
        context.checkpoints().lend(context.tuning().loan()).ifPresent(reply::setLoan);
      }
      case RENEW_LOAN -> reply.setHeld(renew(request.getRenewLoan()));
      case READ -> reply.setChunk(read(request.getRead()));
      case HOLD -> reply.setHeld(hold(caller, request.getHold()));
      case SCRUB -> checkpointer.requestScrub();
      case DIGEST -> reply.setDigest(context.digests().hear(caller, request.getDigest()));
      case PING -> {}
      case TIME_MAJORITY ->
          reply.setMajorityMicros(LeaderLatency.timeMajority(context.peers()).toNanos() / 1000);
      case KIND_NOT_SET -> throw Waits.unavailable("this release does not know that request");
    }
    return reply.build();
  }

  private Proposed propose(String caller, Propose propose) {
    return proposer.proposeHere(
        propose.getCommand(), caller, Duration.ofMillis(propose.getTimeoutMillis()));
  }

  private void admit(String caller, String memberId) throws IOException {
    if (!MemberIds.node(memberId).equals(caller)) {
      throw new Refusal(Refusal.Kind.FORBIDDEN, "a replica may only ask for its own seat");
    }
    member().leadership().admit(memberId);
  }

  /** The log that a loan keeps must not fill the disk. */
  private boolean renew(Renewal renewal) {
    Checkpoints checkpoints = context.checkpoints();
    boolean caughtUp = renewal.getAppliedIndex() > checkpoints.newestIndex();
    return !caughtUp
        && !context.space().isLow()
        && checkpoints.renew(renewal.getSerial(), context.tuning().loan());
  }

  private ByteString read(Read read) throws IOException {
    if (!read.hasAttachment()) {
      var _ = context.checkpoints().renew(read.getCheckpointSerial(), context.tuning().loan());
    }
    Path file =
        read.hasAttachment()
            ? context.attachments().path(read.getName())
            : context.checkpoints().lentFile(read.getCheckpointSerial(), read.getName());
    try {
      return FileCopier.readChunk(file, read.getOffset());
    } catch (NoSuchFileException e) {
      if (!read.hasAttachment() && context.checkpoints().isNewest(read.getCheckpointSerial())) {
        checkpointer.requestScrub();
      }
      throw new Refusal(
          Refusal.Kind.NOT_FOUND, context.peers().self() + " does not have that file");
    }
  }

  private boolean hold(String caller, Hold hold) {
    if (!member().isTrusted()) {
      throw Waits.unavailable(context.peers().self() + " is rejoining");
    }
    CompletableFuture<Void> copy = context.attachments().fetch(hold.getFilesList(), caller);
    if (!Waits.done(copy, HOLD_WAIT)) {
      return false;
    }
    Waits.get(copy, Duration.ZERO);
    return true;
  }

  private RatisMember member() {
    return supervisor
        .member()
        .orElseThrow(() -> Waits.unavailable(context.peers().self() + " is starting or rejoining"));
  }
}
