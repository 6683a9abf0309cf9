package org.halvern.replication.membership;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.halvern.node.Deadline;
import org.halvern.replication.Applied;
import org.halvern.replication.Backup;
import org.halvern.replication.CommandBytes;
import org.halvern.replication.CorruptFileException;
import org.halvern.replication.LeaderCall;
import org.halvern.replication.Mark;
import org.halvern.replication.Replica;
import org.halvern.replication.ReplicaStatus;
import org.halvern.replication.Seating;
import org.halvern.replication.files.CheckpointFolder;
import org.halvern.replication.files.MarkHistory;
import org.halvern.replication.peers.Waits;
import org.halvern.replication.ratis.RaftFolder;
import org.halvern.replication.ratis.RatisMember;
import org.halvern.replication.state.ReplicaContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link Replica} that sites and the ledger run on. */
public final class GroupReplica implements Replica {
  private static final Logger LOG = LoggerFactory.getLogger(GroupReplica.class);

  /** How often a waiting reader looks whether its wait has become pointless. */
  private static final Duration AWAIT_SLICE = Duration.ofMillis(50);

  private final ReplicaContext context;
  private final Checkpointer checkpointer;
  private final GroupSupervisor supervisor;
  private final SupervisorThread thread;
  private final Proposer proposer;
  private final PeerService service;
  private final RunningBackups backups = new RunningBackups();

  /** The term in which this replica was last seen to lead; -1 if it was seen not to. */
  private long announcedTerm = -1;

  private boolean replicasDiffer;

  public GroupReplica(ReplicaContext context) {
    this.context = context;
    RaftFolder raftFolder = RaftFolder.in(context.folder());
    this.checkpointer = new Checkpointer(context, raftFolder);
    this.supervisor =
        new GroupSupervisor(
            context, new MemberStarter(context, raftFolder, checkpointer), checkpointer);
    this.thread = new SupervisorThread(supervisor, context.signals(), this::afterEachStep);
    this.proposer = new Proposer(context, supervisor);
    this.service = new PeerService(context, supervisor, checkpointer, proposer);
    context.peers().serve(service);
  }

  @Override
  public void start() {
    thread.start();
  }

  @Override
  public Applied propose(byte[] command, List<Path> attachments, Duration timeout) {
    return proposer.propose(CommandBytes.of(command), attachments, timeout, timeout);
  }

  @Override
  public Applied proposeWhileLed(
      CommandBytes command, Duration timeout, Duration mostWithoutLeader) {
    return proposer.propose(command, List.of(), timeout, mostWithoutLeader);
  }

  @Override
  public <R> R callLeader(LeaderCall<R> call, Duration timeout) {
    return proposer.callLeader(call, Deadline.after(timeout), () -> false);
  }

  @Override
  public Mark applied() {
    return history().mark();
  }

  @Override
  public void await(Mark mark, Duration timeout) {
    Deadline deadline = Deadline.after(timeout);
    while (true) {
      MarkHistory history = history();
      if (!isServing()) {
        throw Waits.unavailable(context.peers().self() + " is not serving: " + status().detail());
      } else if (history.holds(mark)) {
        return;
      } else if (history.contradicts(mark)) {
        recheckFloor();
        throw Waits.unavailable(context.peers().self() + " holds another history");
      } else if (deadline.passed()) {
        throw Waits.unavailable(
            "%s has applied position %d, not yet %d"
                .formatted(context.peers().self(), history.position(), mark.position()));
      }
      supervisor.member().ifPresent(member -> member.entries().commitThrough(mark));
      context.applier().awaitPosition(mark.position(), deadline.leftAtMost(AWAIT_SLICE));
    }
  }

  @Override
  public OptionalLong hashAt(long position) {
    return history().hashAt(position);
  }

  @Override
  public boolean mayYetApply(Mark mark) {
    return supervisor
        .member()
        .map(own -> own.hasLogged(mark) || !own.hasReplayed())
        .orElseGet(this::isBetweenMembers);
  }

  /** As when it forms its group again. It then has a log, which cannot be asked. */
  private boolean isBetweenMembers() {
    try {
      return applied().position() > 0
          || context.identity().memberId(context.peers().self()).isPresent();
    } catch (IOException cannotTell) {
      return true;
    }
  }

  @Override
  public boolean isLeader() {
    return supervisor.member().filter(member -> member.leadership().isLeading()).isPresent();
  }

