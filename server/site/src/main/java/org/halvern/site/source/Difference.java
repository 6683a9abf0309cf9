package org.halvern.site.source;

import com.carrotsearch.hppc.ObjectLongHashMap;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.halvern.formats.EventSink;
import org.halvern.formats.EventSource;
import org.halvern.formats.Pipeline;
import org.halvern.formats.dataset.Spool;
import org.halvern.formats.source.ControlRow;
import org.halvern.formats.source.Hold;
import org.halvern.formats.source.LoadReport;
import org.halvern.formats.source.SupersededId;
import org.halvern.model.Background;
import org.halvern.model.Details;
import org.halvern.model.Event;
import org.halvern.model.HeapShare;
import org.halvern.site.proto.LostIds;
import org.halvern.site.proto.SourceChange;
import org.halvern.site.state.IdSieve;
import org.halvern.site.state.UnloadedRows;
import org.halvern.storage.EventStore;
import org.halvern.storage.NewestRows;
import org.halvern.storage.NewestRows.Row;
import org.halvern.storage.SourceRows;
import org.halvern.storage.StoreOptions;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * What a load would change at the site. The events lie on disk; memory holds two bits for each of
 * the stored rows that the load meets, and its findings, which are charged.
 */
public final class Difference implements Closeable {
  private static final String OLD_MEMO_TAG = "memo";
  private static final int BATCH_EVENTS = 2048;

  private static final int EVENTS_BETWEEN_PROGRESS = 1 << 18;

  private static final int CACHED_EVENTS = 512;

  /**
   * Threads for each costly step of taking a data set. Each holds a stream's tables or a segment's
   * dictionaries, of up to 100 MB.
   */
  public static final int LANES =
      Math.clamp(
          Math.min(HeapShare.WHOLE.bytes() >> 29, Runtime.getRuntime().availableProcessors() / 2),
          1,
          4);

  /** A load's events, and then null. */
  @FunctionalInterface
  public interface Events {
    @Nullable Event next() throws IOException;
  }

  /** Told now and then how many events are new so far. It may refuse. */
  @FunctionalInterface
  public interface Progress {
    void found(long newEvents);
  }

  private final LoadRequest request;

  private final Path folder;

  private final LongConsumer holds;
  private final NewEvents added;
  private final Spool removed;
  private final Differences findings = new Differences();
  private final ObjectLongHashMap<String> removedByTable = new ObjectLongHashMap<>();
  private final HandOver handOver = new HandOver();
  private final DroppedRows dropped;

  private NewestRows.@Nullable Marks gone;
  private @Nullable Spool unplaced;

  private List<String> unkeptTables = List.of();
  private List<String> correctionRemarks = List.of();
  private LostIds lostIds = LostIds.getDefaultInstance();
  private BitSet candidates = new BitSet();
  private LongSupplier storedBytes = () -> 0;
  private long visitBytes;

  private long addedCount;
  private long addedPlaceholders;
  private boolean removes;
  private List<String> visitRemarks = List.of();
  private boolean addsVisits;
  private boolean revisesCorrections;

  /**
   * @param folder where the events are kept, in nameless files
   * @param collectors each is offered some of the new events as they are found. From the first that
   *     it declines, those are kept
   * @param holds is told the heap that the findings take, as they grow. It may refuse
   */
  public Difference(
      LoadRequest request,
      Path folder,
      StoreOptions options,
      Supplier<Predicate<Event>> collectors,
      LongConsumer holds)
      throws IOException {

    this.holds = holds;

    this.folder = folder;
    this.request = request;
    dropped = new DroppedRows(request);
    added = new NewEvents(folder, options, collectors, request.isDataSet() ? LANES : 1);
    removed = new Spool(folder);
  }

