package org.halvern.site.write;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.halvern.formats.DerivedTags;
import org.halvern.formats.EventFields;
import org.halvern.formats.EventSource;
import org.halvern.formats.dataset.Spool;
import org.halvern.formats.source.LoadOrder;
import org.halvern.formats.source.LoadOrder.PatientIds;
import org.halvern.formats.source.LoadReport;
import org.halvern.formats.source.SourceCorrections;
import org.halvern.formats.source.SourceNames;
import org.halvern.formats.source.UnloadedId;
import org.halvern.model.Background;
import org.halvern.model.ErrorCode;
import org.halvern.model.Event;
import org.halvern.model.Refusal;
import org.halvern.node.work.MemoryBudget;
import org.halvern.replication.Witness;
import org.halvern.site.proto.HoldLoad;
import org.halvern.site.proto.LoadCounts;
import org.halvern.site.proto.Logged;
import org.halvern.site.proto.Merge;
import org.halvern.site.proto.Source;
import org.halvern.site.proto.SourceChange;
import org.halvern.site.proto.Verdict;
import org.halvern.site.source.ChangedIds;
import org.halvern.site.source.Difference;
import org.halvern.site.source.HandOver;
import org.halvern.site.source.LegacyEvents;
import org.halvern.site.source.LoadRequest;
import org.halvern.site.source.LoadedMerges;
import org.halvern.site.source.LocalIds;
import org.halvern.site.source.MidnightTwins;
import org.halvern.site.source.SourceLineage;
import org.halvern.site.source.StoredCorrections;
import org.halvern.site.source.UnloadedIds;
import org.halvern.site.state.Contents;
import org.halvern.site.state.Folders;
import org.halvern.site.state.SiteState;
import org.halvern.site.state.Sources;
import org.halvern.storage.BulkWriter;
import org.halvern.storage.CorruptStoreException;
import org.halvern.storage.EventStore;
import org.halvern.storage.MemoryLimit;
import org.halvern.storage.NewestRows;
import org.halvern.storage.PatientNumbers;
import org.halvern.storage.SourceRows;
import org.halvern.storage.StoreOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves a file of any size, whole or not at all. The replica that receives it finds its {@link
 * Difference} from the store, and builds segments of that once the upload is whole; the others get
 * those files and never see the events one by one.
 */
public final class BulkLoader {
  private static final Logger LOG = LoggerFactory.getLogger(BulkLoader.class);
  private static final int EVENTS_BETWEEN_ROOM_CHECKS = 1 << 18;
  private static final int EVENTS_BETWEEN_PAUSES = 1 << 10;
  private static final int MAX_NAMES_SHOWN = 50;

  /** The heap that a file's events may take and still be logged as a write, with no budget. */
  private static final long MAX_SMALL_FILE_BYTES = 16 << 20;

  /** Shorter than the time after which a client gives up an upload that has stalled. */
  private static final Duration MAX_WAIT_FOR_TURN = Duration.ofSeconds(60);

  /** The part of a load's scratch folder that is staged. */
  private static final String FILES = "files";

  /** How far a load is to go. */
  public enum Extent {
    /** Its patients become known to the ledger, but it counts only once it is adopted. */
    HOLD,
    SAVE
  }

  private interface Step<T> {
    T run() throws IOException;
  }

  private interface Job<T> {
    T run(Path folder) throws IOException;
  }

  private final LoadCommits commits;
  private final SiteLog log;
  private final SiteState state;
  private final EventWriter writer;
  private final PatientNumbers numbers;
  private final Eraser eraser;
  private final MergeKeeper mergeKeeper;
  private final ErasureFilter erasures;
  private final Witness ledger;
  private final Path scratch;
  private final StoreOptions options;
  private final MemoryLimit limit;
  private final LoadMemory memory;
  private final VariedLoads varied;
  private final LoadProgress progress = new LoadProgress();

  public BulkLoader(
      SiteLog log,
      SiteState state,
      EventWriter writer,
      PatientNumbers numbers,
      Eraser eraser,
      MergeKeeper mergeKeeper,
      Witness ledger,
      Path scratch,
      StoreOptions options,
      MemoryLimit limit,
      MemoryBudget largeWork) {
    this.commits = new LoadCommits(log, state, mergeKeeper);
    this.log = log;
    this.state = state;
    this.writer = writer;
    this.numbers = numbers;
    this.eraser = eraser;
    this.mergeKeeper = mergeKeeper;
    this.erasures = new ErasureFilter(state);
    this.ledger = ledger;
    this.scratch = scratch;
    this.options = options;
    this.limit = limit;
    this.varied = new VariedLoads(limit.heapBytes(), largeWork, MAX_WAIT_FOR_TURN);
    this.memory = new LoadMemory(limit, () -> state.contents().store());
  }

