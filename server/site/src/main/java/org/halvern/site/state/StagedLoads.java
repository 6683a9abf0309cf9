package org.halvern.site.state;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.halvern.formats.source.CorrectedIds;
import org.halvern.formats.source.Hold;
import org.halvern.formats.source.Original;
import org.halvern.formats.source.SourceNames;
import org.halvern.formats.source.StoredIds;
import org.halvern.model.Background;
import org.halvern.model.Event;
import org.halvern.model.Withdrawals;
import org.halvern.node.work.NodeThreads;
import org.halvern.site.proto.HoldLoad;
import org.halvern.site.proto.SourceChange;
import org.halvern.site.proto.StagedLoad;
import org.halvern.site.proto.Verdict;
import org.halvern.storage.BatchOutcome;
import org.halvern.storage.EventStore;
import org.halvern.storage.NewestRows;
import org.halvern.storage.PreparedBulk;
import org.roaringbitmap.RoaringBitmap;

/**
 * Bulk loads whose files are in the log but do not count yet.
 *
 * <p>A load takes two entries. The first stages its files, and each replica checks them against its
 * store in the background. The second adopts or drops it, and is quick because that work is done;
 * so live writes never queue behind a load. Files leave only through that second entry, never
 * because one replica took them for orphans.
 *
 * <p>Between the two, a command may <i>seal</i> its load. That judges it as adoption would, and
 * puts off corrections of the rows that it removes. It may then <i>pledge</i> it, after which only
 * the ledger's decision adopts or drops it, and all that could change its verdict is put off
 * (journal/a-whole-deal.md).
 */
public final class StagedLoads {
  static final String SAVED_PREFIX = "staged-";
  static final String SEALED =
      "a load that removes an event which this corrects is being saved; send it again";
  public static final String ERASED_MEANWHILE =
      "a patient of the load was erased meanwhile; send it again";

  /** A load that gets this verdict is still staged. */
  public static final String PLEDGED = "a dealt load is being saved; send it again";

  static final String NOT_STAGED = "the load is no longer staged";

  /** As many as a write may have, since adoption judges each of them while writes wait. */
  static final int MOST_LATE_IDS = 100_000;

  private record Staged(StagedLoad load, Path folder, CompletableFuture<PreparedBulk> prepared) {
    boolean isPledged() {
      return load.getPledgedAt() > 0;
    }
  }

  private final Path parent;
  private final EventStore store;
  private final Sources sources;
  private final FinishedChanges finished;
  private final Map<Long, Staged> staged = new ConcurrentHashMap<>();
  private final ThreadPoolExecutor preparers;
  private final Background background;

  private int format;

  /** The log may be among those who wait for a load, so meanwhile none gives way to queries. */
  private final AtomicInteger waiters = new AtomicInteger();

  StagedLoads(Path parent, EventStore store, Sources sources, FinishedChanges finished) {
    this.finished = finished;
    this.sources = sources;
    this.parent = parent;
    this.store = store;
    background = store.background().until(() -> waiters.get() > 0);
    int threads = Runtime.getRuntime().availableProcessors();
    this.preparers =
        new ThreadPoolExecutor(
            threads,
            threads,
            10,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(), // No longer than the list of staged loads.
            Thread.ofPlatform().name("prepare-load-", 1).daemon().factory());
    preparers.allowCoreThreadTimeOut(true);
  }

  /** Chooses the rules for the entry that is applied next. */
  void judgeBy(int entryFormat) {
    format = entryFormat;
  }

  public int size() {
    return staged.size();
  }

  /** What the loads would do, of those that link records. */
  public List<SourceChange> linking() {
    return staged.values().stream()
        .map(load -> load.load().getChange())
        .filter(KeptMerges::linksRecords)
        .toList();
  }

  Optional<SourceChange> changeOf(long loadId) {
    return Optional.ofNullable(staged.get(loadId)).map(load -> load.load().getChange());
  }