  /** Reads the whole load. Refuses it for what {@code --yes} does not override. */
  public void find(Events load, EventStore store, Progress progress) throws IOException {
    try (NewestRows stored = store.newestRows();
        var twins = new MidnightTwins(folder, this::charge);
        var legacy = request.replacesLegacy() ? new LegacyRows(stored, folder) : null;
        var newcomers = new Newcomers(folder)) {
      KeptTables.requireFollows(request, stored);
      var shared =
          BatchComparison.Shared.of(
              request, stored, store.patients(), twins, legacy, newcomers, holds);
      stopIfIdsAreForgotten(shared.unloaded());
      gone = stored.new Marks();
      storedBytes = shared::heapBytes;
      charge();
      try (var visits = new VisitNumbers(shared, folder, this::holdVisits)) {
        compare(
            request.isDataSet() ? visits.keptApartIn(load) : twins.withClocksLast(load),
            shared,
            progress);
        visitRemarks = visits.remarks();
        removeWhatGoes(shared);
        var traces = new Traces(shared, this::add);
        traces.dropIfTooMany(findings.events, row -> remove(row, shared));
        findings.changesIds |= traces.leaveFor(gone, findings);
        lostIds = traces.lost();
        shared.merged().follow(stored);
        visits.followWithMovedCorrections();
        correctionRemarks =
            shared.judge().judge(findings.replaced, this::isRenumbered, this::add, this::charge);
        dropped.noteCorrectionsWithoutRows(correctionRemarks);
        candidates = shared.judge().candidates();
      }
      shared.corrections().keepThoseOfTheEmptied(stored, this::add);
      if (request.removesRows()) {
        shared.corrections().requireNoOldOneGoes(stored, row -> goes(row, shared));
        if (removes || !request.order().insteadOf().isEmpty()) {
          handOver.make(
              stored, row -> goes(row, shared), this::mayTakeOver, idsThatGo(stored), this::add);
        }
      }
      shared.corrections().forEachNewRow(stored, this::add);
      revisesCorrections = shared.corrections().revisesAny();
    }

    added.finish();
    removed.finish();
  }

  private void stopIfIdsAreForgotten(UnloadedRows unloaded) {
    if (request.isDataSet()
        && request.source().getForgotIds()
        && !unloaded.lastUnloads().containsKey(request.name())) {
      request.stop(
          ("site %s has erased this source, and could not keep its events' ids. A correction from"
                  + " an export of that time could now miss its event, or hit another. Discard those"
                  + " exports, and give --yes")
              .formatted(request.site()));
    }
  }

  private void removeWhatGoes(BatchComparison.Shared shared) throws IOException {
    LegacyRows legacy = shared.legacy();
    if (legacy == null) {
      LegacyEvents.requireChoice(request, shared.stored(), findings);
    } else {
      legacy.remove(request, findings, this::supersede);
    }
    Consumer<Row> lose = row -> remove(row, shared);
    shared.overtaken().forEachNotIn(shared.kept(), lose);
    shared.kept().addAll(shared.overtaken());
    if (request.isOfSomePatients()) {
      findings.replaced.requireAllListed();
      removeRestOfListed(shared, lose);
    } else if (request.replaces()) {
      SourceRows own = SourceRows.named(request.name());
      scanRest(shared, own.where(inTables()), _ -> true, lose.andThen(dropped::note));
      scanRest(
          shared,
          own.retractions().where(inTables().negate()).where(Difference::isOldMemo),
          _ -> true,
          lose);
      Shrinkage.checkReplaced(request, findings, removedByTable);
      unkeptTables = KeptTables.unkeptAfter(request, shared.stored(), shared.kept());
    }
    findings.doubledTransfers.check(request);
    Shrinkage.checkEmptied(request, findings, shared.stored(), Objects.requireNonNull(gone));
  }

  /** Releases 0.2 and 0.3 stored rows that told later deltas what a load had known. */
  private static boolean isOldMemo(Details row) {
    return row.tags().containsKey(OLD_MEMO_TAG) && !Differences.tableOf(row).isEmpty();
  }

