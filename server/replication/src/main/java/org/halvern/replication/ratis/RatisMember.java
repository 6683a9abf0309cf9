package org.halvern.replication.ratis;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.util.LifeCycle;
import org.halvern.node.Deadline;
import org.halvern.node.work.NodeThreads;
import org.halvern.replication.Mark;
import org.halvern.replication.Seating;
import org.halvern.replication.peers.MemberIds;
import org.halvern.replication.peers.Timing;
import org.halvern.replication.state.Applier;
import org.halvern.replication.state.FloorGate;
import org.halvern.replication.state.ReplicaContext;
import org.halvern.replication.wire.LogEnd;
import org.halvern.replication.wire.Standing;
import org.halvern.replication.wire.Vote;
import org.jspecify.annotations.Nullable;

/**
 * One run of Ratis over the replica's folder. A run that is not trusted is cut off from its peers:
 * it only replays its log, so that it can say what it holds.
 */
public final class RatisMember implements FloorGate.Candidate, AutoCloseable {
  private static final Duration LEADER_SILENCE = Timing.HEARTBEAT.plusMillis(200);

  /**
   * A candidate asks at least once an election timeout, unless a failed write killed its thread.
   */
  private static final Duration CANDIDATE_SILENCE = Duration.ofSeconds(15);

  private record Heard(long term, LogEnd end) {}

  private final ReplicaContext context;
  private final RaftFolder folder;
  private final String id;
  private final long run = new SecureRandom().nextLong();
  private final CommitHint commitHint;
  private final RaftStateMachine machine;
  private final RaftServer server;
  private final RaftServer.Division division;
  private final FloorGate floorGate;
  private final RaftCalls calls = new RaftCalls(this);
  private final Votes votes = new Votes(this);
  private final Candidacy candidacy = new Candidacy(this);
  private final Map<String, Appender> appenders = new ConcurrentHashMap<>();
  private final RaftInbox inbox;
  private final LeaderWatch watch;
  private final Leadership leadership;
  private final MemberLog entries = new MemberLog(this);
  private final long replayIndex;
  private final boolean logIsSynced;
  private volatile boolean trusted;
  private volatile boolean started;
  private final AtomicReference<@Nullable Heard> firstHeard = new AtomicReference<>();
  private volatile Deadline leaderSilentAt = Deadline.now();
  private volatile Deadline candidateSilentAt = Deadline.after(CANDIDATE_SILENCE);

  /** Starts Ratis. The state must have been restored, and the folder repaired. */
  public RatisMember(ReplicaContext context, RaftFolder folder, String id, boolean trusted)
      throws IOException {
    this.folder = folder;
    this.floorGate = new FloorGate(context, this);
    this.context = context;
    this.id = id;
    this.trusted = trusted;
    folder.forgetSyncs();
    this.logIsSynced = trusted && tryRenewingLog(context, folder);
    Optional<TermIndex> lastOnDisk = folder.keepSpares(context.checkpoints().newestIndex());
    this.commitHint = folder.openCommitHint();
    Optional<TermIndex> appliedBefore = commitHint.read();
    this.machine = new RaftStateMachine(context, folder, run, commitHint);
    this.watch = new LeaderWatch(this);
    this.inbox = new RaftInbox(this, machine);
    this.leadership = new Leadership(this, machine, run);
    List<String> group = context.peers().group();
    // Only founders know the members before the log names them.
    List<RaftPeer> founders =
        MemberIds.isFounder(id)
            ? group.stream().map(MemberIds::founder).map(RaftPeers::of).toList()
            : List.of();
    this.server =
        RaftServer.newBuilder()
            .setServerId(RaftPeerId.valueOf(id))
            .setGroup(RaftGroup.valueOf(RaftFolder.GROUP_ID, founders))
            .setOption(RaftStorage.StartupOption.RECOVER)
            .setProperties(RaftSettings.of(folder, context.tuning(), group.size()))
            .setParameters(RaftTransport.parameters(this))
            .setStateMachine(machine)
            .build();
    try {
      this.division = server.getDivision(RaftFolder.GROUP_ID);
      server.start();
      if (!lastOnDisk.stream().allMatch(log()::contains)) {
        throw new IOException("the end of the log could not be read");
      }
      folder.dropSpares();
      appliedBefore
          .filter(log()::contains)
          .ifPresent(
              entry -> {
                commitHint.startAt(entry);
                log().updateCommitIndex(entry.getIndex(), term(), false);
              });
      this.replayIndex = log().getLastCommittedIndex();
      context.provenance().learn(LogHistory.read(this, 1, replayIndex).history());
    } catch (IOException | RuntimeException e) {
      closeServer();
      commitHint.close();
      throw e;
    }
    this.started = true;
    if (context.tuning().watchesLeader()) {
      watch.start();
    }
  }

