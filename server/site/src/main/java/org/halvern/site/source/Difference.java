package org.halvern.site.source;

import com.carrotsearch.hppc.ObjectLongHashMap;
import com.google.common.collect.Iterables;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.halvern.formats.EventSource;
import org.halvern.formats.Pipeline;
import org.halvern.formats.dataset.Spool;
import org.halvern.formats.source.CorrectedIds;
import org.halvern.formats.source.Crosscheck;
import org.halvern.formats.source.HolderRows;
import org.halvern.formats.source.LeftRow;
import org.halvern.formats.source.LoadOrder;
import org.halvern.formats.source.LoadReport;
import org.halvern.formats.source.Original;
import org.halvern.formats.source.SupersededIds;
import org.halvern.model.Details;
import org.halvern.model.Event;
import org.halvern.model.Refusal;
import org.halvern.site.proto.SourceChange;
import org.halvern.storage.EventStore;
import org.halvern.storage.NewestRows;
import org.halvern.storage.NewestRows.Row;
import org.halvern.storage.SourceRows;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * What a load would change at the site. The events lie on disk; memory holds two bits for each of
 * the stored rows that the load meets, and its findings, which are charged.
 */
public final class Difference implements Closeable {
  private static final int BATCH_EVENTS = 2048;
  private static final int CACHED_EVENTS = 256;
  private static final int EVENTS_BETWEEN_PROGRESS = 1 << 18;

  private static final int EVENTS_AT_ONCE = 3 * Pipeline.WORKERS * BATCH_EVENTS;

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
  private final boolean isCheck;
  private final Path folder;
  private final Predicate<Event> early;
  private final LongConsumer holds;
  private final Spool added;
  private final Spool removed;
  private final Differences findings = new Differences();
  private final ObjectLongHashMap<String> removedByTable = new ObjectLongHashMap<>();
  private final HandOver handOver = new HandOver();
  private final Crosscheck crosscheck = Crosscheck.of(List.of());
  private NewestRows.@Nullable Marks gone;
  private @Nullable DateMoves dateMoves;
  private List<String> unkeptTables = List.of();
  private List<LeftRow> leftRows = List.of();
  private BitSet candidates = new BitSet();
  private long storedBytes;
  private long visitBytes;
  private long lostCount;
  private long addedCount;
  private long addedPlaceholders;
  private boolean removes;
  private boolean addsVisits;
  private boolean revisesCorrections;
  private boolean keepsAdded;

  /**
   * @param isCheck whether other sites of a dealt load may want its {@link #crosscheck}
   * @param folder where the events are kept, in nameless files
   * @param early is offered the new events as they are found. From the first that it declines, they
   *     are kept
   * @param holds is told the heap that the findings take, as they grow. It may refuse
   */
  public Difference(
      LoadRequest request, boolean isCheck, Path folder, Predicate<Event> early, LongConsumer holds)
      throws IOException {
    this.isCheck = isCheck;
    this.holds = holds;
    this.early = early;
    this.folder = folder;
    this.request = request;
    added = new Spool(folder);
    try {
      removed = new Spool(folder);
    } catch (IOException e) {
      added.close();
      throw e;
    }
  }

