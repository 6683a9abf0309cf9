package org.halvern.replication.ratis;

import com.google.common.collect.Maps;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.halvern.model.Refusal;
import org.halvern.node.Deadline;
import org.halvern.replication.Applied;
import org.halvern.replication.peers.Attachments;
import org.halvern.replication.peers.LeaderLatency;
import org.halvern.replication.peers.Timing;
import org.halvern.replication.peers.Waits;
import org.halvern.replication.state.GroupSurvey;
import org.halvern.replication.state.ReplicaContext;
import org.halvern.replication.wire.Command;
import org.halvern.replication.wire.FileInfo;
import org.halvern.replication.wire.Proposed;
import org.halvern.replication.wire.Standing;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a member does while Ratis has made it the leader. */
public final class Leadership {
  private static final Logger LOG = LoggerFactory.getLogger(Leadership.class);
  private static final Duration ADMIN_TIMEOUT = Duration.ofSeconds(5);

  /** A leader's own sync is part of every commit, so a hung disk must not keep the lead. */
  private static final Duration HUNG_DISK = Duration.ofSeconds(2);

  /** Longer than any exchange may take, so a slow follower alone does not cost the lead. */
  private static final Duration NO_COMMIT = Duration.ofSeconds(10);

  /** How long a winner may go on applying its log while a follower could lead at once. */
  private static final Duration BACKLOG = Timing.SHORTEST_ELECTION_TIMEOUT;

  /** A hand-over holds writes up, and may fail for good if the followers are cut apart too. */
  private static final Duration OUT_OF_REACH_PAUSE = Duration.ofSeconds(15);

  private final RatisMember member;
  private final ReplicaContext context;
  private final RaftStateMachine machine;
  private final long run;
  private final LeaderLatency latency;
  private final Seats seats;
  private final ClientId client = ClientId.randomId();
  private volatile long verifiedTerm = -1;
  private volatile CompletableFuture<Void> successorCalled = new CompletableFuture<>();
  private final Object announcing = new Object();
  private long announcedTerm = -1;
  private long silentTerm = -1;
  private Deadline majorityDueAt = Deadline.now();
  private long flushedIndex = RaftLog.INVALID_LOG_INDEX;
  private Deadline diskHungAt = Deadline.after(HUNG_DISK);
  private Deadline readyDueAt = Deadline.after(BACKLOG);
  private Deadline nextYieldOutOfReach = Deadline.now();
  private long progress;
  private long termOfStarts = -1;
  private @Nullable CountedStarts starts;
  private Deadline stuckAt = Deadline.after(NO_COMMIT);

  Leadership(RatisMember member, RaftStateMachine machine, long run) {
    this.member = member;
    this.context = member.context();
    this.machine = machine;
    this.run = run;
    this.seats = new Seats(member);
    this.latency = new LeaderLatency(context.peers());
  }

  /** Whether it may take proposals: most of the configured nodes must have seats. */
  public boolean isLeading() {
    return canCommit() && !context.divergence().isKnown();
  }

  private boolean canCommit() {
    return isVerified() && hasEnoughSeats();
  }

  Seats seats() {
    return seats;
  }

  /** In a term that has passed, no follower counts. */
  synchronized CountedStarts startsIn(long term) {
    if (starts != null && term == termOfStarts) {
      return starts;
    }
    CountedStarts fresh = new CountedStarts(member.id());
    if (term < termOfStarts) {
      fresh.endElection();
    } else {
      termOfStarts = term;
      starts = fresh;
    }
    return fresh;
  }

  public boolean hasEnoughSeats() {
    return seats.areEnough();
  }

