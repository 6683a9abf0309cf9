package org.halvern.site.write;

import com.google.common.base.Stopwatch;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import org.halvern.formats.source.LoadReport;
import org.halvern.ledger.wire.Outcome;
import org.halvern.ledger.wire.Standing;
import org.halvern.model.ErrorCode;
import org.halvern.model.Refusal;
import org.halvern.node.Deadline;
import org.halvern.replication.Mark;
import org.halvern.site.proto.Command;
import org.halvern.site.proto.HoldLoad;
import org.halvern.site.proto.LoadCounts;
import org.halvern.site.proto.Logged;
import org.halvern.site.proto.PledgeLoad;
import org.halvern.site.proto.RefusalStep;
import org.halvern.site.proto.RequestAt;
import org.halvern.site.proto.SourceChange;
import org.halvern.site.proto.StagedLoad;
import org.halvern.site.proto.Verdict;
import org.halvern.site.source.HandOver;
import org.halvern.site.state.Commands;
import org.halvern.site.state.Contents;
import org.halvern.site.state.LateCorrections;
import org.halvern.site.state.SiteState;
import org.halvern.site.state.StagedLoads;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes a load's files through the log, and words the outcome. */
record LoadCommits(SiteLog log, SiteState state, MergeKeeper merges) {
  private static final Logger LOG = LoggerFactory.getLogger(LoadCommits.class);
  private static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(60);

  private static final Duration DEAL_PAUSE = Duration.ofMillis(100);

  private static final String CHANGED =
      "the source has been loaded or unloaded since that generation";

  /** The slowest link between replicas on which a load should still succeed. */
  private static final long SLOWEST_BYTES_PER_SECOND = 1 << 20;

  /** If this fails half-way, the leader's {@link LeaderChores} drops what was staged. */
  Logged commit(List<Path> files, SourceChange change, Runnable onceStaged) {
    return log.accepted(
        _ -> adopt(stage(files, change, onceStaged), timeoutFor(files)),
        () -> Deadline.after(EventWriter.TIMEOUT));
  }

  /**
   * Gives the replicas the files, which do not count yet. Returns the load's id.
   *
   * @param onceStaged may refuse, which drops the load
   */
  long stage(List<Path> files, SourceChange change, Runnable onceStaged) {
    long loadId = ThreadLocalRandom.current().nextLong();
    StagedLoad.Builder load = StagedLoad.newBuilder().setLoadId(loadId).setChange(change);
    files.forEach(file -> load.addFileNames(file.getFileName().toString()));
    byte[] stage = Commands.encode(Command.newBuilder().setStageLoad(load), log.replica());
    Stopwatch clock = Stopwatch.createStarted();
    Mark staged = log.replica().propose(stage, files, timeoutFor(files)).mark();
    long copiedMillis = clock.elapsed().toMillis();
    try {
      onceStaged.run();
      WriteConsent.require();
    } catch (Refusal refusal) {
      drop(loadId);
      throw refusal;
    }
    log.siblings().prepare(staged, loadId);
    LOG.info(
        "A load of {} KiB was copied after {} ms and prepared after {} ms",
        bytesOf(files) >> 10,
        copiedMillis,
        clock.elapsed().toMillis());
    return loadId;
  }

  /**
   * Makes a held load count. Its files go with any verdict, so whatever may pass on a second try is
   * refused as {@code SOURCE_CHANGED}, on which the client sends all of it again.
   */
  Logged adoptHeld(long loadId, SourceChange change) {
    Logged logged = adopt(loadId, COMMIT_TIMEOUT);
    Verdict verdict = logged.getVerdict();
    if (verdict.hasConflict()) {
      throw new Refusal(Refusal.Kind.CONFLICT, verdict.getConflict());
    }
    if (!verdict.hasTryAgain()) {
      return logged;
    }
    log.replica().await(SiteLog.markOf(logged), COMMIT_TIMEOUT);
    return precedent(change)
        .orElseThrow(() -> new Refusal(ErrorCode.SOURCE_CHANGED, verdict.getTryAgain()));
  }