  /** The sources that have events, or had some that are not erased yet. */
  public SortedSet<String> sourceNames() {
    catchUp();
    try (NewestRows rows = state.contents().store().newestRows()) {
      return rows.sources().stream()
          .filter(name -> hasMoreThanIds(name, rows))
          .map(SourceNames::shown)
          .filter(name -> !name.isEmpty())
          .collect(Collectors.toCollection(TreeSet::new));
    }
  }

  private boolean hasMoreThanIds(String name, NewestRows rows) {
    Source source = state.contents().sources().get(name);
    return source.getEmptiedAt() == 0
        || rows.mayHave(SourceRows.named(name).where(row -> !UnloadedId.isIn(row)));
  }

  /** A source as it stands, with all that was acknowledged before now. */
  public Source source(String name) {
    catchUp();
    return state.contents().sources().get(name);
  }

  /** How often a loss of the site was accepted. */
  public int losses() {
    return state.contents().progress().enrolment().getLosses();
  }

  public boolean hasCorrections() {
    try (NewestRows rows = state.contents().store().newestRows()) {
      return rows.hasCorrections();
    }
  }

  /** What a command must know to deal a data set's rows, and to join its visits. */
  public SourceCorrections corrections(String name, String insteadOf, LoadOrder.Kind kind) {
    catchUp();
    Contents contents = state.contents();
    try (NewestRows rows = contents.store().newestRows()) {
      return new SourceCorrections(
          new SourceLineage(name, kind, insteadOf, contents.sources().all()).names(),
          StoredCorrections.keysIn(rows, _ -> {}).toBytes());
    }
  }

  public LoadProgress progress() {
    return progress;
  }

  public void requireRoom() {
    log.replica().requireRoom();
  }

  /** See {@link LoadCommits#makeFinal}. */
  public Refusal makeFinal(Refusal refusal, RequestId request, long begunAt) {
    return commits.makeFinal(refusal, request, begunAt);
  }

  /** Saves events that only add. It keeps cores busy, so it belongs on a platform thread. */
  public LoadReport add(String site, ChangeRequest asked, RequestId id, EventSource sent)
      throws IOException {
    catchUp();
    SourceChange change = changeOf(asked).clearSource().setAddedTo(asked.source()).build();
    Optional<Logged> precedent = commits.precedent(change);
    if (precedent.isPresent()) {
      return commits.report(precedent.get());
    }
    Source legacy = state.contents().sources().get(SourceNames.LEGACY);
    Difference.Events events = LegacyEvents.refusingReturn(site, legacy, admitted(site, sent));
    Deque<Event> head = new ArrayDeque<>();
    long headBytes = 0;
    while (head.size() <= options.tailRows() && headBytes <= MAX_SMALL_FILE_BYTES) {
      Event event = events.next();
      if (event == null) {
        // Too small for a segment of its own.
        var counts = LoadCounts.newBuilder().setEvents(head.size());
        SourceChange whole =
            change.toBuilder().setCounts(counts).setRequest(log.numberOf(id)).build();
        List<Event> all = MidnightTwins.keptApart(List.copyOf(head), state.contents().store());
        Logged logged = writer.commit(all, whole, asked.ownIds());
        LoadReport saved = commits.report(logged);
        return LoadReport.ofAdded(saved.version(), head.size(), saved.stored());
      }
      head.add(event);
      headBytes += event.heapBytes();
    }
    return load(
            LoadRequest.plain(
                site, state.contents().sources().all(), isStored(head.getFirst()), asked.ownIds()),
            change,
            id,
            () -> head.isEmpty() ? events.next() : head.remove(),
            Extent.SAVE)
        .report();
  }

  private static Difference.Events admitted(String site, EventSource sent) {
    return new LocalIds(site)
        .checking(
            sent.map(event -> EventFields.checkIfChanged(event, DerivedTags.unmarked(event))));
  }

  private boolean isStored(Event event) {
    try (NewestRows rows = state.contents().store().newestRows();
        NewestRows.Finder finder = rows.new Finder()) {
      return finder
          .find(event.id())
          .filter(row -> row.event().revision() == event.revision())
          .isPresent();
    }
  }