  /** Completes once adopting the load would be quick here, or at once if it is not staged. */
  public CompletableFuture<?> whenPrepared(long loadId) {
    Staged load = staged.get(loadId);
    return load == null ? CompletableFuture.completedFuture(loadId) : load.prepared().copy();
  }

  /** The loads that wait for nothing but their second entry, each with its last sign of life. */
  public List<HoldLoad> prepared() {
    return staged.values().stream()
        .filter(load -> load.prepared().isDone() && !load.isPledged())
        .map(load -> load.load().getHold().toBuilder().setLoadId(load.load().getLoadId()).build())
        .toList();
  }

  /** Empty once it is adopted or dropped. This waits until it is prepared. */
  public Optional<LateCorrections> lateCorrectionsOf(long loadId) {
    return Optional.ofNullable(staged.get(loadId)).map(this::lateCorrectionsOf);
  }

  private LateCorrections lateCorrectionsOf(Staged load) {
    SourceChange change = load.load().getChange();
    return new LateCorrections(change, bulkOf(load), store, sources.wasCorrectedDuring(change));
  }

  private PreparedBulk bulkOf(Staged load) {
    waiters.incrementAndGet();
    try {
      return load.prepared().join();
    } catch (CompletionException e) {
      if (e.getCause() != null) {
        Throwables.throwIfUnchecked(e.getCause());
      }
      throw e;
    } finally {
      waiters.decrementAndGet();
    }
  }

  void stage(StagedLoad load, List<Path> files) throws IOException {
    if (staged.containsKey(load.getLoadId())) {
      return;
    }
    Path folder = Files.createTempDirectory(parent, "load-");
    for (int i = 0; i < files.size(); i++) {
      Files.createLink(fileOf(load, i, folder), files.get(i));
    }
    CompletableFuture<PreparedBulk> prepared =
        CompletableFuture.supplyAsync(
            () ->
                store.prepare(
                    folder, Sources.removalOf(load.getChange()), load.getChange().getComparedAt()),
            task -> NodeThreads.waitingForThreads(preparers).execute(background.paced(task)));
    staged.put(load.getLoadId(), new Staged(load, folder, prepared));
  }

  /** A load that can no longer count is dropped when it is to be sealed. */
  Verdict hold(HoldLoad hold, long expiredBefore, Withdrawals keptOut) {
    Staged before = staged.get(hold.getLoadId());
    if (before == null) {
      return WriteApplier.tryAgain(NOT_STAGED);
    }
    if (!before.isPledged() && hold.getStep() > before.load().getHold().getStep()) {
      long loadId = hold.getLoadId();
      if (hold.getSeals() && !isSealed(loadId) && !erasedIn(loadId, keptOut).isEmpty()) {
        drop(loadId);
        return WriteApplier.tryAgain(ERASED_MEANWHILE);
      }
      var load =
          new Staged(
              before.load().toBuilder().setHold(hold).build(), before.folder(), before.prepared());
      staged.put(hold.getLoadId(), load);
      Optional<Verdict> objection =
          hold.getSeals() ? objectionTo(load, expiredBefore) : Optional.empty();
      if (objection.isPresent()) {
        drop(hold.getLoadId());
        return objection.get();
      } else if (hold.getSeals()) {
        bulkOf(load).registerPatients(store.patients());
      }
    }
    return Verdict.newBuilder().setStored(0).build();
  }

  /** Gives the verdict that adoption would. A load that could not count is dropped. */
  Verdict pledge(long stamp, long loadId, long expiredBefore) {
    Verdict verdict =
        judge(
            loadId,
            expiredBefore,
            load -> withRowsThatMustBeNew(load, test -> store.tryOut(stamp, bulkOf(load), test)),
            (load, outcome) -> {
              if (outcome instanceof BatchOutcome.Applied) {
                StagedLoad pledged = load.load().toBuilder().setPledgedAt(stamp).build();
                staged.put(loadId, new Staged(pledged, load.folder(), load.prepared()));
              }
              return WriteApplier.verdictOn(outcome).build();
            });
    dropUnlessPledged(loadId);
    return verdict;
  }

