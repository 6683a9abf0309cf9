package org.halvern.replication.membership;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.halvern.node.Deadline;
import org.halvern.node.Problem;
import org.halvern.node.ProblemRefusal;
import org.halvern.replication.Mark;
import org.halvern.replication.ReplicaStatus;
import org.halvern.replication.Seating;
import org.halvern.replication.peers.MemberIds;
import org.halvern.replication.peers.Waits;
import org.halvern.replication.ratis.RatisMember;
import org.halvern.replication.state.GroupSurvey;
import org.halvern.replication.state.ReplicaContext;
import org.halvern.replication.wire.PeerReply;
import org.halvern.replication.wire.PeerRequest;
import org.halvern.replication.wire.Standing;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a replica in its group, by moving it from {@link Phase} to phase, on one thread. */
final class GroupSupervisor {
  private static final Logger LOG = LoggerFactory.getLogger(GroupSupervisor.class);
  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(12);

  /** Ordinary elections end well within this, and need no survey. */
  private static final Duration SURVEY_PERIOD = Duration.ofSeconds(1);

  private final ReplicaContext context;
  private final Checkpointer checkpointer;
  private final MemberStarter starter;
  private final Obstacle obstacle;
  private final RestartPlan restarts = new RestartPlan();
  private final StatusReader status;
  private volatile boolean stopping;

  private volatile Phase phase = new Phase.Unchecked();
  private Deadline nextSurvey = Deadline.now();

  GroupSupervisor(ReplicaContext context, MemberStarter starter, Checkpointer checkpointer) {
    this.context = context;
    this.checkpointer = checkpointer;
    this.obstacle = new Obstacle(context.peers().self());
    this.starter = starter;
    this.status = new StatusReader(context, starter, obstacle);
  }

  void beginStopping() {
    stopping = true;
  }

  boolean isStopping() {
    return stopping;
  }

  Optional<RatisMember> member() {
    return starter.member();
  }

  ReplicaStatus.State state() {
    return stopping ? ReplicaStatus.State.STOPPED : status.state(phase);
  }

  List<Problem> problems() {
    return status.problems(state());
  }

  Seating seating() {
    return status.seating();
  }

  Standing standing() {
    return status.standing();
  }

  private void enter(Phase next) {
    phase = phase.moveTo(next);
  }

  /** Enters the phase that a start has led to. */
  private void enterRun(boolean isNewcomer) {
    if (member().filter(RatisMember::hasIdentity).isEmpty()) {
      enter(new Phase.Outside());
    } else {
      enter(isNewcomer ? new Phase.Newcomer(appliedIndex()) : new Phase.FullMember());
    }
  }

  private long appliedIndex() {
    return context.applier().progress().last().index();
  }

  /** A failed step becomes the status's detail, and the next step tries again. */
  void tryStep() {
    try {
      step();
    } catch (IOException | RuntimeException | Error e) {
      if (!stopping) {
        obstacle.setFailure(e);
      }
    }
  }

  void leave() {
    try {
      stopIfDistrusted();
      member().ifPresent(member -> member.leadership().handOver());
      starter.stop();
    } catch (IOException | RuntimeException e) {
      LOG.warn("{} did not stop cleanly", context.peers().self(), e);
    }
  }

  private void stopIfDistrusted() throws IOException {
    Optional<String> distrusted = context.signals().distrusted();
    if (distrusted.isPresent()) {
      starter.distrust(distrusted.get());
      context.signals().clearDistrust();
      if (phase.isChecked()) {
        enter(new Phase.Outside());
      }
      nextSurvey = Deadline.now();
    }
  }

  private void step() throws IOException {
    stopIfDistrusted();
    Optional<String> breakdown = member().flatMap(RatisMember::breakdown);
    if (breakdown.isPresent()) {
      Optional<Throwable> cause = member().flatMap(RatisMember::applyFailure);
      enter(new Phase.Unchecked());
      starter.stop();
      failed(breakdown.get(), cause);
    }
    if (!phase.isChecked() && restarts.isDue()) {
      restart(starter::start);
    }
    if (!context.provenance().isProved() && !tryProving()) {
      return;
    }
    RatisMember member = member().orElse(null);
    if (member != null && member.isTrusted()) {
      checkPeriodically(member);
    } else if (phase.isChecked() && context.identity().mayFound()) {
      tryFounding();
    } else if (phase.isChecked() || restarts.suggestsDamage()) {
      tryRejoining();
    }
  }

  private boolean tryProving() throws IOException {
    boolean examined =
        restarts.suggestsDamage()
            || (phase.isChecked() && member().stream().allMatch(RatisMember::hasReplayed));
    if (examined && nextSurvey.passed()) {
      nextSurvey = Deadline.after(SURVEY_PERIOD.dividedBy(4));
      Supplier<GroupSurvey> survey =
          () -> GroupSurvey.take(context.peers(), standing(), () -> false);
      context
          .provenance()
          .prove(starter.committed(), starter.hasFiles(), survey, context.witness());
      obstacle.clear();
    }
    return context.provenance().isProved();
  }

