package org.halvern.site.state;

import static org.halvern.ledger.wire.Outcome.State.RELEASED;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.halvern.ledger.SiteReport;
import org.halvern.ledger.wire.Enrolment;
import org.halvern.ledger.wire.Note;
import org.halvern.ledger.wire.Outcome;
import org.halvern.ledger.wire.Recoveries;
import org.halvern.model.Refusal;
import org.halvern.model.SiteVersion;
import org.halvern.model.UnknownFormatException;
import org.halvern.model.Withdrawals;
import org.halvern.replication.LogEntry;
import org.halvern.replication.Mark;
import org.halvern.replication.ReplicatedState.Capture;
import org.halvern.site.proto.Command;
import org.halvern.site.proto.MergedAway;
import org.halvern.site.proto.PledgeLoad;
import org.halvern.site.proto.PurgePatients;
import org.halvern.site.proto.SiteCheckpoint;
import org.halvern.site.proto.SourceChange;
import org.halvern.site.proto.SourcesState;
import org.halvern.site.proto.StagedLoad;
import org.halvern.site.proto.Verdict;
import org.halvern.site.proto.Write;
import org.halvern.storage.EventStore;
import org.halvern.storage.FrozenStore;
import org.halvern.storage.RevisionEdition;
import org.halvern.storage.StoreOptions;
import org.halvern.storage.StoreView;
import org.roaringbitmap.RoaringBitmap;

/**
 * A checkpoint and the entries applied since. One thread applies; the public methods are for any.
 */
public final class Contents {
  /** An entry is held as it was logged, as decoded, and as the rows that it adds. */
  private static final long HEAP_PER_ENTRY_BYTE = 3;

  /** So that any note fits a report. */
  private static final int ERASED_PER_NOTE = 50_000;

  private static final String STATE_FILE = "site.state";
  private static final String STORE_FOLDER = "store";

  private final Path folder;
  private final EventStore store;
  private final Facts facts;
  private final Sources sources;
  private final FinishedChanges finished;
  private final StagedLoads loads;
  private final WriteApplier writes;
  private final AmbiguousWrites ambiguous;
  private final OrphanedRows orphans;
  private final EarlierDataSets earlierDataSets = new EarlierDataSets(this);

  /** It rises only with the entries', since a sibling of the last release may copy a checkpoint. */
  private int checkpointFormat;

  /** That of the entry which is being applied. */
  private int entryFormat;

  private volatile long expiredBefore;
  private volatile SiteReport progress;
  private volatile SiteReport reportable;
  private volatile SiteVersion newestVersion;
  private volatile boolean replaced;
  private volatile long applyingBytes;
  private final AtomicBoolean isCostlyToReplay = new AtomicBoolean();

  /** The size of the staged loads in the newest checkpoint. */
  private volatile long savedStagedBytes;

  private Contents(
      Path folder, EventStore store, SiteCheckpoint saved, Mark mark, Path ambiguousList)
      throws IOException {
    this.folder = folder;
    this.store = store;
    this.orphans = new OrphanedRows(store);
    this.facts = new Facts(saved, store.patients());
    this.sources = new Sources(saved.getSources());
    this.finished = new FinishedChanges(sources, saved.getFinished());
    this.loads = new StagedLoads(folder, store, sources, finished);
    this.ambiguous = new AmbiguousWrites(store, ambiguousList);
    this.writes =
        new WriteApplier(
            store,
            facts,
            sources,
            finished,
            loads,
            ambiguous,
            this::expiredBefore,
            saved.getRefusedNoncesList());
    this.checkpointFormat = Math.max(Commands.FIFTH_FORMAT, saved.getFormat());
    this.expiredBefore = saved.getExpiredBefore();
    this.reportable =
        facts.reportAt(
            saved.hasReportablePosition()
                ? new Mark(saved.getReportablePosition(), saved.getReportableHash())
                : mark);
    if (checkpointFormat > Commands.SEVENTH_FORMAT) {
      ambiguous.close();
    }
    if (facts.verdicts.isEmpty()) {
      facts.verdicts.startAt(reportable, store.patients().order());
    }
    keepUnloadedRowsForReplay();
    facts.renewTies(sources);
    publish(mark);
  }