  /** A row that is no event has no patient, so one that holds an event goes by that event's. */
  private void removeRestOfListed(BatchComparison.Shared shared, Consumer<Row> lose) {
    RoaringBitmap listed = findings.replaced.numbers();
    SourceRows own = SourceRows.named(request.name()).where(inTables());
    scanRest(
        shared,
        own,
        listed::contains,
        row -> {
          if (!row.event().deleted()) {
            lose.accept(row);
          }
        });
    try (NewestRows.Finder finder = shared.stored().new Finder()) {
      scanRest(
          shared,
          own.retractions().where(Hold::mayBeOne),
          _ -> true,
          hold ->
              ControlRow.in(hold.event(), Hold.class)
                  .map(Hold::id)
                  .flatMap(finder::find)
                  .filter(
                      held ->
                          !held.event().deleted()
                              && listed.contains(
                                  shared.patients().numberOf(held.event().patient())))
                  .ifPresent(_ -> lose.accept(hold)));
    }
  }

  /** Whether it has stops that the user has not overridden. */
  public boolean isStopped() {
    return !request.order().confirmed() && !request.stops().all().isEmpty();
  }

  public LostIds lostIds() {
    return lostIds;
  }

  /** See {@link CorrectionJudge#candidates}. */
  public BitSet candidates() {
    return candidates;
  }

  /** See {@link DroppedRows}. */
  public boolean dropsEarlierRows() {
    return dropped.areThere();
  }

  public long addedCount() {
    return addedCount;
  }

  /** The new events that were kept, a segment's worth in each. */
  public List<List<Spool>> added() {
    return added.pieces();
  }

  /** Events that have the ids of the source's rows that go. */
  public EventSource removed() throws IOException {
    return removed.read();
  }

  /** Adds what the load takes for granted, and what it does to other sources. */
  public void describeIn(SourceChange.Builder change) {
    change
        .addAllUnkeptTables(unkeptTables)
        .setRemoves(removes)
        .setHasVisits(addsVisits)
        .setRevisesCorrections(revisesCorrections)
        .setChangesIds(findings.changesIds)
        .setCorrectsUnloaded(findings.correctsUnloaded)
        .addAllReliedOn(findings.reliedOn)
        .addAllCorrected(findings.corrected)
        .addAllHeld(findings.held);
    handOver.describeIn(change);
  }

  public LoadReport report(long version, long stored, long removedEvents) {
    return new LoadReport(
        version,
        findings.events,
        Math.max(0, stored - addedPlaceholders - handOver.rows()),
        Math.max(0, removedEvents - HandOver.count(handOver.events())),
        findings.outranked,
        Stream.of(
                HandOver.remarks(handOver.events()),
                visitRemarks,
                correctionRemarks,
                dropped.remarks())
            .flatMap(List::stream)
            .toList(),
        request.stops().all());
  }

  private void compare(Events load, BatchComparison.Shared shared, Progress progress)
      throws IOException {
    // With no look-ups a core or two compare all, and few events need be on their way.
    boolean isQuick =
        shared.isFresh() && shared.corrections().isEmpty() && !request.replacesLegacy();
    int workers = isQuick ? Math.ceilDiv(LANES, 2) : Pipeline.WORKERS;
    int size = isQuick ? CACHED_EVENTS : BATCH_EVENTS;
    compareAll(
        load,
        size,
        workers,
        progress,
        (first, events) -> BatchComparison.of(first, events, shared));
    if (unplaced != null) {
      unplaced.finish();
      compareAll(
          unplaced.read()::next,
          size,
          workers,
          progress,
          (_, events) -> BatchComparison.ofUnplaced(events, shared));
    }
    collect(BatchComparison.ofPostponed(findings, shared), progress);
  }

  private void compareAll(
      Events load,
      int size,
      int workers,
      Progress progress,
      BiFunction<Long, List<Event>, BatchComparison> comparison)
      throws IOException {
    try (var pipeline =
        new Pipeline<BatchComparison>(
            "compare-load",
            workers,
            3L * workers * BATCH_EVENTS,
            batch -> collect(batch, progress))) {
      forEachBatch(
          load,
          size,
          (first, events) -> pipeline.add(events.size(), () -> comparison.apply(first, events)));
      pipeline.finish();
    }
  }

  private interface Batches {
    void accept(long first, List<Event> events) throws IOException;
  }

