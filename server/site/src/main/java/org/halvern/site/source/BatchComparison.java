package org.halvern.site.source;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;
import org.halvern.formats.EventFields;
import org.halvern.formats.source.CorrectedIds;
import org.halvern.formats.source.FormerValue;
import org.halvern.formats.source.Hold;
import org.halvern.formats.source.Original;
import org.halvern.formats.source.SkippedRevisions;
import org.halvern.formats.source.SourceNames;
import org.halvern.formats.source.StoredIds;
import org.halvern.formats.source.SupersededId;
import org.halvern.model.Details;
import org.halvern.model.Event;
import org.halvern.model.Refusal;
import org.halvern.site.state.FileSources;
import org.halvern.site.state.FormerValues;
import org.halvern.site.state.RowFields;
import org.halvern.site.state.UnloadedRows;
import org.halvern.storage.BatchOutcome;
import org.halvern.storage.NewestRows;
import org.halvern.storage.NewestRows.Row;
import org.halvern.storage.PatientTable;
import org.jspecify.annotations.Nullable;

/** Compares some events of a load with the stored rows of the same ids. For one thread. */
final class BatchComparison {
  /**
   * What all of a load's batches share.
   *
   * @param isFresh whether no id need be looked up, since no stored row is the load's to replace.
   *     Adopting the load settles any repeats and conflicts, and far more cheaply
   * @param kept the source's rows that the load has too
   * @param overtaken the source's rows that go unless they are kept, even with no replace
   * @param retold rows that go, whose events the load stores again
   * @param claimed the rows whose ids the load has given to its events, or told of as superseded
   * @param corrected the rows of sources that an event file corrects
   * @param mayHaveGaps whether an unloaded correction may have left a gap in a resource's ids
   * @param legacy null unless the load takes its place
   */
  record Shared(
      LoadRequest request,
      boolean isFresh,
      StoredIds ids,
      NewestRows stored,
      PatientTable patients,
      NewestRows.Marks kept,
      NewestRows.Marks overtaken,
      NewestRows.Marks retold,
      NewestRows.Marks claimed,
      NewestRows.Marks corrected,
      ChangedEvents changed,
      UnloadedRows unloaded,
      StoredCorrections corrections,
      boolean mayHaveGaps,
      CorrectionJudge judge,
      MergedCorrections merged,
      MidnightTwins twins,
      @Nullable LegacyRows legacy) {
    static Shared of(
        LoadRequest request,
        NewestRows stored,
        PatientTable patients,
        MidnightTwins twins,
        @Nullable LegacyRows legacy,
        Newcomers newcomers,
        LongConsumer holds) {
      var ids = new StoredIds(request.name());
      var unloaded = request.unloadedIn(stored);
      var corrections = new StoredCorrections(request, stored, unloaded, holds);
      return new Shared(
          request,
          request.isFreshIn(stored),
          ids,
          stored,
          patients,
          stored.new Marks(),
          stored.new Marks(),
          stored.new Marks(),
          stored.new Marks(),
          stored.new Marks(),
          new ChangedEvents(),
          unloaded,
          corrections,
          request.followsRemoval(),
          new CorrectionJudge(request, stored, corrections, newcomers, holds),
          new MergedCorrections(request, stored, corrections),
          twins,
          legacy);
    }

    long heapBytes() {
      return merged.heapBytes()
          + judge.heapBytes()
          + corrections.heapBytes()
          + changed.heapBytes()
          + twins.heapBytes()
          + Held.inEntries(request.order().successors().size());
    }
  }

  final Differences findings = new Differences();
  final List<Event> newEvents = new ArrayList<>();

  /** As sent, the events of resources that get their ids once all others have theirs. */
  final List<Event> unplaced = new ArrayList<>();

  final NewestRows.Finder finder;
  private final Shared shared;
  private final LoadRequest request;
  private final DataSetEvents dataSet;
  private final boolean mayHaveUnloadedIds;
  private String lastId = "";
  private String lastPatient = "";

  private BatchComparison(Shared shared, NewestRows.Finder finder) {
    this.shared = shared;
    this.request = shared.request;
    this.finder = finder;
    dataSet = new DataSetEvents(shared, this);
    Set<String> unloaded = shared.unloaded.lastUnloads().keySet();
    // Only a data set's ids depend on its source.
    mayHaveUnloadedIds =
        request.isDataSet()
            ? unloaded.contains(request.name())
            : request.replaces() && !unloaded.isEmpty();
  }