  /** A replica on a full disk must still start, and answer from what it has. */
  private static boolean tryRenewingLog(ReplicaContext context, RaftFolder folder)
      throws IOException {
    try {
      folder.renewFrom(context.checkpoints().newestIndex());
      return true;
    } catch (IOException e) {
      if (context.space().isLow()) {
        return false;
      }
      throw e;
    }
  }

  /** Whether the log that it started with is known to be on disk. If not, it vouches for none. */
  boolean isLogSynced() {
    return logIsSynced;
  }

  ReplicaContext context() {
    return context;
  }

  RaftFolder folder() {
    return folder;
  }

  public String id() {
    return id;
  }

  RaftServer server() {
    return server;
  }

  RaftServer.Division division() {
    return division;
  }

  RaftCalls calls() {
    return calls;
  }

  Votes votes() {
    return votes;
  }

  Candidacy candidacy() {
    return candidacy;
  }

  DivisionInfo info() {
    return division.getInfo();
  }

  RaftLog log() {
    return division.getRaftLog();
  }

  public MemberLog entries() {
    return entries;
  }

  RaftConfiguration configuration() {
    return division.getRaftConf();
  }

  public long term() {
    return info().getCurrentTerm();
  }

  public RaftInbox inbox() {
    return inbox;
  }

  public Leadership leadership() {
    return leadership;
  }

  public FloorGate floorGate() {
    return floorGate;
  }

  /** By member id; empty unless it leads. */
  Map<String, Appender> appenders() {
    return appenders;
  }

  @Override
  public boolean isTrusted() {
    return trusted && context.provenance().isProved() && context.signals().distrusted().isEmpty();
  }

  /** Whether it was started under its own member id, and has not given that up. */
  public boolean hasIdentity() {
    return trusted;
  }

  /** Whether it has won the last election. It may not lead yet: see {@link Leadership}. */
  public boolean isElected() {
    return info().isLeader();
  }

  /** The regular checks, for the supervisor's thread. */
  public void checkPeriodically() throws IOException {
    leadership.checkPeriodically();
  }

  public void distrust() {
    trusted = false;
  }

  /** Whether it has applied all that it knew to be committed when it started. */
  public boolean hasReplayed() {
    return context.applier().progress().last().index() >= replayIndex;
  }

  /** Whether its log names it as a member, in a change that is complete and applied. */
  public boolean isFullMember() {
    return isNamed()
        && configuration().getLogEntryIndex() <= context.applier().progress().last().index();
  }

  /** Whether its log names it as a member, other than in a change that is under way. */
  public boolean isNamed() {
    RaftConfiguration members = configuration();
    List<String> outgoing = RaftPeers.ids(members.getPreviousPeers());
    return RaftPeers.ids(members.getCurrentPeers()).contains(id)
        && (outgoing.isEmpty() || outgoing.contains(id));
  }

  /** Whether every later leader is sure to have the last change of members in its log. */
  public boolean areMembersCommitted() {
    long change = configuration().getLogEntryIndex();
    return change <= log().getLastCommittedIndex()
        || entries.indexHolding(floorGate.lastFloor()).stream().anyMatch(index -> change <= index);
  }

  /** Whether the members that it knows are those of a restored backup, and so are no more. */
  public boolean areMembersRestored() throws IOException {
    return folder.isRestored(configuration().getLogEntryIndex());
  }

  public Seating seating() {
    Applier.Progress applied = context.applier().progress();
    TermIndex last = entries.last();
    return new Seating(
        RaftPeers.nodeLists(configuration(), applied.configuration()),
        last.getTerm(),
        last.getIndex(),
        applied.history().mark());
  }

  /** Ends this run. The next one starts from the checkpoint and the log. */
  public void fail(Throwable cause) {
    machine.fail(cause);
  }

  public boolean hasFailed() {
    return machine.failure().isPresent();
  }

  public Optional<Throwable> applyFailure() {
    return machine.failure();
  }

