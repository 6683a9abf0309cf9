package org.halvern.replication.ratis;

import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.LifeCycle;
import org.halvern.node.Deadline;
import org.halvern.replication.Mark;
import org.halvern.replication.peers.LeaderLatency;
import org.halvern.replication.peers.MemberIds;
import org.halvern.replication.peers.Timing;
import org.halvern.replication.peers.Waits;
import org.halvern.replication.state.GroupSurvey;
import org.halvern.replication.wire.Append;
import org.halvern.replication.wire.AppendState;
import org.halvern.replication.wire.PeerReply;
import org.halvern.replication.wire.PeerRequest;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Feeds one follower the leader's log, one batch at a time. Unlike Ratis's own appenders it never
 * sends a checkpoint, but tells the follower to copy one; it passes on each commit at once, with
 * the entry itself if it can; and it notices a follower that no longer has what it acknowledged.
 */
final class Appender extends LogAppenderBase {
  private static final Logger LOG = LoggerFactory.getLogger(Appender.class);
  private static final Duration APPEND_TIMEOUT = Duration.ofSeconds(4);
  private static final Duration RETRY_PAUSE = Duration.ofMillis(100);
  private static final long STOP_WAIT_MILLIS = 100;
  static final int MAX_BATCH_ENTRIES = 2048;

  private final RatisMember member;
  private final String node;
  private final EarlyCommit earlyCommit;
  private final CountedStarts starts;
  private final Semaphore wakeUps = new Semaphore(0);
  private final Deadline firstAnswerDue = Deadline.after(Timing.ELECTION_TIMEOUT);
  private volatile Deadline silentAt = Deadline.now();
  private volatile boolean lowOnDisk;
  private volatile boolean standsAside;
  private volatile boolean cannotCall;
  private volatile Deadline slowAt = Deadline.after(LeaderLatency.SLOW_SPELL);
  private boolean forgot;
  private long sentInRound;
  private boolean reachable = true;

  /** While a follower takes nothing, it is sent one entry at a time. */
  private boolean lastExchangeFailed;

  /** Whether the search for the last common entry is under way. It may run off the log's start. */
  private boolean diverges;

  /** What the follower has acknowledged. Ratis may be told less: see {@link Seats#countable}. */
  private volatile long syncedIndex = RaftLog.INVALID_LOG_INDEX;

  private volatile long appliedIndex = RaftLog.INVALID_LOG_INDEX;
  private volatile long commitSent = RaftLog.INVALID_LOG_INDEX;
  private Deadline nextHeartbeat = Deadline.now();

  Appender(
      RaftServer.Division server, LeaderState leader, FollowerInfo follower, RatisMember member) {
    super(server, leader, follower);
    this.member = member;
    this.earlyCommit = new EarlyCommit(member, follower, server.getInfo().getCurrentTerm());
    this.starts = member.leadership().startsIn(server.getInfo().getCurrentTerm());
    this.node = MemberIds.node(follower.getId().toString());
    follower.setAttemptedToInstallSnapshot(); // A newcomer copies the checkpoint before it asks in.

    member.appenders().put(follower.getId().toString(), this);
  }

  /** Whether the follower could take over as leader. */
  boolean isFit() {
    return !lowOnDisk
        && !standsAside
        && !getLeaderState().isFollowerBootstrapping(getFollower())
        && isAnswering()
        && counts();
  }

  boolean standsAside() {
    return standsAside;
  }

  /** Whether the follower answers, but says that its own calls to this leader are lost. */
  boolean cannotCall() {
    return cannotCall && isAnswering();
  }

  /** Whether the follower, as it last answered, counts towards a commit. */
  boolean counts() {
    return starts.counts(getFollowerId().toString());
  }

  long syncedIndex() {
    return syncedIndex;
  }

  /** Whether the follower has synced and applied the log through the index. */
  boolean hasApplied(long index) {
    return Math.min(syncedIndex, appliedIndex) >= index;
  }

  boolean isQuick() {
    return !slowAt.passed();
  }

  /** Whether the follower's first answer may still be on its way. */
  boolean isNew() {
    return !firstAnswerDue.passed();
  }

  boolean isAnswering() {
    return isRunning() && !silentAt.passed();
  }

  private void noteAnswer() {
    silentAt = Deadline.after(Timing.ELECTION_TIMEOUT);
    getFollower().updateLastRpcResponseTime();
  }

  @Override
  public void run() throws InterruptedException {
    try {
      feed();
    } finally {
      member.appenders().remove(getFollowerId().toString(), this);
    }
  }

  private void feed() throws InterruptedException {
    while (isRunning()) {
      var _ = wakeUps.drainPermits();
      boolean verified = member.leadership().hasVerifiedTerm();
      if ((verified && hasNews()) || nextHeartbeat.passed()) {
        commitSent = commitToSend();
        sentInRound = starts.round();
        nextHeartbeat = Deadline.after(Timing.HEARTBEAT);
        lastExchangeFailed = !tryExchange(verified);
        if (lastExchangeFailed) {
          checkOnNewcomer();
          Thread.sleep(RETRY_PAUSE);
        }
      } else {
        var _ = wakeUps.tryAcquire(nextHeartbeat.left().toNanos(), TimeUnit.NANOSECONDS);
      }
    }
  }