  private static void forEachBatch(Events load, int size, Batches sink) throws IOException {
    long first = 0;
    List<Event> events = new ArrayList<>(size);
    for (Event event = load.next(); event != null; event = load.next()) {
      events.add(event);
      if (events.size() == size) {
        sink.accept(first, events);
        first += size;
        events = new ArrayList<>(size);
        Background.giveWay();
      }
    }
    sink.accept(first, events);
  }

  private void collect(BatchComparison batch, Progress progress) {
    long before = findings.events;
    findings.add(batch.findings);
    charge();
    batch.newEvents.forEach(this::add);
    batch.unplaced.forEach(event -> write(this::keepUnplaced, event));
    if (before / EVENTS_BETWEEN_PROGRESS < findings.events / EVENTS_BETWEEN_PROGRESS) {
      progress.found(addedCount);
    }
  }

  private void keepUnplaced(Event sent) throws IOException {
    if (unplaced == null) {
      unplaced = new Spool(folder);
    }
    unplaced.write(sent);
  }

  private boolean isRenumbered(String table) {
    return findings.keptByTable.get(table) == 0
        && findings.newByTable.get(table) > 0
        && removedByTable.get(table) > 0;
  }

  private void holdVisits(long bytes) {
    visitBytes = bytes;
    charge();
  }

  private void charge() {
    holds.accept(
        storedBytes.getAsLong() + visitBytes + findings.heapBytes() + request.stops().heapBytes());
  }

  /** Passes on the source's rows that the load has neither kept nor overtaken, but no traces. */
  private void scanRest(
      BatchComparison.Shared shared, SourceRows rows, IntPredicate patient, Consumer<Row> action) {
    shared
        .stored()
        .scan(
            rows,
            shared.kept(),
            patient,
            row -> {
              if (request.owns(row.event()) && !Traces.isOne(row.event())) {
                action.accept(row);
              }
            });
  }

  private Predicate<Details> inTables() {
    Set<String> tables = Set.copyOf(request.order().tables());
    return request.coversEveryTable()
        ? _ -> true
        : details -> tables.contains(Differences.tableOf(details));
  }

  private void add(Event event) {
    write(added, event);
    addedCount++;
    addsVisits |= request.isDataSet() && !event.details().visit().isEmpty();
    boolean isNoEvent =
        event.deleted() && (request.isDataSet() || ControlRow.in(event).isPresent());
    addedPlaceholders += isNoEvent ? 1 : 0;
  }

  private void remove(Row row, BatchComparison.Shared shared) {
    Event event = row.event();
    shared.corrections().requireNoPartFor(event.id());
    list(row);
    Objects.requireNonNull(gone).add(row);
    removes = true;
    if (!event.deleted()) {
      removedByTable.addTo(Differences.tableOf(event), 1);
      findings.doubledTransfers.noteLost(event, shared);
    }
  }

  private boolean goes(Row row, BatchComparison.Shared shared) {
    String emptied = request.order().insteadOf();
    return !shared.retold().contains(row)
        && (Objects.requireNonNull(gone).contains(row)
            || (!emptied.isEmpty() && emptied.equals(row.event().details().source())));
  }

  /** An extract leaves its source exactly its own rows, whatever that source holds elsewhere. */
  private boolean mayTakeOver(String holder) {
    return request.isDataSet() || !request.replaces() || !holder.equals(request.name());
  }

  private IdSieve idsThatGo(NewestRows stored) {
    String emptied = request.order().insteadOf();
    return new IdSieve(
        ids -> {
          Objects.requireNonNull(gone)
              .forEachNotIn(stored.new Marks(), row -> ids.accept(row.event().id()));
          if (!emptied.isEmpty()) {
            stored.forEachStoredId(SourceRows.named(emptied), ids);
          }
        });
  }

  /** A row of the first release leaves a trace, by which a correction under its id is refused. */
  private void supersede(Row row) {
    list(row);
    if (request.isDataSet()) {
      add(SupersededId.rowForLegacy(row.event().id(), request.name()));
    }
  }

  private void list(Row row) {
    write(removed, Event.retraction(row.event().id(), 1));
  }

  static void write(EventSink spool, Event event) {
    try {
      spool.write(event);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    try (added;
        removed) {
      if (unplaced != null) {
        unplaced.close();
      }
    }
  }
}