  /** Reads the whole load. Refuses it for what {@code --yes} does not override. */
  public void find(Events load, EventStore store, Progress progress) throws IOException {
    try (NewestRows stored = store.newestRows();
        var legacy = request.replacesLegacy() ? new LegacyRows(stored, folder) : null;
        var moves =
            DateMoves.areDue(request, stored)
                ? new DateMoves(request, store.patients(), folder)
                : null;
        var rowKeys = new RowKeys(request, store.patients(), folder);
        var visits =
            new VisitNumbers(request, stored, store.patients(), folder, this::holdVisits)) {
      unkeptTables = KeptTables.check(request, stored);
      var shared = BatchComparison.Shared.of(request, stored, store.patients(), rowKeys, legacy);
      gone = stored.new Marks();
      dateMoves = moves;
      crosscheck.deals().put(request.site(), request.source().getDeals());
      storedBytes = shared.heapBytes();
      charge();
      compare(visits.keptApartIn(load), shared, progress);
      findings.personRows.hideDeaths(shared, this);
      rowKeys.overtakeRowsOfPatients(shared, this);
      findings.merges.dropLinks(shared, findings);
      removeWhatGoes(shared);
      leftRows = shared.changedRows().check(shared.corrections(), findings.replaced);
      candidates = shared.changedRows().candidates();
      Stops stops = request.stops();
      stops.note(
          () ->
              rowKeys.requireNoneChanged(
                  restOf(shared), shared.changedRows().unmet(shared.corrections())));
      List<Event> moved = findings.merges.follow(shared, this);
      stops.note(() -> findings.omissions.checkMoved(request, moved));
      stops.note(() -> findings.movedStays.check(moved, shared, restOf(shared), crosscheck));
      if (request.isDataSet()) {
        findings.droppedBirths.place(moved, shared, this);
        placeDeaths(shared, moved);
      }
      stops.note(() -> findings.outdatedDates.check(request, crosscheck));
      dateMoves = null;
      if (moves != null) {
        // What placed a moved date alone may have gone under its former patient.
        moved.forEach(moves::noteLost);
        moves.make(stored, gone, this::store, this::settle, isCheck ? crosscheck : null);
      }
      shared.corrections().keepThoseOfTheEmptied(stored, this::add);
      if (request.removesRows()) {
        shared.corrections().requireNoOldOneGoes(stored, row -> goes(row, shared));
        handOver.make(stored, row -> goes(row, shared), this::add);
      }
      shared.corrections().forEachNewRow(stored, this::add);
      revisesCorrections = shared.corrections().hasMoved();
    }

    added.finish();
    removed.finish();
  }

  private void removeWhatGoes(BatchComparison.Shared shared) throws IOException {
    LegacyRows legacy = shared.legacy();
    if (legacy == null) {
      LegacyEvents.requireChoice(request, shared.stored(), findings);
    } else {
      legacy.remove(request, findings, this::supersede);
    }
    Consumer<Row> lose = row -> lose(row, shared);
    shared.overtaken().forEachNotIn(shared.kept(), lose);
    shared.kept().addAll(shared.overtaken());
    if (request.isOfSomePatients()) {
      findings.replaced.requireAllListed();
      removeRestOfListed(shared, lose);
    } else if (request.replaces()) {
      scanRest(shared, inTables(), _ -> true, lose);
      requireHalfOfEachTable();
    } else if (request.order().kind() == LoadOrder.Kind.TABLES
        && request.order().mode() == LoadOrder.Mode.UNSAID) {
      requireNothingLacking(shared);
    }
    if (request.isOfKeptRows()) {
      request.stops().note(() -> findings.doubledTransfers.check(request));
    } else {
      requireNothingOmitted(shared);
    }
  }

  /** A row that is no event has no patient, so one that holds an event goes by that event's. */
  private void removeRestOfListed(BatchComparison.Shared shared, Consumer<Row> lose) {
    RoaringBitmap listed = findings.replaced.numbers();
    scanRest(
        shared,
        inTables(),
        listed::contains,
        row -> {
          if (!row.event().deleted()) {
            lose.accept(row);
          }
        });
    try (NewestRows.Finder finder = shared.stored().new Finder()) {
      scanRest(
          shared,
          inTables().and(HolderRows::mayBeOne),
          _ -> true,
          hold ->
              finder
                  .find(HolderRows.heldId(hold.event()))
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

  public List<LeftRow> leftRows() {
    return leftRows;
  }

  /** See {@link ChangedRows#candidates}. */
  public BitSet candidates() {
    return candidates;
  }

  public long addedCount() {
    return addedCount;
  }

  /** What the other sites of a dealt load must know. */
  public Crosscheck crosscheck() {
    return crosscheck;
  }

  /** The new events that were kept. */
  public EventSource added() throws IOException {
    return added.read();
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
        findings.outdated,
        HandOver.remarks(handOver.events()),
        request.stops().all());
  }

  private void compare(Events load, BatchComparison.Shared shared, Progress progress)
      throws IOException {
    if (shared.isFresh() && shared.corrections().isEmpty() && !request.replacesLegacy()) {
      // With no look-ups, handing events to another core would cost more than comparing them.
      forEachBatch(
          load,
          CACHED_EVENTS,
          (first, events) -> collect(BatchComparison.of(first, events, shared), progress));
      return;
    }
    try (var pipeline =
        new Pipeline<BatchComparison>(
            "compare-load", EVENTS_AT_ONCE, batch -> collect(batch, progress))) {
      forEachBatch(
          load,
          BATCH_EVENTS,
          (first, events) ->
              pipeline.add(events.size(), () -> BatchComparison.of(first, events, shared)));
      pipeline.finish();
    }
    collect(BatchComparison.ofPostponed(findings, shared), progress);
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
      }
    }
    sink.accept(first, events);
  }