  private void checkPeriodically(RatisMember member) throws IOException {
    restarts.reached(appliedIndex());
    if (context.signals().takeFloorDoubted()
        && !member.floorGate().passesAfresh()
        && member.floorGate().isBelow()) {
      member.leadership().resign();
    }
    member.checkPeriodically();
    checkpointer.checkPeriodically();
    if (context.signals().takeBehind() && !member.isElected() && member.leaderNode().isPresent()) {
      skipAhead(member, member.leaderNode().orElseThrow());
    } else if (phase instanceof Phase.Newcomer newcomer) {
      askForSeat(member, newcomer);
    } else if (member.isElected() && !member.leadership().hasEnoughSeats()) {
      yieldToRival();
    } else if (member.hasLeader()) {
      nextSurvey = Deadline.after(SURVEY_PERIOD);
      obstacle.clear();
    } else {
      member.floorGate().prepare();
      tryRejoining();
    }
  }

  /** A group that is being formed again cannot take writes yet, and there must be only one. */
  private void yieldToRival() throws IOException {
    obstacle.clear();
    if (!nextSurvey.passed()) {
      return;
    }
    Standing own = standing();
    Optional<String> rival = GroupSurvey.take(context.peers(), own, () -> false).rivalOf(own);
    nextSurvey = Deadline.after(SURVEY_PERIOD);
    if (rival.isPresent()) {
      var _ = confirm(rival.get(), starter.atStake());
      context.signals().distrust(rival.get() + " has formed the group too");
    }
  }

  private void tryFounding() throws IOException {
    GroupSurvey survey = GroupSurvey.take(context.peers(), standing(), () -> false);
    obstacle.set("waiting for most of " + context.peers().group() + " to start");
    if (survey.showsHistory()) {
      starter.distrust("its group was founded without it");
    } else if (!survey.unheard().isEmpty() && context.identity().mustHearAll()) {
      obstacle.setNoLeader(survey.whyNoLeader());
    } else if (survey.allowsFounding()) {
      context.formatSwitch().learnFromFounders(survey);
      restart(starter::found);
    }
  }

  /** For a replica without a leader, trusted or not. */
  private void tryRejoining() throws IOException {
    if (!nextSurvey.passed()) {
      return;
    }
    Optional<RatisMember> member = member();
    boolean trusted = member.filter(RatisMember::isTrusted).isPresent();
    nextSurvey =
        Deadline.after(
            trusted && phase instanceof Phase.FullMember
                ? SURVEY_PERIOD
                : SURVEY_PERIOD.dividedBy(4));
    // A member that wins an election meanwhile needs this thread at once, to verify it.
    BooleanSupplier elected = () -> member.filter(own -> trusted && own.isElected()).isPresent();
    GroupSurvey survey = GroupSurvey.take(context.peers(), standing(), elected);
    if (elected.getAsBoolean()) {
      return;
    }
    Optional<String> leader = survey.leader().filter(node -> !node.equals(context.peers().self()));
    if (leader.isEmpty()) {
      Problem why = survey.whyNoLeader();
      Optional<Problem> removed = needOfRemovedNodes(survey);
      // What seems lost may only have left the configuration.
      boolean mayHaveLeft =
          why.cause() == Problem.Cause.DATA_LOST && survey.isFurthest(context.peers().self());
      obstacle.setNoLeader(removed.filter(_ -> mayHaveLeft).orElse(why));
      if (trusted && survey.holdsOtherHistory()) {
        context.signals().distrust("most of its group holds another history");
      } else if (survey.holdsOtherHistory() && context.witness().knowsLaterHistory()) {
        enter(new Phase.Unchecked());
        starter.setHistoryAside();
        return;
      }
      // Checked by all, since the choice passes over replicas that are below the floor.
      boolean holdsFloor = member.isPresent() && member.get().floorGate().passes();
      boolean chosen = survey.refounder().equals(Optional.of(context.peers().self()));
      if (holdsFloor && chosen) {
        if (removed.isPresent() && !context.witness().givesUpRemovedNodes()) {
          obstacle.setNoLeader(removed.get());
        } else if (member.get().floorGate().passesAfresh()) {
          restart(starter::refound);
        }
      }
      return;
    }
    if (trusted && phase instanceof Phase.Newcomer newcomer && !newcomer.startsOverAt().passed()) {
      PeerRequest.Builder admit = PeerRequest.newBuilder().setAdmit(member.orElseThrow().id());
      var _ = context.peers().call(leader.get(), admit, LEADER_TIMEOUT);
      return;
    }
    Optional<Mark> atStake = starter.atStake();
    PeerReply confirmed = confirm(leader.get(), atStake);
    if (!trusted) {
      if (atStake.isPresent() && !confirmed.getHeld()) {
        context.witness().noteForgotten(atStake.get());
      }
      rebuild(
          leader.get(),
          atStake.isPresent() && confirmed.getHeld() && !context.provenance().isInDoubt());
    } else if (!confirmed.getStanding().getMembersList().contains(member.orElseThrow().id())) {
      context.signals().distrust("the group has gone on without it");
    }
  }