  /** Likewise, for any order. */
  public LoadOutcome load(
      String site,
      ChangeRequest asked,
      RequestId id,
      LoadOrder order,
      EventSource sent,
      Extent extent)
      throws IOException {
    catchUp();
    SourceChange change = changeOf(asked).build();
    Optional<Logged> precedent = commits.precedent(change);
    if (precedent.isPresent()) {
      return new LoadOutcome(commits.report(precedent.get()));
    }

    Sources sources = state.contents().sources();
    Source source = sources.get(asked.source());
    // The same extract under a new name must not lose its choice of ids.
    if (order.ids() == PatientIds.UNSAID && LoadRequest.idsOf(source) == PatientIds.UNSAID) {
      order = order.with(LoadRequest.idsOf(sources.get(order.insteadOf())));
    }
    var request =
        new LoadRequest(
            site,
            asked.source(),
            sources.all(),
            state.contents().notes(),
            state.contents().withdrawals().list(),
            order,
            /* seemsRepeated= */ false,
            asked.ownIds());
    return load(request, change, id, admitted(site, sent), extent);
  }

  /** The digests of the records that are merged away. */
  public List<String> mergedRecords() {
    return state.contents().sources().merges().all().stream()
        .map(Merge::getRecord)
        .distinct()
        .toList();
  }

  private LoadOutcome load(
      LoadRequest request,
      SourceChange asked,
      RequestId id,
      Difference.Events events,
      Extent extent)
      throws IOException {
    requireKnown(request.order().insteadOf());
    LoadedMerges merges = mergeKeeper.of(request);
    ChangedIds ids = mergeKeeper.idsOf(request);

    return inScratchFolder(
        folder -> {
          SourceChange.Builder change =
              request
                  .change()
                  .setId(asked.getId())
                  .setAddedTo(asked.getAddedTo())
                  .setLosses(
                      request.order().kind() == LoadOrder.Kind.EVENTS
                          ? request.source().getLosses()
                          : losses())
                  .setJudgesFields(true)
                  .setJudgesPatients(true)
                  .setConfirmed(request.order().confirmed())
                  .setGeneration(asked.getGeneration())
                  .setComparedAt(appliedPosition());
          try (LoadProgress.Steps steps = progress.begin(asked.getId());
              VariedLoads.Turn inTurn =
                  varied
                  .new Turn(
                      steps.counting(
                          erasures.forComparing(ids.watching(merges.watching(events)), request)));
              LoadMemory.Reservation room = memory.new Reservation();
              BulkWriter bulk = newWriter(folder);
              var difference =
                  new Difference(
                      request,
                      folder,
                      options,
                      () -> erasures.before(bulk.newCollector()),
                      inTurn::holdFindings)) {
            bulk.chargeTo(room::holdWritten);
            EventStore store = state.contents().store();
            difference.find(
                new PatientRoom(inTurn, store.patients(), limit),
                store,
                found -> reserve(room, found));
            reserve(room, difference.addedCount());
            LoadReport expected = difference.report(0, difference.addedCount(), 0);
            if (difference.isStopped() && extent == Extent.HOLD) {
              return held(expected, "", difference);
            } else if (difference.isStopped()) {
              throw expected.refusal();
            }
            change.setRequest(log.numberOf(id));
            change.setCounts(countsOf(expected, difference.addedCount()));
            difference.describeIn(change);
            change.setLostIds(difference.lostIds());
            change.setDropsEarlierRows(difference.dropsEarlierRows());
            merges.describeIn(change);
            ids.describeIn(change);
            Runnable onceStaged = () -> mergeKeeper.announce(change.build(), merges, ids);
            return erasingNamesIfRefused(
                () -> {
                  build(bulk, request, difference, steps);
                  // Other replicas may have staged loads meanwhile. From here on this one counts as
                  // they do.
                  reserve(room, difference.addedCount());
                  room.close();
                  List<Path> files = Folders.list(folder.resolve(FILES));
                  return extent == Extent.HOLD
                      ? held(
                          expected,
                          Long.toString(commits.stage(files, change.build(), onceStaged)),
                          difference)
                      : outcomeOf(commits.commit(files, change.build(), onceStaged), difference);
                });
          }
        });
  }

  private static LoadOutcome held(LoadReport expected, String id, Difference difference) {
    List<Long> candidates = Longs.asList(difference.candidates().toLongArray());
    return new LoadOutcome(expected, new LoadOutcome.Pending(id, candidates));
  }