  /** There is at most one. */
  private Optional<Staged> pledged() {
    return staged.values().stream().filter(Staged::isPledged).findAny();
  }

  Optional<StagedLoad> pledgedLoad() {
    return pledged().map(Staged::load);
  }

  /** Whether the part with this stamp stands for the load. */
  public boolean isPledged(long loadId, long stamp) {
    return pledgedLoad()
        .filter(load -> load.getLoadId() == loadId && load.getPledgedAt() == stamp)
        .isPresent();
  }

  /** The numbers that the pledged load counts on. */
  RoaringBitmap pledgedPatients() {
    return pledged()
        .map(load -> bulkOf(load).patientsWhere((_, _) -> true))
        .orElseGet(RoaringBitmap::new);
  }

  /** Whether the load must wait for a pledge to end. Only an unrelated file that adds need not. */
  boolean pledgePutsOff(long loadId) {
    Staged load = staged.get(loadId);
    Staged share = pledged().orElse(null);
    if (load == null || share == null) {
      return false;
    }
    SourceChange change = load.load().getChange();
    Set<String> changing = new HashSet<>(share.load().getChange().getEmptiedList());
    changing.add(share.load().getChange().getSource());
    return load.isPledged()
        || !change.getSource().isEmpty()
        || change.getCorrectsUnloaded()
        || changing.contains(change.getAddedTo())
        || !Collections.disjoint(changing, change.getCorrectedList())
        || !Collections.disjoint(changing, change.getHeldList())
        || bulkOf(load).meets(bulkOf(share));
  }

  /** Whether the write has an event that the pledged load stores or removes. */
  boolean pledgePutsOff(List<Event> write) {
    Staged share = pledged().orElse(null);
    if (share == null) {
      return false;
    }
    try (NewestRows stored = store.newestRows();
        NewestRows.Finder finder = stored.new Finder()) {
      return write.stream()
          .anyMatch(
              event ->
                  bulkOf(share).has(event.id())
                      || removes(share, event)
                      || finder
                          .find(event.id())
                          .filter(old -> removes(share, old.event()))
                          .isPresent());
    }
  }

  /** The numbers of the load's patients whom the list erases. */
  RoaringBitmap erasedIn(long loadId, Withdrawals list) {
    Staged load = staged.get(loadId);
    return load == null || list.id().erased() == 0
        ? new RoaringBitmap()
        : bulkOf(load)
            .patientsWhere(
                (name, number) -> list.erases(name) && store.patients().admits(name, number));
  }

  boolean isSealed(long loadId) {
    return sealed().stream().anyMatch(load -> load.load().getLoadId() == loadId);
  }

  /** Whether the write corrects a row that a sealed load removes. */
  boolean sealsAnyOf(List<Event> write) {
    List<Staged> sealed = sealed();
    if (sealed.isEmpty()) {
      return false;
    }
    try (NewestRows stored = store.newestRows();
        NewestRows.Finder finder = stored.new Finder()) {
      return write.stream()
          .filter(event -> event.revision() > 1 && CorrectedIds.mayBeOfDataSet(event.id()))
          .flatMap(event -> finder.find(event.id()).stream().map(NewestRows.Row::event))
          .filter(old -> Original.isDue(old) || StoredIds.isLegacy(old))
          .anyMatch(old -> sealed.stream().anyMatch(load -> removes(load, old)));
    }
  }

  private List<Staged> sealed() {
    return staged.values().stream().filter(load -> load.load().getHold().getSeals()).toList();
  }

  private boolean removes(Staged load, Event row) {
    String source = StoredIds.isLegacy(row) ? SourceNames.LEGACY : row.details().source();
    return load.load().getChange().getEmptiedList().contains(source)
        || bulkOf(load).listsForRemoval(row.id());
  }