  private PeerReply confirm(String leader, Optional<Mark> atStake) throws IOException {
    PeerRequest.Builder request = starter.confirmation(atStake.orElse(Mark.START));
    return context.peers().call(leader, request, LEADER_TIMEOUT);
  }

  /** For any thread. The seats in a log that lags another may be long gone. */
  boolean awaitsRemovedNodes() throws IOException {
    GroupSurvey survey = GroupSurvey.take(context.peers(), standing(), () -> false);
    return survey.leader().isEmpty()
        && survey.isFurthest(context.peers().self())
        && needOfRemovedNodes(survey).isPresent();
  }

  /** What to say if the group cannot safely be formed again without nodes that were taken out. */
  private Optional<Problem> needOfRemovedNodes(GroupSurvey survey) throws IOException {
    RatisMember member = member().orElse(null);
    if (member == null) {
      return Optional.empty();
    }
    Standing.Builder own = standing().toBuilder();
    if (member.areMembersCommitted()) {
      own.clearOutgoingMembers(); // They can no longer elect anyone by themselves.
    }
    if (member.areMembersRestored()) {
      return Optional.empty();
    }
    List<String> electors = survey.removedElectors(own.build(), context.peers().group());
    if (electors.isEmpty()) {
      return Unlisted.among(
          own.getMembersList().stream().map(MemberIds::node).toList(), context.peers());
    }
    return Optional.of(
        new Problem(
            Problem.Cause.OTHER,
            electors
                + " have left cluster.yaml, but are needed for a majority. Put them back and start"
                + " them, empty if their disks are gone. Then take out one at a time"));
  }

  private void rebuild(String leader, boolean superseded) throws IOException {
    stopIfDistrusted();
    enter(new Phase.Copying());
    try {
      starter.rebuildFrom(leader, superseded, this::copied);
    } catch (IOException | RuntimeException | Error e) {
      // Whatever is left in the folder counts again.
      enter(member().isPresent() ? new Phase.Outside() : new Phase.Unchecked());
      nextSurvey = Deadline.after(SURVEY_PERIOD);
      throw e;
    }
    enterRun(/* isNewcomer= */ true);
    restarts.reached(Long.MAX_VALUE);
    obstacle.clear();
  }

  private void skipAhead(RatisMember member, String leader) throws IOException {
    Phase before = phase;
    enter(new Phase.SkippingAhead(before instanceof Phase.Newcomer));
    try {
      starter.skipAheadTo(
          leader,
          progress -> {
            copied(progress);
            if (member.isElected()) {
              throw Waits.unavailable("elected while catching up");
            }
          });
    } catch (IOException | RuntimeException | Error e) {
      enter(member().isPresent() ? before : new Phase.Unchecked());
      throw e;
    }
    var _ = context.signals().takeBehind();
    if (member().isPresent()) {
      enterRun(before instanceof Phase.Newcomer);
    } else {
      enter(new Phase.Unchecked());
    }
  }

  private void askForSeat(RatisMember member, Phase.Newcomer newcomer) throws IOException {
    boolean advanced = appliedIndex() != newcomer.appliedIndex();
    if (advanced) {
      enter(new Phase.Newcomer(appliedIndex()));
    }
    if (member.isFullMember()) {
      LOG.info("{} has caught up, and is a member again", member.id());
      enter(new Phase.FullMember());
      obstacle.clear();
    } else if (!member.hasLeader() || (!advanced && newcomer.startsOverAt().passed())) {
      tryRejoining();
    }
  }

  private void copied(String progress) {
    obstacle.set(progress);
    if (stopping) {
      throw Waits.unavailable("stopping");
    }
  }

  @FunctionalInterface
  private interface Start {
    void run() throws IOException;
  }

  private void restart(Start start) throws IOException {
    enter(new Phase.Unchecked());
    try {
      start.run();
    } catch (IOException | RuntimeException | Error e) {
      if (!stopping) {
        failed("it cannot start", Optional.of(e));
      }
      throw e;
    }
    // A restart does not make a newcomer a full member.
    enterRun(member().filter(member -> member.isTrusted() && !member.isNamed()).isPresent());
    obstacle.clear();
    nextSurvey =
        Deadline.after(
            member().filter(RatisMember::isTrusted).isPresent() ? SURVEY_PERIOD : Duration.ZERO);
  }

  /**
   * Plans the next start. A full disk, a library or a later release's data is only waited out;
   * after other repeated failures a leader may rebuild it. They may be passing I/O errors, so it
   * keeps its member id until one does.
   */
  private void failed(String how, Optional<Throwable> cause) throws IOException {
    Optional<Problem> known = cause.flatMap(Problem::behind);
    if (known.isPresent()) {
      restarts.waitOut();
      throw new ProblemRefusal(known.get());
    }
    obstacle.set("restarting, since " + how + "; see its log");
    LOG.warn("{} restarts from its checkpoint, since {}", context.peers().self(), how);
    if (context.space().isLow()) {
      restarts.waitOut();
    } else if (restarts.failedAt(appliedIndex())) {
      starter.suspect("it failed repeatedly at the same entry");
    }
  }
}