  /**
   * @param first the place of the first event in the load
   */
  static BatchComparison of(long first, List<Event> events, Shared shared) {
    try (NewestRows.Finder finder = shared.stored.new Finder()) {
      var batch = new BatchComparison(shared, finder);
      long place = first;
      for (Event event : events) {
        if (shared.request.isDataSet()) {
          batch.dataSet.take(place++, event);
        } else {
          batch.takeOfFile(shared.twins.keptApart(event, finder));
        }
      }
      return batch;
    }
  }

  /** For the events that earlier batches have left {@link #unplaced}. */
  static BatchComparison ofUnplaced(List<Event> events, Shared shared) {
    try (NewestRows.Finder finder = shared.stored.new Finder()) {
      var batch = new BatchComparison(shared, finder);
      events.forEach(batch.dataSet::takeUnplaced);
      return batch;
    }
  }

  /** For the events that earlier batches have put off. */
  static BatchComparison ofPostponed(Differences earlier, Shared shared) {
    try (NewestRows.Finder finder = shared.stored.new Finder()) {
      var batch = new BatchComparison(shared, finder);
      batch.dataSet.takePostponed(earlier);
      return batch;
    }
  }

  private void takeOfFile(Event written) {
    Event sent = request.name().isEmpty() ? written : asStored(written, written.id());
    findings.events++;
    shared.judge.noteInFile(sent.id());
    if (!returnsToItsExtract(sent)
        && !request.files().letsReturn(sent, request.hasOwnIds(), finder)) {
      SupersededId.requireNone(sent, id -> !finder.findWithWaiting(id).isEmpty());
    }
    if (!request.replaces()) {
      shared.unloaded.objectionTo(sent, finder).ifPresent(BatchComparison::refuse);
      shared
          .unloaded
          .objectionIfForgotten(sent, finder, request.hasOwnIds())
          .ifPresent(BatchComparison::refuse);
      findings.correctsUnloaded |=
          shared.unloaded.isCorrectedBy(sent, finder) && finder.find(sent.id()).isEmpty();
    }
    // A file may revise millions of its own rows, and each still tells of its patient and code.
    if (sent.revision() > 1 && (sent.deleted() || CorrectedIds.mayBeOfDataSet(sent.id()))) {
      finder
          .find(sent.id())
          .filter(old -> old.event().revision() < sent.revision())
          .ifPresent(old -> noteCorrected(old, sent));
    }
    compare(sent);
  }

  /** An extract's row is no correction, whatever its revision. */
  private boolean returnsToItsExtract(Event sent) {
    return request.replaces()
        && sent.revision() > 1
        && (StoredIds.isOfFirstRelease(sent.id()) || FileSources.isOfFiles(request.source()))
        && SupersededId.mayNameOne(sent)
        && finder.find(SupersededId.rowIdOf(sent.id())).filter(this::isOwn).isPresent();
  }

  private static void refuse(String reason) {
    throw new Refusal(Refusal.Kind.CONFLICT, reason);
  }

  private void noteCorrected(Row row, Event sent) {
    Event old = row.event();
    boolean isOfSource = Original.isDue(old) || (Original.isOfExtract(old) && !request.replaces());
    FormerValues.objectionTo(sent, old, this::isStored)
        .or(
            () ->
                FormerValues.objectionIfForgotten(sent, old, this::isStored)
                    .filter(_ -> isOfSource))
        .ifPresent(BatchComparison::refuse);
    if (StoredIds.isLegacy(old)) {
      findings.corrected.add(SourceNames.LEGACY);
    } else if (isOfSource) {
      findings.corrected.add(old.details().source());
      if (shared.corrected.add(row)) {
        RowFields.originalOf(old)
            .rowAfter(finder.find(Original.rowIdOf(old.id())).map(Row::event))
            .ifPresent(newEvents::add);
      }
    }
  }

  void compare(Event event) {
    compare(event, /* isOnlyKept= */ false);
  }