  /** The supervisor's regular check: verifies a new leader, and makes an unfit one step down. */
  void checkPeriodically() throws IOException {
    long term = member.term(); // Read first, or it could be that of an election yet to be won.
    if (!member.info().isLeader()) {
      diskHungAt = Deadline.after(HUNG_DISK);
      stuckAt = Deadline.after(NO_COMMIT);
      return;
    }
    // The silence must outlast a heartbeat, or it may be this process that was paused.
    if (hearsMajority()) {
      silentTerm = -1;
    } else if (silentTerm != term) {
      silentTerm = term;
      majorityDueAt = Deadline.after(Timing.HEARTBEAT.multipliedBy(2));
    } else if (majorityDueAt.passed()) {
      LOG.warn(
          "{} steps down, since most of its group does not answer or has restarted", member.id());
      var _ = Waits.done(transferTo(null), ADMIN_TIMEOUT);
      return;
    }
    if (term != verifiedTerm) {
      readyDueAt = Deadline.after(BACKLOG);
      verify(term);
    }
    if (!member.info().isLeaderReady() && readyDueAt.passed()) {
      callReadyFollower();
    }
    if (isStuck()) {
      LOG.warn("{} steps down, since its group answers but takes no entries from it", member.id());
      resign();
      return;
    }
    if (isVerified()) {
      announceTerm();
      seats.dropRemovedNodes();
    }
    boolean anyStandsAside = member.appenders().values().stream().anyMatch(Appender::standsAside);
    if (canCommit() && !context.space().isLow() && context.digests().takeDue(anyStandsAside)) {
      Command barrier = Command.newBuilder().setBarrier(true).setTakeDigest(true).build();
      var _ =
          CompletableFuture.runAsync(
              () -> commit(barrier, ADMIN_TIMEOUT), Thread::startVirtualThread);
    }
    long flushed = member.log().getFlushIndex();
    if (flushed != flushedIndex || flushed >= member.entries().last().getIndex()) {
      flushedIndex = flushed;
      diskHungAt = Deadline.after(HUNG_DISK);
    }
    // If no follower is ahead either, they share a busy disk, and a new leader would do no better.
    boolean hung =
        diskHungAt.passed()
            && member.appenders().values().stream()
                .anyMatch(appender -> appender.getFollower().getMatchIndex() > flushed);
    if (hung || context.space().isLow() || context.divergence().isKnown()) {
      successor().ifPresent(successor -> Waits.done(transferTo(successor), ADMIN_TIMEOUT));
    } else if (nextYieldOutOfReach.passed() && isOutOfReach()) {
      LOG.warn("{} hands over, since most of its group cannot call it", member.id());
      nextYieldOutOfReach = Deadline.after(OUT_OF_REACH_PAUSE);
      successor().ifPresent(successor -> Waits.done(transferTo(successor), ADMIN_TIMEOUT));
    } else {
      Collection<Appender> followers = member.appenders().values();
      latency
          .fasterLeader(
              followers.stream().filter(Appender::isQuick).count(),
              followers.stream()
                  .filter(Appender::isFit)
                  .map(follower -> follower.getFollowerId().toString())
                  .toList())
          .map(RaftPeerId::valueOf)
          .ifPresent(this::yieldTo);
    }
  }

  /**
   * The answer that let it campaign will not do: an earlier leader may have acknowledged more since
   * then. Only one given after the election was won covers them all.
   */
  private void verify(long term) {
    startsIn(term).endElection();
    if (member.floorGate().passesAsWinner()) {
      verifiedTerm = term;
      member.heardOf(term, member.entries().end());
      member.appenders().values().forEach(Appender::notifyLogAppender);
    } else {
      resign();
    }
  }

  /**
   * Ratis lets no leader hand over before it has applied its own first entry. Until then it has
   * taken no proposal either, so it is enough to tell the successor to stand.
   */
  private void callReadyFollower() {
    TermIndex last = member.entries().last();
    member.appenders().values().stream()
        .filter(follower -> follower.isFit() && follower.hasApplied(last.getIndex()))
        .findAny()
        .ifPresent(
            follower -> {
              LOG.info(
                  "{} is behind in applying its log, and hands over to {}",
                  member.id(),
                  follower.getFollowerId());
              RaftTransport.callToStand(member, follower.getFollowerId(), last);
            });
  }

  /** Whether it has long had entries to commit, and no follower with room has taken any. */
  private boolean isStuck() {
    Collection<Appender> followers = member.appenders().values();
    long committed = member.log().getLastCommittedIndex();
    long reached = committed + followers.stream().mapToLong(Appender::syncedIndex).sum();
    if (reached != progress
        || committed >= member.log().getFlushIndex()
        || followers.stream().noneMatch(Appender::isFit)) {
      progress = reached;
      stuckAt = Deadline.after(NO_COMMIT);
    }
    return stuckAt.passed();
  }