  private void collect(BatchComparison batch, Progress progress) {
    long before = findings.events;
    findings.add(batch.findings);
    charge();
    batch.newEvents.forEach(event -> add(event, batch.inPlace.contains(event.id())));
    if (dateMoves != null) {
      batch.leftOut.forEach(dateMoves::noteLeftOut);
    }
    if (before / EVENTS_BETWEEN_PROGRESS < findings.events / EVENTS_BETWEEN_PROGRESS) {
      progress.found(addedCount);
    }
  }

  private void holdVisits(long bytes) {
    visitBytes = bytes;
    charge();
  }

  private void charge() {
    holds.accept(storedBytes + visitBytes + findings.heapBytes() + request.stops().heapBytes());
  }

  private void requireHalfOfEachTable() {
    List<String> shrunk = new ArrayList<>();
    for (var gone : removedByTable) {
      long kept = findings.keptByTable.get(gone.key);
      long after = kept + findings.newByTable.get(gone.key);
      if (2 * after < kept + gone.value) {
        shrunk.add(
            String.format(
                Locale.ROOT,
                "%s with %,d of its %,d events",
                gone.key.isEmpty() ? "the source " + request.name() : gone.key,
                after,
                kept + gone.value));
      }
    }
    if (!shrunk.isEmpty() && request.order().mode() == LoadOrder.Mode.REPLACE) {
      request.stop(
          ("at site %s, --replace would leave %s. If this load is whole, run it again with --yes;"
                  + " if it is only a part, give --add in place of --replace")
              .formatted(request.site(), String.join(", ", shrunk.stream().sorted().toList())));
    }
  }

  private void requireNothingLacking(BatchComparison.Shared shared) {
    var lacking = new TreeMap<String, Long>();
    scanRest(
        shared,
        inTables(),
        findings.patients::contains,
        row -> {
          if (!row.event().deleted()) {
            lacking.merge(Differences.tableOf(row.event()), 1L, Long::sum);
          }
        });
    if (!lacking.isEmpty()) {
      List<String> counts = new ArrayList<>();
      lacking.forEach((table, n) -> counts.add(String.format(Locale.ROOT, "%,d in %s", n, table)));
      throw new Refusal(
          Refusal.Kind.BAD_INPUT,
          ("site %s holds events of these patients from the source %s that this load lacks (%s)."
                  + " Give --replace if the load is a fresh extract, to make the site's tables equal"
                  + " to it, or --add if it is a delta or a further part")
              .formatted(request.site(), request.name(), String.join(", ", counts)));
    }
  }

  private Omissions.Rest restOf(BatchComparison.Shared shared) {
    return (variant, patient, action) ->
        scanStanding(shared, variant, patient, row -> action.accept(row.event()));
  }