  /** Is refused as {@link #adoptHeld} is. Returns once this replica has applied the entry. */
  void hold(HoldLoad hold) {
    Logged logged =
        log.commit(Command.newBuilder().setHoldLoad(hold), Deadline.after(COMMIT_TIMEOUT));
    Verdict verdict = logged.getVerdict();
    if (!verdict.hasStored() || verdict.getRepeated()) {
      throw noLongerHeld(verdict);
    }
    log.replica().await(SiteLog.markOf(logged), COMMIT_TIMEOUT);
  }

  /** Is refused as {@link #adoptHeld} is. Returns once the ledger has the pledge. */
  void pledge(long loadId, CorrectionScope deal) {
    PledgeLoad.Builder pledge =
        PledgeLoad.newBuilder()
            .setLoadId(loadId)
            .setDeal(deal.partWith(LongStream.of(loadId)))
            .setTimeMillis(System.currentTimeMillis());
    Logged logged = commitAfterDeals(Command.newBuilder().setPledgeLoad(pledge), COMMIT_TIMEOUT);
    Verdict verdict = logged.getVerdict();
    if (verdict.hasConflict()) {
      throw new Refusal(Refusal.Kind.CONFLICT, verdict.getConflict());
    } else if (!verdict.hasPartStamp()) {
      throw noLongerHeld(verdict);
    }
    log.cover(logged, Deadline.after(EventWriter.TIMEOUT));
  }

  /** Has this replica apply the outcome of a pledged load, if the ledger has decided it. */
  void learnOutcomeOfDeal() {
    if (state.contents().notes().waitingShare().isPresent()) {
      Deadline deadline = Deadline.after(EventWriter.TIMEOUT);
      Standing standing = deadline.await(log.ledger().standing(), SiteLog.LEDGER_LATE);
      var floor = new Mark(standing.getFloor().getPosition(), standing.getFloor().getHash());
      log.replica().await(log.settle(standing, deadline).orElse(floor), COMMIT_TIMEOUT);
    }
  }

  /** Commits a load's entry, and does so again after each pledge that puts it off. */
  private Logged commitAfterDeals(Command.Builder command, Duration timeout) {
    Deadline deadline = Deadline.after(timeout);
    while (true) {
      Logged logged = log.commit(command, deadline);
      if (!logged.getVerdict().getTryAgain().equals(StagedLoads.PLEDGED)) {
        return logged;
      }
      log.replica().await(SiteLog.markOf(logged), deadline.left());
      learnOutcomeOfDeal();
      while (state.contents().notes().waitingShare().isPresent()) {
        if (deadline.passed()) {
          throw new Refusal(Refusal.Kind.UNAVAILABLE, StagedLoads.PLEDGED);
        }
        LockSupport.parkNanos(DEAL_PAUSE.toNanos());
      }
    }
  }

  private static Refusal noLongerHeld(Verdict verdict) {
    return new Refusal(
        ErrorCode.SOURCE_CHANGED, verdict.hasTryAgain() ? verdict.getTryAgain() : CHANGED);
  }

  LateCorrections lateCorrectionsOf(long loadId) {
    return state
        .contents()
        .loads()
        .lateCorrectionsOf(loadId)
        .orElseThrow(() -> new Refusal(ErrorCode.SOURCE_CHANGED, "the load is no longer held"));
  }

  /** An empty entry gives a mark that lies after all that is committed, and so does the replica. */
  Mark catchUp() {
    Mark after = log.record(SiteLog.nothing(), Deadline.after(EventWriter.TIMEOUT));
    log.replica().await(after, EventWriter.TIMEOUT);
    return after;
  }