  /**
   * @param isOnlyKept whether a delta has its row only from the kept ones
   */
  void compare(Event event, boolean isOnlyKept) {
    Optional<Row> stored = findOwnId(event.id());
    if (stored.isEmpty()) {
      // Most rows are new, and each lambda below would be garbage for each of them.
      addNew(event, isOnlyKept);
      return;
    }
    stored
        .filter(row -> !request.isDataSet() && request.removesRows())
        .filter(row -> event.revision() >= row.event().revision())
        .ifPresent(shared.retold::add);
    Optional<Row> found = stored.filter(row -> !goesWithItsSource(row));
    if (!request.isDataSet() && found.map(row -> request.replaces() && isOwn(row)).orElse(true)) {
      // The higher revision goes, but another holder may take it over, above this one.
      stored
          .map(Row::event)
          .filter(old -> event.revision() < old.revision() && !event.deleted())
          .ifPresent(old -> hold(Hold.of(event), old));
    }
    if (found.isEmpty()) {
      add(request.holdsRows() ? asCorrection(event) : event);
    } else if (!isOwn(found.get())) {
      compareByRevision(event, found.get().event());
    } else if (found.get().event().equals(event) && !found.get().hasTwin()) {
      keep(found.get());
    } else if (request.replaces()) {
      shared.overtaken.add(found.get());
      shared.claimed.add(found.get());
      add(event);
      // Earlier releases read nearly every row otherwise, and their corrections are carried over.
      if (request.followsKeptRowsOf(Differences.tableOf(found.get().event()))) {
        keepFormerValues(List.of(found.get().event()), event);
      }
      if (!found.get().event().code().equals(event.code())) {
        shared.judge.noteNew(event, isOnlyKept);
      }
    } else {
      compareByRevision(event, found.get().event());
    }
  }

  private void keepFormerValues(List<Event> forms, Event now) {
    if (request.isDataSet() && !now.deleted()) {
      forms.stream()
          .filter(Original::isDue)
          .flatMap(old -> FormerValues.rowIdsFor(old, now).stream())
          .distinct()
          .forEach(this::keepFormerValue);
    }
  }

  private void keepFormerValue(String rowId) {
    findings.changesIds = true;
    finder
        .find(rowId)
        .ifPresentOrElse(
            this::keep, () -> newEvents.add(FormerValue.rowFor(rowId, request.name())));
  }

  private boolean isStored(String id) {
    return finder.find(id).isPresent();
  }

  private void addNew(Event event, boolean isOnlyKept) {
    if (request.addsToDataSet()) {
      // The data set's next load would take it for a row that has gone.
      add(besideTheRows(event));
    } else {
      add(request.holdsRows() ? asCorrection(event) : event);
    }
    shared.judge.noteNew(event, isOnlyKept);
    Optional<Row> unloaded =
        mayHaveUnloadedIds ? shared.unloaded.find(finder, event.id()) : Optional.empty();
    if (unloaded.isPresent()) {
      noteReloaded(unloaded.get(), event);
    } else if (hasLeftBefore(event)) {
      noteReturned(event);
    }
  }

  /** Its trace refuses no correction once the id is stored again. */
  private void noteReturned(Event event) {
    List<Event> forms = finder.findFirstRevisions(event.id());
    keepFormerValues(forms, event);
    // A compaction may have dropped the form in which it left.
    if (!event.deleted()
        && forms.stream().allMatch(form -> FormerValues.isFormer(form, this::isStored))) {
      keepFormerValue(FormerValues.rowIdOfAny(event));
    }
  }

  private boolean hasLeftBefore(Event event) {
    return request.isDataSet()
        && !shared.isFresh
        && finder.find(SupersededId.rowIdOf(event.id())).isPresent();
  }

  private void noteReloaded(Row old, Event now) {
    shared.claimed.add(old);
    if (!old.event().equals(now)) {
      keepFormerValues(List.of(old.event()), now);
    }
  }