  private void requireNothingOmitted(BatchComparison.Shared shared) throws IOException {
    Omissions.Rest rest = restOf(shared);
    Stops stops = request.stops();
    stops.note(() -> MissedDeals.requireNone(shared, rest));
    stops.note(() -> findings.merges.check(shared, rest));
    findings.deathsWithoutDate.forEach(
        death ->
            findings.omissions.noteStoredDeath(
                shared.patients().numberOf(death.event().patient())));
    if (request.order().kind() == LoadOrder.Kind.RESOURCES && request.addsToDataSet()) {
      // The sites tell each other of the events that it follows.
      findings
          .dealtDeaths
          .wanted(shared)
          .forEach((int patient) -> findings.omissions.noteStoredDeath(patient));
    }
    stops.note(() -> findings.omissions.check(request, shared.patients(), rest));
    stops.note(() -> findings.dependents.check(request, shared.patients(), rest));
    stops.note(() -> findings.personRows.check(shared, rest));
    stops.note(() -> findings.wards.check(request, rest));
    stops.note(() -> findings.doubledTransfers.check(request));
    stops.note(() -> findings.joinedDischarges.check(shared));
    if (dateMoves != null && request.order().kind() == LoadOrder.Kind.RESOURCES) {
      findings.borrowedDates.reportTo(crosscheck);
      DateMoves.forEachNewBirth(
          request.order().crosscheck(),
          birth ->
              findings.waits.noteBirth(shared.patients().numberOf(birth.patient()), birth, shared));
    }
    stops.note(() -> findings.waits.check(shared, rest));
    stops.note(() -> findings.borrowedDates.check(request, rest));
  }

  private void noteGained(List<Event> events, BatchComparison.Shared shared) {
    for (Event event : events) {
      findings.noteGained(shared.patients().numberOf(event.patient()), event, shared);
      findings.dealtDeaths.noteGained(event, request.order().crosscheck());
    }
  }

  /** Those with a death that may move. */
  private IntPredicate dead(BatchComparison.Shared shared) {
    RoaringBitmap dead = findings.dealtDeaths.wanted(shared);
    Consumer<Event> note = death -> dead.add(shared.patients().numberOf(death.patient()));
    Iterables.concat(findings.deathsWithoutDate, findings.datedDeaths)
        .forEach(death -> note.accept(death.event()));
    restOf(shared).scanWhere(UndatedDeaths::mayBeOne, _ -> true, note);
    return patient ->
        dead.contains(patient) || shared.datedDeaths().storedDate(patient).isPresent();
  }

  /**
   * @param refiled stored events that a merge has given to another patient
   */
  private void placeDeaths(BatchComparison.Shared shared, List<Event> refiled) throws IOException {
    noteGained(refiled, shared);
    List<Event> wardEnds =
        findings.wardEnds.find(
            shared, restOf(shared), () -> dead(shared), end -> findings.noteLost(end, shared));
    noteGained(wardEnds, shared);
    List<Event> moved = Stream.concat(refiled.stream(), wardEnds.stream()).toList();
    // No event of the load need name these patients.
    Set<String> affected = DateMoves.patientsWhoLose(request.order().crosscheck());
    request.order().successors().values().forEach(id -> affected.add(request.patient(id)));
    for (String name : affected) {
      shared
          .datedDeaths()
          .storedDate(shared.patients().numberOf(name))
          .ifPresent(date -> findings.dealtDeaths.noteStored(name, date));
    }
    findings.dealtDeaths.report(moved, findings.undatedDeaths, shared, this);
    shared.datedDeaths().place(findings, moved, shared, this);
    new DeathMoves(shared, findings.undatedDeaths, this).make(findings.deathsWithoutDate, moved);
  }

  /** Passes on the source's rows that will stand beside the load's. */
  void scanStanding(
      BatchComparison.Shared shared,
      Predicate<Details> details,
      IntPredicate patient,
      Consumer<Row> action) {
    scanRest(shared, notReplaced().and(details), patient, action);
  }

  /** Likewise their events, and the corrections that stand for those which a delta lacks. */
  void scanHistory(BatchComparison.Shared shared, IntPredicate patient, Consumer<Event> action) {
    scanStanding(shared, _ -> true, patient, row -> action.accept(row.event()));
    if (request.addsToDataSet() && !shared.corrections().isEmpty()) {
      shared
          .stored()
          .scanCorrections(
              id -> CorrectedIds.mayBeOfDataSet(id) && !shared.corrections().wasMet(id),
              row -> {
                Event event = row.event();
                if (!event.deleted() && patient.test(shared.patients().numberOf(event.patient()))) {
                  action.accept(event);
                }
              },
              _ -> {});
    }
  }