  /**
   * Ratis gives up on a silent newcomer only when it looks, which it does at that one's success or
   * when no follower answers. Until then nobody else can get a seat. The call counts no entry.
   */
  private void checkOnNewcomer() {
    if (getLeaderState().isFollowerBootstrapping(getFollower()) && !isAnswering()) {
      getLeaderState().onFollowerSuccessAppendEntries(getFollower());
    }
  }

  private boolean hasNews() {
    return hasAppendEntries()
        || commitSent < commitToSend()
        || starts.isAwaited(getFollowerId().toString());
  }

  private long commitToSend() {
    return Math.min(getRaftLog().getLastCommittedIndex(), syncedIndex);
  }

  /**
   * A leader that steps down waits up to 5 s for its appenders while it holds the server's lock,
   * which they may need before they can end. It neither votes nor follows meanwhile. So it waits
   * only briefly: a stopped appender sends nothing that it has not already read from the log.
   */
  @Override
  public CompletableFuture<LifeCycle.State> stopAsync() {
    CompletableFuture<LifeCycle.State> stopped = super.stopAsync();
    return Thread.holdsLock(getServer())
        ? stopped
            .copy()
            .completeOnTimeout(LifeCycle.State.CLOSING, STOP_WAIT_MILLIS, TimeUnit.MILLISECONDS)
        : stopped;
  }

  /** Ratis's own signal is lost if it comes just before the wait, which would cost a heartbeat. */
  @Override
  public void notifyLogAppender() {
    if (!isRunning() || hasNews()) {
      wakeUps.release();
    }
  }

  @Override
  public long getCallId() {
    return CallId.get();
  }

  @Override
  public Comparator<Long> getCallIdComparator() {
    return CallId.getComparator();
  }

  private boolean tryExchange(boolean verified) {
    try {
      boolean progressed = member.isTrusted() && (verified ? exchange() : sendHeartbeat());
      reachable = true;
      return progressed;
    } catch (
        RuntimeException
            e) { // Mostly a refusal; Ratis also throws as a term ends or a log is purged.
      if (reachable && isRunning()) {
        LOG.warn("{} cannot reach {}: {}", member.id(), getFollowerId(), e.getMessage());
      }
      reachable = false;
    } catch (IOException e) {
      if (isRunning() && getFollower().getNextIndex() >= getRaftLog().getStartIndex()) {
        member.fail(e); // The log is unreadable, and not because it was just purged.
      }
    }
    return false;
  }

  /** A leader that may lack the floor must not overwrite the follower, which may be its holder. */
  private boolean sendHeartbeat() throws IOException {
    return accept(await(send(Append.Verdict.FOLLOWING))).isPresent();
  }

  /** Returns false if trying again at once would be useless. */
  private boolean exchange() throws IOException {
    FollowerInfo follower = getFollower();
    long next = follower.getNextIndex();
    TermIndex previous = getPrevious(next);
    boolean inLog = next >= getRaftLog().getStartIndex() && (previous != null || next == 0);
    if (!inLog || forgot) {
      // The next index is a guess for a newcomer, and for one that was away, perhaps to open a
      // checkpoint. So it is told only after it has said its own.
      boolean behind = reachable && (lastExchangeFailed || diverges);
      Append.Verdict verdict =
          forgot
              ? Append.Verdict.FORGOT
              : behind ? Append.Verdict.BEHIND : Append.Verdict.FOLLOWING;
      PeerReply reply = await(send(verdict));
      if (accept(reply).isPresent()) {
        long followerNext = Math.min(reply.getAppend().getNextIndex(), getRaftLog().getNextIndex());
        follower.setNextIndex(followerNext);
        return !forgot && !diverges && followerNext > next;
      }
      return false;
    }
    List<LogEntryProto> entries =
        member.entries().batch(next, lastExchangeFailed ? 1 : MAX_BATCH_ENTRIES);
    long commitOnSync = earlyCommit.through(previous, entries);
    PeerReply reply = await(send(entries, previous, commitOnSync, Append.Verdict.FOLLOWING));
    Optional<AppendEntriesReplyProto> accepted = accept(reply);
    if (accepted.isEmpty() || forgot) {
      return false;
    }
    AppendEntriesReplyProto raft = accepted.get();
    diverges = raft.getResult() == AppendEntriesReplyProto.AppendResult.INCONSISTENCY;
    if (diverges) {
      // It has committed another entry there. No mark shows that, if the entry only opened a term.
      forgot = raft.getFollowerCommit() == next - 1 && raft.getNextIndex() < next;
      // What either side knows to be common needs no search.
      long common = Math.max(syncedIndex, raft.getFollowerCommit());
      follower.setNextIndex(
          Math.min(Math.max(raft.getNextIndex(), common + 1), getRaftLog().getNextIndex()));
      return follower.getNextIndex() != next;
    }
    long match = reply.getAppend().getMatchIndex();
    commitSent = Math.max(commitSent, Math.min(commitOnSync, raft.getFollowerCommit()));
    if (match >= 0) {
      syncedIndex = Math.max(syncedIndex, match);
      follower.updateMatchIndex(member.leadership().seats().countable(match));
      follower.updateNextIndex(match + 1);
      getLeaderState().onFollowerSuccessAppendEntries(follower);
    }
    return entries.isEmpty() ? !reply.getAppend().getStalled() : match >= next;
  }