  /** The verdict on a load that has counted already, or took for granted what no longer holds. */
  private Optional<Verdict> objectionTo(Staged load, long expiredBefore) {
    SourceChange change = load.load().getChange();
    Optional<Verdict> objection = finished.precedent(change).or(() -> sources.objectionTo(change));
    if (objection.isPresent()) {
      return objection;
    } else if (!bulkOf(load).fits(store.patients())) {
      return Optional.of(WriteApplier.tryAgain(ERASED_MEANWHILE));
    }
    if (knowsLateIds(change, expiredBefore)
        && store.lateIdsOf(bulkOf(load), MOST_LATE_IDS).isEmpty()) {
      return Optional.of(
          WriteApplier.tryAgain("many of its events were written meanwhile; send it again"));
    }
    boolean isFenced =
        sealed().stream()
            .map(other -> other.load().getChange())
            .flatMap(
                other ->
                    Stream.concat(
                        Stream.of(other.getSource()).filter(_ -> other.getRemoves()),
                        other.getEmptiedList().stream()))
            .anyMatch(
                name ->
                    !name.equals(change.getSource()) && change.getCorrectedList().contains(name));
    if (isFenced) {
      return Optional.of(WriteApplier.tryAgain(SEALED));
    } else if (lateCorrectionsOf(load)
        .bearOnTheLoad(
            load.load().getHold().getSeals(),
            format > Commands.SEVENTH_FORMAT ? LateCorrections.MOST_AT_ONCE : Integer.MAX_VALUE)) {
      return Optional.of(
          WriteApplier.tryAgain(
              "an event that it changes was corrected while the load ran; send it again"));
    } else if (change.getJudgesRows()
        && change.getHasVisits()
        && new LateVisits(change, bulkOf(load), store)
            .bearOnTheLoad(sources.loadedDuring(change), expiredBefore)) {
      return Optional.of(
          WriteApplier.tryAgain(
              "another data set brought one of its visits meanwhile; send it again"));
    }
    return Optional.empty();
  }

  /**
   * @param verdictOf words the store's outcome
   */
  Verdict adopt(
      long stamp, long loadId, long expiredBefore, Function<BatchOutcome, Verdict> verdictOf) {
    try {
      return judge(
          loadId,
          expiredBefore,
          load -> storeRows(stamp, load, expiredBefore),
          (load, outcome) -> {
            SourceChange change = load.load().getChange();
            if (outcome instanceof BatchOutcome.Applied applied) {
              if (format > Commands.SEVENTH_FORMAT) {
                sources.noteRead(stamp, change);
              }
              sources.noteAdopted(stamp, change, applied.removed() > 0);
            }
            return finished.note(stamp, change, verdictOf.apply(outcome));
          });
    } finally {
      drop(loadId);
    }
  }

  /** A pledged load has been judged already. */
  private Verdict judge(
      long loadId,
      long expiredBefore,
      Function<Staged, Optional<BatchOutcome>> askStore,
      BiFunction<Staged, BatchOutcome, Verdict> conclude) {
    Staged load = staged.get(loadId);
    if (load == null) {
      // It was dropped, or this entry is a repeat.
      return WriteApplier.tryAgain(NOT_STAGED);
    }
    Optional<Verdict> objection =
        load.isPledged() ? Optional.empty() : objectionTo(load, expiredBefore);
    if (objection.isPresent()) {
      return objection.get();
    }
    BatchOutcome outcome = askStore.apply(load).orElse(null);
    if (outcome == null
        || (load.load().getChange().getRevisesCorrections()
            && outcome instanceof BatchOutcome.Conflict)) {
      return WriteApplier.tryAgain("some of its events were written meanwhile; send it again");
    }
    return conclude.apply(load, outcome);
  }

  /** Once the comparison has expired, rows no longer say whether they came after it. */
  private boolean knowsLateIds(SourceChange change, long expiredBefore) {
    return format > Commands.SEVENTH_FORMAT && change.getComparedAt() >= expiredBefore;
  }