  static Contents restore(
      Path folder, Path checkpoint, Mark mark, StoreOptions options, Path ambiguousList)
      throws IOException {
    Path storeFolder = folder.resolve(STORE_FOLDER);
    if (mark.equals(Mark.START)) {
      EventStore empty = EventStore.create(storeFolder, options);
      return new Contents(folder, empty, SiteCheckpoint.getDefaultInstance(), mark, ambiguousList);
    }
    Path stateFile = checkpoint.resolve(STATE_FILE);
    SiteCheckpoint saved = SiteCheckpoint.parseFrom(Files.readAllBytes(stateFile));
    Commands.checkFormat(stateFile.toString(), saved.getFormat());
    Contents contents =
        new Contents(
            folder, EventStore.open(storeFolder, checkpoint, options), saved, mark, ambiguousList);
    try {
      contents.store.expireBefore(saved.getExpiredBefore());
      contents.loads.restore(saved.getStagedLoadsList(), checkpoint);
      contents.noteSaved(saved, checkpoint);
      return contents;
    } catch (IOException | RuntimeException e) {
      contents.close();
      throw e;
    }
  }

  /** Whether the store wrote this file of a checkpoint. */
  public static boolean isStoreFile(Path file) {
    String name = String.valueOf(file.getFileName());
    return name.startsWith(StagedLoads.SAVED_PREFIX) || EventStore.isFileName(name);
  }

  public EventStore store() {
    return store;
  }

  public Sources sources() {
    return sources;
  }

  public EarlierDataSets earlierDataSets() {
    return earlierDataSets;
  }

  public FinishedChanges finished() {
    return finished;
  }

  public StagedLoads loads() {
    return loads;
  }

  /** The last entry that is fully applied, and the site's totals after it. */
  public SiteReport progress() {
    return progress;
  }

  /**
   * Likewise, short of entries that only expire versions, or whose writes or loads were all repeats
   * or refused. If the ledger covered those, a backup with every acknowledged write would still
   * lack the site's floor. Read after {@link #progress}, it has all changes up to there.
   */
  public SiteReport reportable() {
    return reportable;
  }

  /** The running hash of the verdicts up to an applied position, unless that is too long ago. */
  public OptionalLong verdictsAt(long position) {
    return facts.verdicts.at(position);
  }

  /** By the site's own log, which may not have heard of the latest change yet. */
  public boolean isRecovering() {
    return Recoveries.isUnderWay(progress.enrolment().getRecoverySteps());
  }

  public KeptWithdrawals withdrawals() {
    return facts.withdrawals;
  }

  public SiteNotes notes() {
    return facts.notes;
  }

  /** Opens a version that this replica has applied, with its share. The caller closes it. */
  public StoreView view(SiteVersion version) {
    long last = lastStampOf(version).orElseThrow();
    List<Long> hidden = new ArrayList<>(facts.hiddenIn(version));
    LongStream.range(version.position() + 1, last).forEach(hidden::add);
    StoreView view = store.view(last, hidden);
    if (version.position() < expiredBefore) {
      // The store has checked only the share's stamp.
      view.close();
      throw new Refusal(Refusal.Kind.EXPIRED, "this snapshot has expired; run the query afresh");
    }
    return view;
  }

  /** False until this replica has adopted the share of a dealt load that the version releases. */
  public boolean hasShareOf(SiteVersion version) {
    return lastStampOf(version).filter(last -> last <= progress.position()).isPresent();
  }

  private Optional<Long> lastStampOf(SiteVersion version) {
    Optional<Note> share = notes().shareReleasedBy(version);
    return share.isEmpty()
        ? Optional.of(version.position())
        : share.filter(note -> note.getOutcome().getState() == RELEASED).map(Note::getPosition);
  }