  /** A pledged load takes its whole deal with it, unless that has taken effect. */
  void drop(long loadId) {
    Mark dropped =
        log.record(Command.newBuilder().setDropLoad(loadId), Deadline.after(COMMIT_TIMEOUT));
    log.replica().await(dropped, COMMIT_TIMEOUT);
    Contents contents = state.contents();
    Optional<Outcome> share =
        contents
            .notes()
            .waitingShare()
            .filter(part -> contents.loads().isPledged(loadId, part.getStamp()));
    if (share.isPresent()) {
      Outcome outcome =
          log.withdraw(share.get().getCorrectionId(), Deadline.after(EventWriter.TIMEOUT));
      catchUp();
      if (outcome.getState() == Outcome.State.RELEASED) {
        throw new Refusal(Refusal.Kind.CONFLICT, "the load has taken effect at all of its sites");
      }
    }
  }

  /**
   * Keeps every copy of a refused load from counting, and gives what its sender is to be told.
   *
   * @param begunAt a position from before the load was compared with the store
   */
  Refusal makeFinal(Refusal refusal, RequestId request, long begunAt) {
    RequestAt.Builder load =
        RequestAt.newBuilder().setRequest(log.numberOf(request)).setAt(begunAt);
    if (load.getRequest() == 0) {
      return refusal;
    }
    Command.Builder refuse =
        Command.newBuilder().setRefusals(RefusalStep.newBuilder().setLoad(load));
    Verdict verdict = log.commit(refuse, Deadline.after(EventWriter.TIMEOUT)).getVerdict();
    if (verdict.hasTryAgain()) {
      return new Refusal(Refusal.Kind.UNAVAILABLE, verdict.getTryAgain());
    }
    return verdict.getNotRemembered()
        ? SiteLog.refusalOf(
            verdict.toBuilder().setConflict(String.valueOf(refusal.getMessage())).build())
        : refusal;
  }

  /** What the log would say of the change, if this replica can tell without logging it. */
  Optional<Logged> precedent(SourceChange change) {
    Optional<Verdict> verdict = state.contents().finished().precedent(change);
    if (verdict.isEmpty()) {
      return Optional.empty();
    }
    Mark after = catchUp();
    return state
        .contents()
        .finished()
        .precedent(change)
        .map(current -> SiteLog.logged(after, current).build());
  }

  /** Acknowledges a change that has counted, now or before, and refuses any other. */
  LoadReport report(Logged logged) {
    Verdict verdict = logged.getVerdict();
    if (verdict.hasSourceChanged()) {
      throw new Refusal(ErrorCode.SOURCE_CHANGED, CHANGED);
    }
    if (verdict.hasConflict()) {
      throw SiteLog.refusalOf(verdict);
    }
    if (verdict.hasForgotten()) {
      throw new Refusal(
          Refusal.Kind.UNAVAILABLE,
          "the source has changed so often since this was first sent that the site no longer knows"
              + " whether it counted");
    }
    LoadCounts counts = verdict.getCounts();
    long version = log.acknowledge(logged, Deadline.after(COMMIT_TIMEOUT)).version();
    merges.announcePartings(SiteLog.markOf(logged));
    return new LoadReport(
        version,
        counts.getEvents(),
        Math.max(0, verdict.getStored() - counts.getPlaceholders()),
        Math.max(0, verdict.getRemoved() - HandOver.count(counts.getStayingMap())),
        counts.getOutranked(),
        HandOver.remarks(counts.getStayingMap()),
        List.of());
  }

  private Logged adopt(long loadId, Duration timeout) {
    return commitAfterDeals(Command.newBuilder().setAdoptLoad(loadId), timeout);
  }

  private static Duration timeoutFor(List<Path> files) {
    return COMMIT_TIMEOUT.plusSeconds(bytesOf(files) / SLOWEST_BYTES_PER_SECOND);
  }

  private static long bytesOf(List<Path> files) {
    return files.stream().mapToLong(file -> file.toFile().length()).sum();
  }
}