  private Optional<BatchOutcome> storeRows(long stamp, Staged load, long expiredBefore) {
    PreparedBulk bulk = bulkOf(load);
    SourceChange change = load.load().getChange();
    boolean holdsRevised = change.getHoldsRepeats() && change.getHoldsRevised();
    Optional<SortedSet<String>> lateIds =
        holdsRevised && knowsLateIds(change, expiredBefore)
            ? store.lateIdsOf(bulk, MOST_LATE_IDS)
            : Optional.empty();
    try (NewestRows before = store.newestRows();
        NewestRows.Finder finder = before.new Finder()) {
      Optional<BatchOutcome> outcome =
          load.isPledged()
              ? Optional.of(store.adoptRegardless(stamp, bulk))
              : withRowsThatMustBeNew(load, test -> store.adopt(stamp, bulk, test));
      if (holdsRevised && outcome.orElse(null) instanceof BatchOutcome.Applied) {
        sources.noteHeld(
            stamp,
            RepeatedEvents.holdRevised(
                stamp, bulk, lateIds, change, finder, sources.ofFiles(format), store));
      }
      return outcome;
    }
  }

  /**
   * Empty if it repeats an event that came after its comparison, and so lacks a holder's row, or if
   * a correction that it revises has been revised since.
   */
  private Optional<BatchOutcome> withRowsThatMustBeNew(
      Staged load, Function<Predicate<Event>, Optional<BatchOutcome>> askStore) {
    SourceChange change = load.load().getChange();
    if (!change.getHoldsRepeats()) {
      return askStore.apply(_ -> false);
    }
    FileSources files = sources.ofFiles(format);
    try (NewestRows stored = store.newestRows();
        NewestRows.Finder finder = stored.new Finder()) {
      return askStore.apply(
          sent ->
              (change.getRevisesCorrections() && sent.revision() > 1 && !sent.deleted())
                  || finder
                      .find(sent.id())
                      .flatMap(
                          first ->
                              Hold.of(
                                  sent,
                                  first.event(),
                                  row -> !Original.isDue(sent) && files.isOfDataSet(row)))
                      .isPresent());
    }
  }

  void dropUnlessPledged(long loadId) {
    if (pledgedLoad().filter(load -> load.getLoadId() == loadId).isEmpty()) {
      drop(loadId);
    }
  }

  void drop(long loadId) {
    Staged load = staged.remove(loadId);
    if (load != null) {
      var _ =
          load.prepared()
              .thenAccept(PreparedBulk::close)
              .whenComplete((_, _) -> Folders.discard(load.folder()));
    }
  }

  List<StagedLoad> saveTo(Path checkpoint) throws IOException {
    List<StagedLoad> saved = new ArrayList<>();
    for (Staged entry : staged.values()) {
      StagedLoad load = entry.load();
      for (int i = 0; i < load.getFileNamesCount(); i++) {
        Files.createLink(savedFileOf(load, i, checkpoint), fileOf(load, i, entry.folder()));
      }
      saved.add(load);
    }
    return saved;
  }

  static long savedBytes(List<StagedLoad> saved, Path checkpoint) throws IOException {
    long bytes = 0;
    for (StagedLoad load : saved) {
      for (int i = 0; i < load.getFileNamesCount(); i++) {
        bytes += Files.size(savedFileOf(load, i, checkpoint));
      }
    }
    return bytes;
  }

  void restore(List<StagedLoad> saved, Path checkpoint) throws IOException {
    for (StagedLoad load : saved) {
      List<Path> files = new ArrayList<>();
      for (int i = 0; i < load.getFileNamesCount(); i++) {
        files.add(savedFileOf(load, i, checkpoint));
      }
      stage(load, files);
    }
  }

  void close() {
    List.copyOf(staged.keySet()).forEach(this::drop);
    preparers.shutdown();
  }

  private static Path fileOf(StagedLoad load, int index, Path folder) throws IOException {
    Path file = folder.resolve(load.getFileNames(index));
    if (!folder.equals(file.getParent())) {
      throw new IOException("a staged load names a file outside its folder");
    }
    return file;
  }

  private static Path savedFileOf(StagedLoad load, int index, Path checkpoint) {
    return checkpoint.resolve(SAVED_PREFIX + "%016x-%d".formatted(load.getLoadId(), index));
  }
}