  /** Whether this replica has the names of all the patients whom the version counts. */
  public boolean hasPatientsOf(SiteVersion version) {
    return facts.hasPatientsOf(version, progress);
  }

  public boolean isUpgraded() {
    return facts.isUpgraded();
  }

  /** Whether the version at this position may have text as an earlier release spelled it. */
  public boolean mayHaveOldSpellingsAt(long position) {
    return position > 0 && !facts.text.holdsAt(position);
  }

  /** All entries that are fully applied, less the parts that the log had not settled by then. */
  public SiteVersion newestVersion() {
    return newestVersion;
  }

  /** Counts the erasures of patients, each of which may take a number from a load under way. */
  public long erasures() {
    return facts.notes.erasures();
  }

  /** Blanks these patients' names, here and in the ledger. For the thread that applies. */
  void erasePatients(long stamp, int[] numbers) {
    if (numbers.length > 0) {
      store.patients().erase(numbers);
      Lists.partition(Ints.asList(numbers), ERASED_PER_NOTE)
          .forEach(some -> facts.notes.addErasure(stamp, Ints.toArray(some)));
    }
  }

  public long expiredBefore() {
    return expiredBefore;
  }

  /**
   * The size of the newest checkpoint's files that the store does not use: segments that compaction
   * has replaced since, and loads that were still staged.
   */
  public long outdatedCheckpointBytes() {
    return store.outdatedCheckpointBytes() + savedStagedBytes;
  }

  /** Whether some source was emptied, and older snapshots still have its rows. */
  public boolean hasUnloadedRows() {
    return sources.lastEmptiedBy(Long.MAX_VALUE) > expiredBefore;
  }

  /** Says that the replica serves, so that the entries to come are no replay. */
  public void endReplay() {
    ambiguous.endReplay();
  }

  /** True once after stored text was made normal, which a restart should not have to repeat. */
  public boolean takeWishForCheckpoint() {
    return isCostlyToReplay.getAndSet(false);
  }

  /** Whether a restore has begun to put other contents in the place of these. */
  public boolean isReplaced() {
    return replaced;
  }

  /** The heap that the entry being applied takes, on a follower too. */
  public long applyingBytes() {
    return applyingBytes;
  }

  List<Verdict> apply(LogEntry entry) throws IOException {
    applyingBytes = HEAP_PER_ENTRY_BYTE * entry.command().remaining();
    try {
      return carryOut(entry);
    } finally {
      applyingBytes = 0;
    }
  }