  @Override
  public boolean isServing() {
    return supervisor.state() == ReplicaStatus.State.SERVING;
  }

  @Override
  public boolean standsAside() {
    return context.divergence().isKnown();
  }

  @Override
  public void setObjection(Optional<String> reason) {
    context.divergence().setObjection(reason);
  }

  @Override
  public Optional<String> leaderNode() {
    return supervisor.member().flatMap(RatisMember::leaderNode);
  }

  @Override
  public ReplicaStatus status() {
    Optional<RatisMember> member = supervisor.member().filter(RatisMember::isTrusted);
    return new ReplicaStatus(
        supervisor.state(),
        supervisor.problems(),
        member.map(RatisMember::id).orElse(""),
        isLeader(),
        leaderNode(),
        applied());
  }

  @Override
  public boolean hasSwitched() {
    return context.formatSwitch().hasSwitched();
  }

  @Override
  public Seating seating() {
    return supervisor.seating();
  }

  @Override
  public boolean awaitsRemovedNodes() {
    try {
      return supervisor.awaitsRemovedNodes();
    } catch (IOException e) {
      throw Waits.unavailable(context.peers().self() + " cannot read its folder");
    }
  }

  @Override
  public void requireRoom() {
    context.space().requireNotLow(context.peers().self());
  }

  @Override
  public void requestCheckpoint() {
    checkpointer.requestCheckpoint();
  }

  @Override
  public void forgetHistory(long position) {
    checkpointer.forgetHistory(position);
  }

  @Override
  public boolean hasForgotten(long position) {
    return checkpointer.forgotten() >= position;
  }

  @Override
  public boolean holdsNothingForgotten(long position) {
    return hasForgotten(position) && !backups.anyBefore(position);
  }

  @Override
  public Backup backUp(Path backup) {
    return backups.start(backup, checkpointer.forgotten(), () -> takeBackup(backup));
  }

  private Backup takeBackup(Path backup) {
    context.divergence().requireNone();
    try {
      if (!isServing()) {
        throw new IOException(context.peers().self() + " is not serving");
      }
      return linkOrName(backup);
    } catch (IOException | UncheckedIOException e) {
      if (e instanceof CorruptFileException) {
        reportDamage(String.valueOf(e.getMessage()));
      }
      requireRoom();
      throw Waits.unavailable("cannot back up: " + e.getMessage());
    }
  }

  private Backup linkOrName(Path backup) throws IOException {
    try {
      CheckpointFolder linked = checkpointer.linkNewest(backup);
      linked.verify();
      return Backup.of(linked.history().mark(), backup);
    } catch (IOException | UncheckedIOException e) {
      if (e instanceof CorruptFileException || !context.space().isLow()) {
        throw e;
      }
      return checkpointer.nameNewestAndLog();
    }
  }

  @Override
  public void reportDamage(String what) {
    context.signals().distrust(what);
  }

  @Override
  public void reportReadError(RuntimeException error) {
    supervisor.member().ifPresent(member -> member.fail(error));
  }

  @Override
  public void recheckFloor() {
    context.signals().doubtFloor();
  }

  @Override
  public void close() {
    thread.stop();
    service.close();
    context.attachments().close();
  }

  public Optional<RatisMember> member() {
    return supervisor.member();
  }

  private MarkHistory history() {
    return context.applier().progress().history();
  }

  private void afterEachStep() {
    announceLeadership();
    saveStateOnceReplicasDiffer();
    try {
      if (!hasSwitched()) {
        context.formatSwitch().checkPeriodically(seating().nodes());
      }
    } catch (RuntimeException e) {
      LOG.error("could not ask which release the group runs", e);
    }
  }

  /** A replay may give other verdicts, so a restart or a copy must start from the present state. */
  private void saveStateOnceReplicasDiffer() {
    boolean differ = context.digests().knowsOfDifference();
    if (differ && !replicasDiffer) {
      checkpointer.requestCheckpoint();
    }
    replicasDiffer = differ;
  }

  private void announceLeadership() {
    try {
      long term = isLeader() ? supervisor.member().map(RatisMember::term).orElse(-1L) : -1;
      if (term >= 0 && term != announcedTerm) {
        LOG.info("{} leads its group in term {}", context.peers().self(), term);
      }
      announcedTerm = term;
    } catch (RuntimeException e) {
      LOG.error("could not tell whether this replica leads", e);
    }
  }
}