  /** Passes on the source's rows that the load has neither kept nor overtaken. */
  private void scanRest(
      BatchComparison.Shared shared,
      Predicate<Details> details,
      IntPredicate patient,
      Consumer<Row> action) {
    shared
        .stored()
        .scan(
            SourceRows.named(request.name()).where(details),
            shared.kept(),
            patient,
            row -> {
              if (request.owns(row.event())) {
                action.accept(row);
              }
            });
  }

  private Predicate<Details> notReplaced() {
    return request.replaces() ? inTables().negate() : _ -> true;
  }

  private Predicate<Details> inTables() {
    Set<String> tables = Set.copyOf(request.order().tables());
    return request.coversEveryTable()
        ? _ -> true
        : details -> tables.contains(Differences.tableOf(details));
  }

  void add(Event event) {
    add(event, /* isInPlace= */ false);
  }

  private void add(Event event, boolean isInPlace) {
    if (!isInPlace) {
      findings.outdatedDates.noteNew(event, request);
    }
    if (dateMoves == null || !dateMoves.take(event, isInPlace)) {
      store(event);
    }
  }

  private void store(Event event) {
    keepsAdded = keepsAdded || !early.test(event);
    if (keepsAdded) {
      write(added, event);
    }
    addedCount++;
    addsVisits |= request.isDataSet() && !event.details().visit().isEmpty();
    boolean isNoEvent =
        event.deleted()
            && (request.isDataSet()
                || Original.isRow(event)
                || !HolderRows.heldId(event).isEmpty());
    addedPlaceholders += isNoEvent ? 1 : 0;
  }

  /** Puts the event in the place of a stored row, if there is one, unless they are equal. */
  void settle(@Nullable Row stored, Event event) {
    if (stored == null || !stored.event().equals(event)) {
      if (stored != null) {
        remove(stored);
      }
      add(event);
    }
  }

  /** Removes a row that others may have depended on. */
  private void lose(Row row, BatchComparison.Shared shared) {
    remove(row);
    if (++lostCount % BATCH_EVENTS == 0) {
      charge();
    }
    Event event = row.event();
    if (request.isDataSet() && event.deleted()) {
      findings.wardEnds.noteLost(event, request);
      findings.waits.noteLostMemo(event, shared);
      if (dateMoves != null) {
        dateMoves.noteLostMemo(event);
      }
    } else if (request.isDataSet()) {
      findings.waits.noteLost(event, shared);
      findings.doubledTransfers.noteLost(event, shared);
      if (shared.inPlace().contains(row)) {
        findings.noteLost(event, shared);
      } else {
        noteLost(event, shared);
      }
      findings.borrowedDates.noteGone(
          event, Objects.requireNonNullElse(request.successorOf(event.patient()), event.patient()));
    }
  }

  /** The event's patient no longer has it. */
  void noteLost(Event event, BatchComparison.Shared shared) {
    findings.noteLost(event, shared);
    if (dateMoves != null) {
      dateMoves.noteLost(event);
    }
  }

  void remove(Row row) {
    Event event = row.event();
    list(row);
    Objects.requireNonNull(gone).add(row);
    removes = true;
    if (!event.deleted()) {
      removedByTable.addTo(Differences.tableOf(event), 1);
    }
  }

  private boolean goes(Row row, BatchComparison.Shared shared) {
    String emptied = request.order().insteadOf();
    return !shared.retold().contains(row)
        && (Objects.requireNonNull(gone).contains(row)
            || (!emptied.isEmpty() && emptied.equals(row.event().details().source())));
  }

  /** A row of the first release leaves a trace, by which a correction under its id is refused. */
  private void supersede(Row row) {
    list(row);
    if (request.isDataSet()) {
      store(SupersededIds.rowForLegacy(row.event().id(), request.name()));
    }
  }

  private void list(Row row) {
    write(removed, Event.retraction(row.event().id(), 1));
  }

  static void write(Spool spool, Event event) {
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
      // Closes both.
    }
  }
}