  private List<Verdict> carryOut(LogEntry entry) throws IOException {
    Command command = Commands.decode(entry.command());
    long stamp = entry.position();
    checkpointFormat = Math.max(checkpointFormat, command.getFormat());
    if (checkpointFormat > Commands.SEVENTH_FORMAT) {
      ambiguous.close();
    }
    if (command.getFormat() > Commands.FIRST_FORMAT && !facts.isUpgraded()) {
      facts.upgrade(stamp);
    }
    long respelled = facts.text.before(stamp, command.getFormat(), store);
    facts.countChanged(respelled);
    if (respelled > 0) {
      isCostlyToReplay.set(true);
    }
    boolean keepsErasedOut = command.getFormat() > Commands.FIFTH_FORMAT;
    store.judgeBy(keepsErasedOut ? RevisionEdition.CURRENT : RevisionEdition.FIRST);
    entryFormat = command.getFormat();
    loads.judgeBy(entryFormat);
    Withdrawals keptOut = keepsErasedOut ? withdrawals().list() : Withdrawals.NONE;
    List<Verdict> verdicts = new ArrayList<>();
    int sourcesBefore = sources.count();
    Optional<SourcesState> beforeLoad =
        mayBeOfRepeatedLoad(command) ? Optional.of(sources.substance()) : Optional.empty();
    switch (command.getKindCase()) {
      case WRITES -> {
        for (Write write : command.getWrites().getWritesList()) {
          verdicts.add(writes.write(stamp, command.getFormat(), write));
        }
      }
      case PART ->
          verdicts.add(
              respelled > 0 // A part needs a stamp of its own.
                  ? WriteApplier.tryAgain("the site was being upgraded; send the part again")
                  : writes.writePart(stamp, command.getFormat(), command.getPart()));
      case DECISIONS -> {
        writes.decide(stamp, command.getDecisions());
        loads.pledgedLoad().ifPresent(share -> endPledgeIfDecided(stamp, share, keptOut));
      }
      case SETTLEMENTS -> {
        writes.settleOldParts(stamp, command.getSettlements().getReleasedStampsList(), true);
        writes.settleOldParts(stamp, command.getSettlements().getDroppedStampsList(), false);
      }
      case ENROLMENT -> enrol(command);
      case NEW_PATIENTS -> {
        List<String> names = command.getNewPatients().getNamesList();
        withdrawals().noteNewPatients(stamp, command.getFormat(), names);
        names.forEach(store.patients()::number);
      }
      case STAGE_LOAD -> {
        withdrawals().noteLoad(stamp, command.getStageLoad().getChange().getComparedAt());
        loads.stage(command.getStageLoad(), entry.attachments());
      }
      case ADOPT_LOAD -> verdicts.add(adopt(stamp, command.getAdoptLoad(), keptOut));
      case PLEDGE_LOAD -> verdicts.add(pledge(stamp, command.getPledgeLoad(), keptOut));
      case ERASURE -> {
        var unused =
            RoaringBitmap.bitmapOf(
                sources.erase(stamp, command.getErasure(), store, expiredBefore));
        unused.andNot(loads.pledgedPatients());
        erasePatients(stamp, unused.toArray());
      }
      case WITHDRAWALS -> withdrawals().add(stamp, command.getWithdrawals());
      case PURGE -> purge(stamp, command.getPurge(), /* takesHolds= */ keepsErasedOut);
      case SCRUBBED_THROUGH -> withdrawals().noteScrub(stamp, command.getScrubbedThrough());
      case REFUSALS -> verdicts.add(finished.refused().apply(command.getRefusals()));
      case FILLER -> {}
      case HOLD_LOAD -> verdicts.add(loads.hold(command.getHoldLoad(), expiredBefore, keptOut));
      case DROP_LOAD -> loads.dropUnlessPledged(command.getDropLoad());
      case EXPIRE_BEFORE -> {
        expiredBefore = Math.max(expiredBefore, command.getExpireBefore());
        store.expireBefore(expiredBefore);
      }
      case KIND_NOT_SET ->
          throw new UnknownFormatException("entry " + stamp + " is from a later release");
    }
    if (sources.count() != sourcesBefore) {
      facts.renewTies(sources);
    }
    SiteReport after = facts.reportAt(entry.mark());
    if (!after.hasTotalsOf(progress)
        || beforeLoad
            .map(before -> !before.equals(sources.substance()) || !facts.wereUpgradedBefore(stamp))
            .orElseGet(() -> changesMoreThanTotals(command, stamp))) {
      if (checkpointFormat > Commands.SEVENTH_FORMAT) {
        facts.verdicts.extend(after, store.patients().order(), verdicts);
      } else {
        facts.verdicts.startAt(after, store.patients().order());
      }
      reportable = after;
    }
    publish(entry.mark());
    return verdicts;
  }

  private void enrol(Command command) throws IOException {
    Enrolment next = Enrolment.parseFrom(command.getEnrolment());
    // A late copy would undo what loads have said since.
    if (command.hasMergesAtLoss() && next.getLosses() > progress.enrolment().getLosses()) {
      sources.merges().noteAdopted(command.getMergesAtLoss());
      facts.renewTies(sources);
    }
    facts.enrol(next);
  }