  private void compareByRevision(Event event, Event stored) {
    if (event.revision() > stored.revision()) {
      add(asCorrection(event));
      if (request.replaces()) {
        Hold.ofRevised(stored, event, request.files()::isOfDataSet)
            .ifPresent(
                hold -> {
                  relyOn(stored);
                  hold(hold, stored);
                });
        endHoldIfRetracted(stored);
      }
      return;
    }
    if (SkippedRevisions.has(event, stored, id -> finder.find(id).map(Row::event))) {
      throw new Refusal(
          Refusal.Kind.CONFLICT,
          new BatchOutcome.Conflict(event.id(), stored.revision()).message());
    } else if (event.revision() < stored.revision()) {
      findings.outranked += event.deleted() && request.isDataSet() ? 0 : 1;
      if (request.replaces() && !request.isDataSet()) {
        new OutrankedRow(request, shared.corrections, event, stored).check(finder);
      }
    } else if (!event.sameContent(stored)) {
      // Found now, the conflict leaves none of the load's patients linked to the site.
      throw new Refusal(
          Refusal.Kind.CONFLICT, new BatchOutcome.Conflict(event.id(), event.revision()).message());
    }
    relyOn(stored);
    Hold.of(
            asCorrection(event),
            stored,
            row -> !request.isDataSet() && request.files().isOfDataSet(row))
        .ifPresent(hold -> hold(hold, stored));
  }

  /** An extract's next revision would give new life to what was written, and retracted, by id. */
  private void endHoldIfRetracted(Event stored) {
    if (stored.deleted() && stored.details().source().isEmpty()) {
      finder
          .find(Hold.of(stored).id())
          .map(Row::event)
          .filter(hold -> hold.revision() < stored.revision())
          .ifPresent(hold -> newEvents.add(Hold.ended(hold, stored)));
    }
  }

  private void hold(Event hold, Event stored) {
    Optional<Row> known =
        finder.find(hold.id()).filter(row -> row.event().revision() >= hold.revision());
    if (known.isPresent()) {
      keep(known.get());
    } else {
      newEvents.add(hold);
      findings.held.add(stored.details().source());
    }
  }

  /** Only an extract's rows are the source's own at any revision. */
  private Event asCorrection(Event event) {
    boolean isCorrection =
        (event.revision() > 1 || event.deleted())
            && !request.name().isEmpty()
            && !request.replaces();
    return isCorrection ? besideTheRows(event) : event;
  }

  private Event besideTheRows(Event event) {
    return event.with(event.details().withSource(SourceNames.correctionsOf(request.name())));
  }

  /** The load leaves an event out because of this row. */
  void relyOn(Event stored) {
    String source = stored.details().source();
    if (!source.isEmpty()) {
      findings.reliedOn.add(source);
    } else if (stored.revision() == 1) {
      findings.reliedOn.add(SourceNames.LEGACY);
    }
  }

  Optional<Row> findOwnId(String id) {
    return shared.isFresh ? Optional.empty() : finder.find(id);
  }

  boolean isOwn(Row row) {
    return request.owns(row.event());
  }

  private boolean goesWithItsSource(Row row) {
    if (shared.legacy != null && StoredIds.isLegacy(row.event())) {
      shared.legacy.claim(row);
      return true;
    }
    String emptied = request.order().insteadOf();
    return !emptied.isEmpty() && emptied.equals(row.event().details().source());
  }

  void keep(Row row) {
    if (shared.kept.add(row) && !row.event().deleted()) {
      findings.keptByTable.addTo(Differences.tableOf(row.event()), 1);
    }
  }

  private void add(Event event) {
    newEvents.add(event);
    if (!event.deleted() && request.removesRows()) {
      findings.newByTable.addTo(Differences.tableOf(event), 1);
    }
    if (!event.deleted() && request.replacesLegacy()) {
      findings.newBySystem.addTo(LegacyEvents.systemOf(event.code()), 1);
    }
  }

  Event asStored(Event sent, String id) {
    Details details = sent.details().withSource(request.name());
    String patient = sent.deleted() ? "" : patientOf(sent.patient());
    return new Event(
        id,
        sent.revision(),
        sent.deleted(),
        patient,
        sent.code(),
        sent.time(),
        sent.value(),
        sent.unit(),
        details);
  }

  /** The stored name of a patient of the load. */
  String patientOf(String id) {
    if (!id.equals(lastId)) {
      lastId = id;
      lastPatient = request.patient(id);
      if (lastPatient.length() > EventFields.MAX_TEXT_CHARS) {
        throw new Refusal(Refusal.Kind.BAD_INPUT, "a patient's id is too long for --ids local");
      }
      // The first release knew no local ids, so its events are filed under the bare one.
      for (int number :
          new int[] {shared.patients.numberOf(id), shared.patients.numberOf(lastPatient)}) {
        if (number != PatientTable.ABSENT) {
          findings.patients.add(number);
        }
      }
    }
    return lastPatient;
  }
}