  /** Until then it takes no proposal and changes no follower's log. */
  boolean hasVerifiedTerm() {
    return member.term() == verifiedTerm;
  }

  /**
   * Steps down. It calls no successor, who would lack the floor too; and while it still led, the
   * replica that holds the floor could not form the group again.
   */
  public void resign() {
    verifiedTerm = -1;
    if (member.info().isLeader() && context.peers().group().size() > 1) {
      var _ = Waits.done(transferTo(null), ADMIN_TIMEOUT);
    }
  }

  /** Passes the lead to the follower that is furthest along, which spares the group an election. */
  public void handOver() {
    Optional<RaftPeerId> successor = successor();
    if (successor.isPresent()) {
      // A stopping node's port is closed, so it would never hear who won.
      CompletableFuture<Void> called = new CompletableFuture<>();
      successorCalled = called;
      var _ =
          Waits.done(CompletableFuture.anyOf(transferTo(successor.get()), called), ADMIN_TIMEOUT);
    }
  }

  void onSuccessorCalled() {
    successorCalled.complete(null);
  }

  /** Commits a command from {@code proposer}, which has its attachments. */
  public Proposed propose(Command command, String proposer, Duration timeout) {
    if (!isLeading()) {
      return tryAgain("no replica leads yet");
    }
    announceTerm();
    if (context.space().isLow() && (!context.space().letsLeaderGoOn() || successor().isPresent())) {
      if (successor().isEmpty()) {
        context.space().requireNotLow(context.peers().self());
      }
      context.signals().wake(); // The hand-over need not wait for the next tick.
      return tryAgain("the leader's disk is full");
    }
    if (!member.isLogSynced()) {
      return tryAgain("the leader is restarting");
    }
    if (seats.commitEarly() && !seats.mostNodesAnswer()) {
      return tryAgain("most of " + context.peers().group() + " must be up and have caught up");
    }
    List<FileInfo> files = command.getAttachmentsList();
    if (!context.attachments().pin(files)) {
      var _ = Waits.done(context.attachments().fetch(files, proposer), Timing.HEARTBEAT);
      return tryAgain("the leader is still copying the files");
    }
    try {
      Applied applied = commit(command, timeout);
      return Proposed.newBuilder()
          .setPosition(applied.mark().position())
          .setHash(applied.mark().hash())
          .setResult(UnsafeByteOperations.unsafeWrap(applied.result()))
          .build();
    } catch (Refusal e) {
      return tryAgain(
          "the entry was not committed in time; most replicas may be down, full or busy");
    } finally {
      context.attachments().unpin(files, lastAppendedIndex());
    }
  }

  private void announceTerm() {
    synchronized (announcing) {
      long term = verifiedTerm;
      if (term > announcedTerm && isVerified()) {
        announcedTerm = term;
        context.witness().noteTermBegins();
      }
    }
  }

  /** A restart can close the log under a proposal. */
  private long lastAppendedIndex() {
    try {
      return member.entries().lastIndex();
    } catch (IllegalStateException closed) {
      return Attachments.UNKNOWN_INDEX;
    }
  }

  /**
   * Proves, to a replica about to discard its data, that a majority follows this leader now and
   * that it holds all that was acknowledged. Only a write proves the first: Ratis answers reads
   * without asking its followers.
   *
   * <p>An added node with nothing to discard is spared the write, which may be waiting for it.
   */
  public Standing confirm(String caller, boolean holdsNothing) {
    boolean spared = holdsNothing && seats.holdBackCommits() && !seats.has(caller);
    if (!(spared ? holdsFloor() : isVerified()) || !member.floorGate().passesAfresh()) {
      context.signals().doubtFloor();
      throw Waits.unavailable(context.peers().self() + " cannot prove that it leads");
    }
    if (!spared) {
      commit(Command.newBuilder().setBarrier(true).build(), ADMIN_TIMEOUT);
    }
    return member.standing();
  }