  private Verdict pledge(long stamp, PledgeLoad pledge, Withdrawals keptOut) {
    long loadId = pledge.getLoadId();
    Optional<Long> repeated = notes().stampOf(pledge.getDeal());
    if (repeated.isPresent()) {
      return Verdict.newBuilder().setPartStamp(repeated.get()).build();
    } else if (loads.pledgedLoad().isPresent()) {
      return WriteApplier.tryAgain(StagedLoads.PLEDGED);
    } else if (dropIfErased(loadId, keptOut)) {
      return WriteApplier.tryAgain(StagedLoads.ERASED_MEANWHILE);
    }
    Verdict verdict = loads.pledge(stamp, loadId, expiredBefore);
    if (loads.pledgedLoad().isEmpty()) {
      return verdict;
    }
    int rows = Ints.saturatedCast(verdict.getStored() + verdict.getRemoved());
    notes().addShare(stamp, pledge.getDeal(), rows, pledge.getTimeMillis());
    facts.countChanged(rows);
    facts.renewTies(sources);
    return Verdict.newBuilder().setPartStamp(stamp).build();
  }

  private void endPledgeIfDecided(long stamp, StagedLoad share, Withdrawals keptOut) {
    Optional<Outcome> outcome = notes().outcomeOf(share.getPledgedAt());
    if (outcome.isPresent() && outcome.get().getState() == RELEASED) {
      withdrawals().noteLoad(stamp, stamp);
      var _ = adoptLessErased(stamp, share.getLoadId(), keptOut);
      sources.noteDealt(share.getChange().getSource(), outcome.get().getSitesList());
    } else if (outcome.isPresent()) {
      loads.drop(share.getLoadId());
    }
  }

  private Verdict adopt(long stamp, long loadId, Withdrawals keptOut) {
    withdrawals().noteLoad(stamp, stamp);
    if (loads.pledgePutsOff(loadId)) {
      return WriteApplier.tryAgain(StagedLoads.PLEDGED);
    }
    return dropIfErased(loadId, keptOut)
        ? WriteApplier.tryAgain(StagedLoads.ERASED_MEANWHILE)
        : adoptLessErased(stamp, loadId, keptOut);
  }

  /** Other sites count on a sealed load, so it goes on, and loses its erased patients at once. */
  private boolean dropIfErased(long loadId, Withdrawals keptOut) {
    boolean drops = !loads.isSealed(loadId) && !loads.erasedIn(loadId, keptOut).isEmpty();
    if (drops) {
      loads.drop(loadId);
    }
    return drops;
  }

  private Verdict adoptLessErased(long stamp, long loadId, Withdrawals keptOut) {
    RoaringBitmap erased = loads.erasedIn(loadId, keptOut);
    Verdict verdict = loads.adopt(stamp, loadId, expiredBefore, writes::verdict);
    facts.renewTies(sources);
    var purge = PurgePatients.newBuilder().setErasedInList(keptOut.id().erased());
    if (entryFormat > Commands.SEVENTH_FORMAT && !erased.isEmpty()) {
      purge.setSearchedAt(-1);
    }
    purge(stamp, purge.addAllPatients(erased).build(), /* takesHolds= */ true);
    return verdict;
  }

  private void purge(long stamp, PurgePatients purge, boolean takesHolds) {
    withdrawals().notePurge(purge);
    if (purge.getPatientsCount() + purge.getMergedAwayCount() > 0) {
      keepUnloadedRowsForReplay();
    }
    var patients = RoaringBitmap.bitmapOf(Ints.toArray(purge.getPatientsList()));
    if (purge.hasSearchedAt()) {
      store.purgeAlso(
          stamp,
          stored -> {
            try (var rows = new ErasedControlRows(stored, patients, withdrawals().list())) {
              return rows.takenBy(purge, expiredBefore);
            }
          });
    }
    if (!patients.isEmpty()) {
      facts.countChanged(store.purge(stamp, patients));
      if (takesHolds && !purge.hasSearchedAt()) {
        orphans.purge(stamp, expiredBefore);
      }
    }
    for (MergedAway merged : purge.getMergedAwayList()) {
      store.purgePast(
          stamp,
          RoaringBitmap.bitmapOf(Ints.toArray(merged.getPatientsList())),
          Set.copyOf(merged.getSourcesList()));
    }
  }