  /** Why this run can go no further, if so. */
  public Optional<String> breakdown() {
    if (!info().isCandidate()) {
      candidateSilentAt = Deadline.after(CANDIDATE_SILENCE);
    }
    if (machine.failure().isPresent()) {
      return machine.failure().map(failure -> "it failed with " + failure.getClass().getName());
    }
    if (!info().isAlive() || !log().isOpened()) {
      return Optional.of("its log was closed");
    }
    if (trusted && !logIsSynced && !context.space().isLow()) {
      return Optional.of("its disk has room to sync the log again");
    }
    return candidateSilentAt.passed() ? Optional.of("its election stalled") : Optional.empty();
  }

  void heardOf(long leadersTerm, LogEnd leadersLog) {
    firstHeard.compareAndSet(null, new Heard(leadersTerm, leadersLog));
  }

  void heardFromLeader() {
    votes.heardFromLeader();
    watch.heardFromLeader();
    leaderSilentAt = Deadline.after(LEADER_SILENCE);
  }

  /** Whether it leads, or has just heard from a leader. */
  public boolean hasLeader() {
    return isTrusted() && (info().isLeader() || !leaderSilentAt.passed());
  }

  public Optional<String> leaderNode() {
    return Optional.ofNullable(info().getLeaderId())
        .filter(_ -> isTrusted())
        .map(leader -> MemberIds.node(leader.toString()));
  }

  void requireMayCampaign() throws IOException {
    candidateSilentAt = Deadline.after(CANDIDATE_SILENCE);
    if (!started
        || !isTrusted()
        || hasFailed()
        || !logIsSynced
        || context.space().isFull()
        || !floorGate.allowsCampaign()) {
      throw new IOException(id + " may not lead now");
    }
  }

  @Override
  public boolean hasLogged(Mark mark) {
    return entries.indexHolding(mark).isPresent();
  }

  @Override
  public boolean hasJustWon() {
    return isElected() && !leadership.hasVerifiedTerm();
  }

  @Override
  public Standing standing() {
    Vote vote = vote(); // Read first, so that the log has all that it took from earlier leaders.
    TermIndex last = entries.last();
    RaftConfiguration members = configuration();
    Standing.Builder standing = Standing.newBuilder();
    Optional.ofNullable(firstHeard.get())
        .filter(_ -> isTrusted())
        .ifPresent(first -> standing.setFirstHeard(first.end()).setFirstHeardTerm(first.term()));
    return standing
        .setKind(isTrusted() ? Standing.Kind.MEMBER : Standing.Kind.SUSPECT)
        .setNode(context.peers().self())
        .setMemberId(id)
        .setVote(vote)
        .setOrigin(context.provenance().origin())
        .setLeader(isTrusted() && info().isLeader())
        .setLastTerm(last.getTerm())
        .setLastIndex(last.getIndex())
        .setLogEnd(entries.end())
        .setFindsLeaderGone(watch.findsLeaderGone())
        .setBelowFloor(floorGate.isBelow())
        .setCannotVote(info().getLifeCycleState() == LifeCycle.State.STARTING)
        .addAllMembers(RaftPeers.ids(members.getCurrentPeers()))
        .addAllOutgoingMembers(RaftPeers.ids(members.getPreviousPeers()))
        .build();
  }

  private Vote vote() {
    try {
      RaftStorageMetadata recorded = division.getRaftStorage().getMetadataFile().getMetadata();
      return Vote.newBuilder()
          .setTerm(recorded.getTerm())
          .setCandidate(Objects.toString(recorded.getVotedFor(), ""))
          .setSynced(folder.hasSynced(recorded.getTerm()))
          .build();
    } catch (IOException unreadable) {
      return Vote.getDefaultInstance();
    }
  }

  @Override
  public void close() throws IOException {
    trusted = false;
    watch.stop();
    machine.stop();
    UpdaterStop.order(division);
    CacheEviction.stop(division);
    try (commitHint) {
      closeServer();
    }
  }

  /** On a thread of its own: an interrupt would let Ratis go on closing after this has returned. */
  private void closeServer() throws IOException {
    FutureTask<Boolean> closing =
        new FutureTask<>(
            () -> {
              server.close();
              return true;
            });
    NodeThreads.start("replica-closing", closing);
    try {
      Uninterruptibles.getUninterruptibly(closing);
    } catch (ExecutionException e) {
      throw new IOException("the log did not close", e.getCause());
    }
  }
}