  /** Starts to add a new member in place of its node's earlier one, once it has caught up. */
  public void admit(String newcomer) throws IOException {
    long term = verifiedTerm;
    if (holdsFloor() && !member.info().isLeaderReady() && seats.holdBackCommits()) {
      seats.copyTo(newcomer, term);
    }
    if (!isVerified()) {
      throw Waits.unavailable(context.peers().self() + " does not lead");
    }
    seats.admit(newcomer);
  }

  /**
   * Ratis checks this only when it has had nothing to do for an election timeout. Under load, a
   * leader that hears nobody would keep the lead for good, and its heartbeats would prevent an
   * election.
   */
  private boolean hearsMajority() {
    Set<String> heard = new HashSet<>(Set.of(member.id()));
    member
        .appenders()
        .forEach(
            (id, appender) -> {
              if ((appender.isAnswering() && appender.counts()) || appender.isNew()) {
                heard.add(id);
              }
            });
    return GroupSurvey.isQuorum(heard, member.standing());
  }

  /**
   * Whether the followers that cannot call it could elect one of their own. Its heartbeats keep
   * them from that, while nobody can bring it a write.
   */
  private boolean isOutOfReach() {
    Set<String> cutOff =
        Set.copyOf(Maps.filterValues(member.appenders(), Appender::cannotCall).keySet());
    return !cutOff.isEmpty() && GroupSurvey.isQuorum(cutOff, member.standing());
  }

  private boolean isVerified() {
    return member.info().isLeaderReady() && holdsFloor();
  }

  /** It need not have committed anything yet. */
  private boolean holdsFloor() {
    return member.isElected() && hasVerifiedTerm() && member.isTrusted() && !member.hasFailed();
  }

  private Applied commit(Command command, Duration timeout) {
    long callId = CallId.getAndIncrement();
    byte[] entry =
        command.toBuilder()
            .setFormat(context.formatSwitch().format())
            .setRun(run)
            .build()
            .toByteArray();
    RaftClientRequest request =
        RaftClientRequest.newBuilder()
            .setClientId(client)
            .setServerId(member.server().getId())
            .setGroupId(RaftFolder.GROUP_ID)
            .setCallId(callId)
            .setType(RaftClientRequest.writeRequestType())
            .setMessage(
                Message.valueOf(
                    org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations.unsafeWrap(
                        entry)))
            .build();
    CompletableFuture<Applied> applied = machine.expect(callId);
    try {
      // Ratis replies after the entry is applied, so a reply that comes first is a failure.
      var _ =
          member
              .server()
              .submitClientRequestAsync(request)
              .whenComplete((_, _) -> applied.cancel(false));
    } catch (IOException | RuntimeException e) {
      applied.completeExceptionally(e);
    }
    return Waits.get(applied, timeout);
  }

  private Optional<RaftPeerId> successor() {
    return member.appenders().values().stream()
        .filter(Appender::isFit)
        .max(Comparator.comparingLong(appender -> appender.getFollower().getMatchIndex()))
        .map(Appender::getFollowerId);
  }

  private void yieldTo(RaftPeerId faster) {
    LOG.info("{} is slow to reach its group, and hands over to {}", member.id(), faster);
    // The successor must first get the whole log, over the slow link.
    var _ = Waits.done(transferTo(faster, Timing.ELECTION_TIMEOUT.multipliedBy(3)), ADMIN_TIMEOUT);
  }

  /** With null, it steps down and names no successor. */
  private CompletableFuture<?> transferTo(@Nullable RaftPeerId successor) {
    return transferTo(successor, Timing.ELECTION_TIMEOUT);
  }

  private CompletableFuture<?> transferTo(@Nullable RaftPeerId successor, Duration timeout) {
    TransferLeadershipRequest request =
        new TransferLeadershipRequest(
            client,
            member.server().getId(),
            RaftFolder.GROUP_ID,
            CallId.getAndIncrement(),
            successor,
            timeout.toMillis());
    try {
      return member.server().transferLeadershipAsync(request);
    } catch (IOException | RuntimeException e) {
      LOG.warn("{} cannot hand over the lead: {}", member.id(), e.toString());
      return CompletableFuture.failedFuture(e);
    }
  }

  private static Proposed tryAgain(String why) {
    return Proposed.newBuilder().setTryAgain(why).build();
  }
}