  private void keepUnloadedRowsForReplay() {
    if (hasUnloadedRows()) {
      ambiguous.keepRows();
    }
  }

  /** Whether it is a step of a load that a restore may lose unnoticed, if it changes nothing. */
  private boolean mayBeOfRepeatedLoad(Command command) {
    Optional<SourceChange> change =
        switch (command.getKindCase()) {
          case STAGE_LOAD -> Optional.of(command.getStageLoad().getChange());
          case HOLD_LOAD -> loads.changeOf(command.getHoldLoad().getLoadId());
          case ADOPT_LOAD -> loads.changeOf(command.getAdoptLoad());
          case DROP_LOAD -> loads.changeOf(command.getDropLoad());
          default -> Optional.empty();
        };
    // The later loads of FHIR and of a deal build on the earlier ones, so none of those may vanish.
    return command.getFormat() > Commands.SIXTH_FORMAT
        && change
            .filter(load -> !load.hasExports() && !load.getIsShare())
            .filter(load -> !KeptMerges.linksRecords(load))
            .isPresent();
  }

  private boolean changesMoreThanTotals(Command command, long stamp) {
    return switch (command.getKindCase()) {
      case EXPIRE_BEFORE, FILLER, WITHDRAWALS, PURGE, SCRUBBED_THROUGH, REFUSALS -> false;
      case ERASURE -> command.getErasure().getEmptiedThrough() > 0;
      case WRITES, DECISIONS -> writes.keptBooksAt(stamp) || !facts.wereUpgradedBefore(stamp);
      // A part that is stored adds a note.
      case PART -> command.getFormat() <= Commands.FIFTH_FORMAT || !facts.wereUpgradedBefore(stamp);
      default -> true;
    };
  }

  /** Readers learn of an entry only here, when all of its effects are in place. */
  private void publish(Mark mark) {
    progress = facts.reportAt(mark);
    newestVersion = facts.versionAt(mark);
  }

  /** Freezes the state. It touches the disk only to link the files of loads that are staged. */
  Capture capture() throws IOException {
    SiteCheckpoint.Builder saved =
        SiteCheckpoint.newBuilder()
            .setFormat(checkpointFormat)
            .setExpiredBefore(expiredBefore)
            .setReportablePosition(reportable.position())
            .setReportableHash(reportable.hash())
            .setSources(sources.toSaved())
            .setFinished(finished.toSaved())
            .addAllRefusedNonces(writes.refusedNonces);
    facts.saveTo(saved);
    Path staged = folder.resolve("capture-" + UUID.randomUUID());
    try {
      if (loads.size() > 0) {
        saved.addAllStagedLoads(loads.saveTo(Files.createDirectory(staged)));
      }
      return capture(saved.build(), staged, store.freeze());
    } catch (IOException | RuntimeException e) {
      Folders.discard(staged);
      throw e;
    }
  }

  private Capture capture(SiteCheckpoint saved, Path staged, FrozenStore frozen) {
    return new Capture() {
      @Override
      public void writeTo(Path checkpoint) throws IOException {
        frozen.writeTo(checkpoint);
        if (saved.getStagedLoadsCount() > 0) {
          for (Path file : Folders.list(staged)) {
            Files.createLink(checkpoint.resolve(file.getFileName()), file);
          }
        }
        Files.write(checkpoint.resolve(STATE_FILE), saved.toByteArray());
        noteSaved(saved, checkpoint);
      }

      @Override
      public void close() {
        frozen.close();
        Folders.discard(staged);
      }
    };
  }

  private void noteSaved(SiteCheckpoint saved, Path checkpoint) throws IOException {
    savedStagedBytes = StagedLoads.savedBytes(saved.getStagedLoadsList(), checkpoint);
  }

  void close() {
    replaced = true;
    ambiguous.close();
    loads.close();
    store.close();
    Folders.discard(folder);
  }
}