  private LoadOutcome outcomeOf(Logged logged, Difference difference) {
    LoadReport saved = commits.report(logged);
    Verdict verdict = logged.getVerdict();
    return new LoadOutcome(
        verdict.getRepeated()
            ? saved
            : difference.report(saved.version(), verdict.getStored(), verdict.getRemoved()));
  }

  private static LoadCounts.Builder countsOf(LoadReport expected, long rows) {
    return LoadCounts.newBuilder()
        .setEvents(expected.events())
        .setOutranked(expected.outranked())
        .setPlaceholders(rows - expected.stored());
  }

  /** Makes a load that was held count. */
  public LoadReport adopt(ChangeRequest asked, long heldId) throws IOException {
    SourceChange change = changeOf(asked).build();
    return erasingNamesIfRefused(() -> commits.report(commits.adoptHeld(heldId, change)));
  }

  /**
   * Holds on to a load. If it is now sealed, returns the stops for the rows that it removes and
   * that were corrected after it was compared.
   */
  public List<String> hold(String site, HoldLoad hold) {
    commits.hold(hold);
    return hold.getSeals()
        ? commits
            .lateCorrectionsOf(hold.getLoadId())
            .stops(site, state.contents().withdrawals().list())
        : List.of();
  }

  /** Has a held load count if, and as soon as, each of the deal's sites has pledged one. */
  public void pledge(long heldId, CorrectionScope deal) throws IOException {
    erasingNamesIfRefused(
        () -> {
          commits.pledge(heldId, deal);
          return deal;
        });
  }

  /** Drops a load that was held, and the names of the patients that only it had. */
  public void drop(long heldId) {
    commits.drop(heldId);
    eraser.eraseUnusedNames();
  }

  /** Removes all of a source's rows. */
  public LoadOutcome unload(ChangeRequest asked, Extent extent) throws IOException {
    catchUp();
    String name = asked.source();
    SourceChange change =
        changeOf(asked)
            .setKeepsIds(true)
            .addAllEmptied(state.contents().sources().unloadedWith(name))
            .setComparedAt(appliedPosition())
            .build();
    Optional<Logged> precedent = commits.precedent(change);
    if (precedent.isPresent()) {
      return new LoadOutcome(commits.report(precedent.get()));
    }
    requireKnown(name);
    return inScratchFolder(
        folder -> {
          var handOver = new HandOver();
          SourceChange.Builder withHolders = change.toBuilder();
          try (BulkWriter staying = newWriter(folder);
              NewestRows stored = state.contents().store().newestRows()) {
            List<String> emptied = change.getEmptiedList();
            handOver.make(stored, emptied, staying::add);
            var ids = new UnloadedIds(stored, emptied);
            boolean keepsAll = true;
            if (name.equals(SourceNames.LEGACY)) {
              handOver.spareOwnIdsAmongLegacy(stored, staying::add);
            } else {
              keepsAll = leaveIds(ids, name, staying);
              withHolders.setForgetsIds(
                  !keepsAll || state.contents().sources().get(name).getForgotIds());
            }
            withHolders.setLostIds(ids.lost(keepsAll));
            staying.finish();
          }
          handOver.describeIn(withHolders);
          List<Path> files = Folders.list(folder.resolve(FILES));
          if (extent == Extent.SAVE) {
            return new LoadOutcome(
                commits.report(commits.commit(files, withHolders.build(), () -> {})));
          }
          String id = Long.toString(commits.stage(files, withHolders.build(), () -> {}));
          List<String> remarks = HandOver.remarks(withHolders.getCounts().getStayingMap());
          return new LoadOutcome(
              new LoadReport(0, 0, 0, 0, 0, remarks, List.of()),
              new LoadOutcome.Pending(id, List.of()));
        });
  }

  /** Takes the admin's word that a source's deltas are loaded again. */
  public LoadReport finishReload(String name) throws IOException {
    catchUp();
    requireKnown(name);
    if (Sources.hasUnkeptRows(state.contents().sources().get(name))) {
      throw new Refusal(
          Refusal.Kind.BAD_INPUT, "load the source's whole extract with --replace first");
    }
    SourceChange change =
        SourceChange.newBuilder().setFinishesReload(name).setComparedAt(appliedPosition()).build();
    return inScratchFolder(
            folder -> {
              try (BulkWriter nothing = newWriter(folder)) {
                nothing.finish();
              }
              List<Path> files = Folders.list(folder.resolve(FILES));
              return new LoadOutcome(commits.report(commits.commit(files, change, () -> {})));
            })
        .report();
  }