  private CompletableFuture<PeerReply> send(Append.Verdict verdict) throws IOException {
    return send(List.of(), null, RaftLog.INVALID_LOG_INDEX, verdict);
  }

  private CompletableFuture<PeerReply> send(
      List<LogEntryProto> entries,
      @Nullable TermIndex previous,
      long commitOnSync,
      Append.Verdict verdict)
      throws IOException {
    AppendEntriesRequestProto raft =
        getLeaderState()
            .newAppendEntriesRequestProto(
                getFollower(), entries, previous, CallId.getAndIncrement());
    if (commitOnSync > raft.getLeaderCommit()) {
      raft = raft.toBuilder().setLeaderCommit(commitOnSync).build();
    }
    // A deposed leader's log may have changed under the reads above.
    if (!isRunning()) {
      throw Waits.unavailable("no longer the leader");
    }
    if (raft.getLeaderCommit() > getFollower().getCommitIndex()) {
      member.folder().syncIfChanged(raft.getLeaderTerm());
    }
    Append.Builder append =
        Append.newBuilder()
            .setRaft(UnsafeByteOperations.unsafeWrap(raft.toByteArray()))
            .setVerdict(verdict)
            .setCountedStart(starts.countedStartOf(getFollowerId().toString()))
            .setLeaderPosition(member.context().applier().progress().history().position());
    if (member.leadership().hasVerifiedTerm()) {
      append.setLeaderLogEnd(member.entries().end());
    }
    getFollower().updateLastRpcSendTime(entries.isEmpty());
    return member
        .context()
        .peers()
        .send(node, PeerRequest.newBuilder().setAppend(append).build(), APPEND_TIMEOUT);
  }

  /** Keeps heartbeats going meanwhile, so that a slow disk does not look like a dead follower. */
  private PeerReply await(CompletableFuture<PeerReply> reply) throws IOException {
    Deadline deadline = Deadline.after(APPEND_TIMEOUT);
    Deadline quick = Deadline.after(LeaderLatency.SLOW);
    while (!Waits.done(reply, Timing.HEARTBEAT) && !deadline.passed()) {
      var _ = send(Append.Verdict.FOLLOWING).thenRun(this::noteAnswer);
      if (isNew()) {
        // Over a slow link, Ratis would step down before a first answer can have come.
        getFollower().updateLastRpcResponseTime();
      }
    }
    PeerReply answer = Waits.get(reply, Duration.ZERO);
    if (!quick.passed()) {
      slowAt = Deadline.after(LeaderLatency.SLOW_SPELL);
    }
    return answer;
  }

  /** Takes note of a reply; empty if the follower does not accept this leader. */
  private Optional<AppendEntriesReplyProto> accept(PeerReply reply) throws IOException {
    AppendEntriesReplyProto raft =
        AppendEntriesReplyProto.parseFrom(reply.getRaft().asReadOnlyByteBuffer());
    if (raft.getResult() == AppendEntriesReplyProto.AppendResult.NOT_LEADER) {
      onFollowerTerm(raft.getTerm());
      return Optional.empty();
    }
    AppendState state = reply.getAppend();
    Mark applied = new Mark(state.getAppliedPosition(), state.getAppliedHash());
    forgot |=
        state.getNextIndex() <= syncedIndex
            || raft.getFollowerCommit() >= getRaftLog().getNextIndex()
            || member.context().applier().progress().history().contradicts(applied);
    lowOnDisk = state.getLowOnDisk();
    standsAside = state.getStandsAside();
    cannotCall = state.getCannotCall();
    appliedIndex = state.getAppliedIndex();
    noteAnswer();
    if (starts.noteAnswer(
        getFollowerId().toString(), reply.getStart(), sentInRound, this::isQuorum)) {
      member.appenders().values().forEach(Appender::notifyLogAppender);
    }
    getLeaderState().onFollowerCommitIndex(getFollower(), raft.getFollowerCommit());
    return Optional.of(raft);
  }

  private boolean isQuorum(Set<String> members) {
    RaftConfiguration seats = member.configuration();
    return GroupSurvey.isQuorum(
        members, RaftPeers.ids(seats.getCurrentPeers()), RaftPeers.ids(seats.getPreviousPeers()));
  }
}