  /** False if there is no room for them, since an unload is how a full site gets some. */
  private boolean leaveIds(UnloadedIds ids, String source, BulkWriter staying) {
    long count = ids.count();
    boolean fits =
        count <= UnloadedIds.MOST && limit.hasRoom(state.contents().store().stats(), count);
    if (fits) {
      ids.leave(source, staying::add);
    }
    return fits || count == 0;
  }

  private static SourceChange.Builder changeOf(ChangeRequest asked) {
    return SourceChange.newBuilder()
        .setSource(asked.source())
        .setId(asked.id())
        .setGeneration(asked.generation());
  }

  /** A mistyped name would remove nothing, and leave the user thinking that it had. */
  private void requireKnown(String name) {
    if (name.isEmpty()
        || name.equals(SourceNames.LEGACY)
        || state.contents().sources().get(name).getGeneration() > 0) {
      return;
    }
    SortedSet<String> known = sourceNames();
    if (!known.contains(name)) {
      String list = String.join(", ", Iterables.limit(known, MAX_NAMES_SHOWN));
      throw new Refusal(
          Refusal.Kind.BAD_INPUT,
          "this site has no source \"%s\"; it has %s%s"
              .formatted(
                  name,
                  known.isEmpty() ? "none" : list,
                  known.size() > MAX_NAMES_SHOWN ? " and more" : ""));
    }
  }

  /** Waits until this replica has applied all that was acknowledged before now. */
  private void catchUp() {
    try {
      log.replica().await(ledger.floor(), EventWriter.TIMEOUT);
    } catch (IOException e) {
      throw new Refusal(ErrorCode.NO_LEDGER, String.valueOf(e.getMessage()));
    }
    commits.learnOutcomeOfDeal();
  }

  public long appliedPosition() {
    return log.replica().applied().position();
  }

  private <T> T inScratchFolder(Job<T> job) throws IOException {
    Path folder;
    try {
      folder = Files.createTempDirectory(Files.createDirectories(scratch), "upload-");
    } catch (IOException e) {
      throw diskFailed(e);
    }
    log.siblings().ownLoads.incrementAndGet();
    try {
      return job.run(folder);
    } catch (UncheckedIOException | CorruptStoreException e) {
      throw diskFailed(e);
    } finally {
      log.siblings().ownLoads.decrementAndGet();
      Folders.discard(folder);
    }
  }

  private Refusal diskFailed(Exception cause) {
    LOG.warn("A bulk load failed", cause);
    requireRoom();
    return new Refusal(Refusal.Kind.UNAVAILABLE, "this replica could not write the load to disk");
  }

  private <T> T erasingNamesIfRefused(Step<T> step) throws IOException {
    try {
      return step.run();
    } catch (Refusal refusal) {
      boolean comesAgain =
          refusal.kind() == Refusal.Kind.UNAVAILABLE || refusal.code() == ErrorCode.SOURCE_CHANGED;
      if (!comesAgain) {
        eraser.eraseUnusedNames();
      }
      throw refusal;
    }
  }

  private BulkWriter newWriter(Path folder) {
    return new BulkWriter(folder.resolve(FILES), numbers, options);
  }

  private void build(
      BulkWriter bulk, LoadRequest request, Difference difference, LoadProgress.Steps steps)
      throws IOException {
    try (bulk) {
      difference.removed().transferTo(event -> bulk.remove(event.id()));
      List<BulkWriter.Piece> pieces =
          difference.added().stream()
              .<BulkWriter.Piece>map(
                  piece -> action -> piece.forEach(part -> drain(part, steps, action)))
              .toList();
      if (request.order().kind() == LoadOrder.Kind.EVENTS) {
        // A file may be sorted by anything, so its later pieces may take far more heap.
        pieces.forEach(piece -> piece.forEach(bulk::add));
      } else {
        bulk.addAll(pieces);
      }
      bulk.finish();
    }
  }

  private void drain(Spool piece, LoadProgress.Steps steps, Consumer<Event> action) {
    try (piece) {
      Difference.Events events = steps.counting(piece.read()::next);
      long count = 0;
      for (Event event = events.next(); event != null; event = events.next()) {
        erasures.of(event).ifPresent(action);
        if (count % EVENTS_BETWEEN_ROOM_CHECKS == 0) {
          requireRoom();
        }
        if (++count % EVENTS_BETWEEN_PAUSES == 0) {
          Background.giveWay();
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void reserve(LoadMemory.Reservation room, long newEvents) {
    requireRoom();
    room.growTo(newEvents);
  }
}
