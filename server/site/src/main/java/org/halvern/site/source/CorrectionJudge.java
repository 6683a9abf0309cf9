package org.halvern.site.source;

import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.halvern.formats.EventTimes;
import org.halvern.formats.dataset.Codes;
import org.halvern.formats.source.CorrectedIds;
import org.halvern.formats.source.LoadOrder;
import org.halvern.formats.source.Original;
import org.halvern.formats.source.RowIds;
import org.halvern.formats.source.StoredIds;
import org.halvern.formats.source.SupersededId;
import org.halvern.model.Event;
import org.halvern.site.state.LeftRow;
import org.halvern.site.state.RowField;
import org.halvern.site.state.RowFields;
import org.halvern.site.state.Sources;
import org.halvern.site.state.Suspects;
import org.halvern.storage.NewestRows;
import org.halvern.storage.SourceRows;

/**
 * Judges every correction in a load's reach, whatever its format and options. One is <i>carried</i>
 * if the load has left an event out for it, and then it follows what the source has changed.
 * Otherwise its row has <i>left</i>, and the load stops at any new event that may be that row in
 * another form: for a table's row, at any of its patient. Later loads keep watching for one of its
 * date or value.
 */
final class CorrectionJudge {
  /**
   * @param keysOfDate those of the row's keys that are of a code and its date
   */
  private record Corrected(Original original, LeftRow row, List<String> keysOfDate) {}

  private final LoadRequest request;
  private final NewestRows stored;
  private final StoredCorrections corrections;

  /** The corrected rows that the last extract had, or that are watched for, by their ids. */
  private final Map<String, Corrected> corrected = new LinkedHashMap<>();

  /** The events that the load leaves out for live corrections, by the ids of those. */
  private final Map<String, List<Event>> carried = new ConcurrentHashMap<>();

  /** By their ids, the corrected events of resources as the load has them. */
  private final Map<String, Event> seen = new ConcurrentHashMap<>();

  private final LongAdder carriedBytes = new LongAdder();

  /** By the ids or the {@link #endOf ends} that retracted rows may gain, their retractions. */
  private final Map<String, String> retractedBefore = new ConcurrentHashMap<>();

  /** The digests of the patients who have a retracted stay. */
  private final Set<String> withRetractedStay = new HashSet<>();

  /** The new events that may be among those gains. */
  private final Queue<Event> gains = new ConcurrentLinkedQueue<>();

  /** After an unload, the tables that the source now gets for the first time. */
  private final Set<String> newTables;

  /** The ids of those whose source is not known: release 0.2 corrected them, or it has gone. */
  private final Set<String> ofAnySource = new HashSet<>();

  /** The ids of those whose source was unloaded, and has not had them since. */
  private final Set<String> unloaded = new HashSet<>();

  /** Of those, the ids in stays of other sources, which may have been other FHIR servers. */
  private final Set<String> inStaysOfOthers = new HashSet<>();

  /** The rows that earlier releases corrected, of which they kept no {@link Original}. */
  private final List<LeftRow> old = new ArrayList<>();

  /** Of those, the ones that may be any new event, since not even their patient is sure. */
  private final List<LeftRow> unknown = new ArrayList<>();

  private final CorrectionsWithoutRows withoutRows = new CorrectionsWithoutRows();
  private final JoinedStays joinedStays;
  private final CodesAsWritten codesAsWritten = new CodesAsWritten();
  private final OutdatedCodes outdatedCodes;
  private final Suspects ofNewEvents;
  private final Suspects ofNewRows;
  private final Suspects ofDelta;

  /** The places in the load of the events that the site has under no id. */
  private final BitSet newRows = new BitSet();

  /** The ids of the corrected rows that a delta has only from the kept ones. */
  private final Set<String> onlyKept = ConcurrentHashMap.newKeySet();

  /** The load's FHIR resources that may have corrections. */
  private final Set<String> resources = ConcurrentHashMap.newKeySet();

  private boolean suspectsNewRows;

  CorrectionJudge(LoadRequest request, NewestRows stored, StoredCorrections corrections) {
    this.request = request;
    this.stored = stored;
    this.corrections = corrections;
    joinedStays = new JoinedStays(request);
    outdatedCodes = new OutdatedCodes(request);
    newTables = findNewTables();
    try (NewestRows.Finder finder = stored.new Finder()) {
      if (request.isDataSet() && request.replacesLegacy()) {
        stored.scanCorrections(
            id -> id.length() > RowIds.CONTENT_CHARS && !RowIds.ofFirstRelease(id).isEmpty(),
            row -> traceFirstRelease(row.event(), finder),
            _ -> {});
      }
      if (!corrections.isEmpty()
          && (request.holdsRows() || request.removesRows() || request.followsRemoval())) {
        stored.scanCorrections(
            CorrectedIds::mayBeOfDataSet, row -> consider(row.event(), finder), _ -> {});
      }
      if (mayFollowEventFiles()) {
        stored.scanCorrections(
            id -> !CorrectedIds.mayBeOfDataSet(id),
            row -> considerOwnId(row.event(), finder),
            _ -> {});
      }
    }
    List<LeftRow> known =
        corrected.values().stream().flatMap(one -> Stream.of(one.row, asKept(one))).toList();
    ofNewEvents =
        suspectsOf(Stream.concat(known.stream(), withoutRows.leftEarlier().stream()).toList());
    ofDelta = suspectsOf(known);
    ofNewRows = suspectsOf(old);
  }

  private Suspects suspectsOf(List<LeftRow> rows) {
    return new Suspects(request.site(), request.withdrawals(), rows);
  }

  private boolean isOfResources() {
    return request.order().kind() == LoadOrder.Kind.RESOURCES;
  }

  private void traceFirstRelease(Event correction, NewestRows.Finder finder) {
    List<String> keys =
        Stream.concat(finder.findFirstRevision(correction.id()).stream(), Stream.of(correction))
            .filter(form -> !form.deleted())
            .flatMap(form -> LeftRow.keysOf(form).stream())
            .toList();
    if (!keys.isEmpty()) {
      old.add(new LeftRow(correction.id(), keys));
    }
  }

  /** A site's share of a small table may be empty by chance. */
  private Set<String> findNewTables() {
    boolean mayContinueReload =
        !corrections.isEmpty()
            && request.holdsRows()
            && !request.isDealt()
            && !request.mayRefreshOlderRelease()
            && !request.replacesLegacy()
            && (request.source().getEmptiedAt() > 0 || request.lineage().hasAbandoned());
    SourceRows own = SourceRows.named(request.name());
    return request.order().tables().stream()
        .filter(
            table ->
                mayContinueReload
                    && !stored.mayHave(own.where(row -> Differences.tableOf(row).equals(table))))
        .collect(Collectors.toSet());
  }

  private boolean mayFollowEventFiles() {
    return ((request.holdsRows() || request.mayReloadUnloaded()) && !request.isDataSet())
        || !request.order().insteadOf().isEmpty();
  }

  private void considerOwnId(Event revised, NewestRows.Finder finder) {
    if (OutrankedRow.isCorrection(revised)) {
      consider(revised, finder);
    }
  }

  private void consider(Event correction, NewestRows.Finder finder) {
    String id = correction.id();
    Original original =
        StoredCorrections.storedOriginal(finder, id)
            .or(() -> recall(correction, finder))
            .filter(request::isOwn)
            .orElse(null);
    if (original != null && isOfResources()) {
      codesAsWritten.watch(original, correction);
      outdatedCodes.note(correction);
    }
    if (original != null && original.hasLeft()) {
      withoutRows.noteLeftEarlier(
          Suspects.leftRow(original, correction, isOfResources()), correction);
    }
    if (original == null || !isInReach(original)) {
      return;
    }
    List<String> keysOfDate = Suspects.keysOfDate(original, correction);
    LeftRow row =
        mayHaveLeftBefore(original) || inStaysOfOthers.contains(id)
            ? new LeftRow(id, keysWatched(original, keysOfDate))
            : asLeaving(original, correction);
    corrected.put(id, new Corrected(original, row, keysOfDate));
    if (isOfResources() && !original.hasLeft()) {
      joinedStays.watch(correction);
    }
    if (correction.deleted() && original.code().equals(Original.digestOf(Codes.STAY))) {
      withRetractedStay.add(original.patient());
    }
  }

  /** A table's row has no lasting identity, so all of it but its patient may change at once. */
  private LeftRow asLeaving(Original row, Event correction) {
    LeftRow left = Suspects.leftRow(row, correction, isOfResources());
    boolean isOfItsTables =
        !ofAnySource.contains(row.id())
            || (unloaded.contains(row.id()) && request.replaces(row.table()));
    return !isOfResources() && isOfItsTables ? left.underAnyCode() : left;
  }

  private List<String> keysWatched(Original row, List<String> keysOfDate) {
    return Streams.concat(
            keysOfDate.stream(),
            row.forms().map(Suspects::keyOfValue),
            row.forms().filter(_ -> !isOfResources()).map(Suspects::keyInTable))
        .toList();
  }

  private boolean isInReach(Original row) {
    if (row.hasLeft()) {
      return row.isWatched();
    } else if (!request.isDataSet()) {
      return request.removesRows() || (!request.holdsRows() && request.source().getEmptiedAt() > 0);
    }
    return row.table().isEmpty()
        || request.order().tables().contains(row.table())
        || !request.holdsRows()
        || (request.removesRows()
            && !request.isOfSomePatients()
            && !Sources.hasUnkeptRows(request.source()));
  }

  /**
   * Before release 0.5, only the leaving of a table's row or of a part of a stay was noted. Nor is
   * that of a row which may have been another source's until an unload.
   */
  private boolean mayHaveLeftBefore(Original row) {
    return row.hasLeft()
        || (unloaded.contains(row.id()) && request.holdsRows() && !newTables.contains(row.table()))
        || (row.fields().isEmpty()
            && request.holdsRows()
            && (!request.isDataSet() || (isOfResources() && !Suspects.isCodeOfStay(row.code()))));
  }

  /** For a correction with no stored {@link Original}: an earlier release's, or an unloaded one. */
  private Optional<Original> recall(Event correction, NewestRows.Finder finder) {
    String id = correction.id();
    boolean isOwnId = !CorrectedIds.mayBeOfDataSet(id);
    if (isOwnId || StoredIds.isOfFirstRelease(id)) {
      return corrections
          .unloadedOriginal(finder, id)
          .filter(row -> request.isOwn(row) || request.mayReloadUnloaded())
          .map(this::asReloaded)
          .or(
              () ->
                  finder
                      .findFirstRevision(id)
                      .filter(Original::isOfExtract)
                      .or(
                          () ->
                              Optional.of(correction).filter(_ -> isOwnId && !correction.deleted()))
                      .map(row -> Original.of(id, row)));
    } else if (!request.isDataSet()) {
      return Optional.empty();
    }
    Optional<Original> known = beforeUnload(id, finder);
    if (known.isPresent() || !(isOfResources() || id.length() == RowIds.CONTENT_CHARS)) {
      return known;
    }
    // Not only a retraction hides its row: a correction may change the patient and the code.
    if (request.mayReloadUnloaded()
        || !newTables.isEmpty()
        || (correction.deleted() && !isOfResources() && request.mayRefreshOlderRelease())) {
      considerUnknown(id, finder);
    }
    if (isOfResources() || correction.deleted()) {
      return Optional.empty();
    }
    ofAnySource.add(id);
    return Optional.of(Original.of(id, request.asOwn(correction)));
  }

  /** An unload erases the {@link Original}, and the same rows may come again under any name. */
  private Optional<Original> beforeUnload(String id, NewestRows.Finder finder) {
    if (request.mayRefreshOlderRelease()) {
      return Optional.empty(); // Its rows may be spelled otherwise now.
    }
    return corrections
        .unloadedOriginal(finder, id)
        .or(
            () ->
                finder
                    .findFirstRevision(id)
                    .filter(Original::isDue)
                    .filter(request::isOfEmptiedSource)
                    .map(first -> Original.of(id, first)))
        .map(this::asReloaded);
  }

  /** Only a load of its own source and table shows for sure that an unloaded row has left. */
  private Original asReloaded(Original row) {
    unloaded.add(row.id());
    if (!request.isOwn(row) || (request.isDataSet() && !request.replaces(row.table()))) {
      ofAnySource.add(row.id());
    }
    // Another FHIR server may have the same patient's stays, so only one of its date is suspect.
    if (isOfResources() && Suspects.isCodeOfStay(row.code()) && !request.isOwn(row)) {
      inStaysOfOthers.add(row.id());
    }
    return row.ofSource(request.name());
  }

  /** The row that was retracted stays on disk until a compaction after its last snapshot. */
  private void considerUnknown(String id, NewestRows.Finder finder) {
    if (finder.find(SupersededId.rowIdOf(id)).isPresent()) {
      return; // A load has had its row, which no longer gives that event.
    }
    Optional<Event> row = finder.findFirstRevision(id);
    if (row.isEmpty() || (Original.isDue(row.get()) && request.isOwn(Original.of(id, row.get())))) {
      // Its code or pseudonym may be spelled otherwise now, so any new row still stops the load.
      var left = new LeftRow(id, row.map(LeftRow::keysOf).orElse(List.of()));
      old.add(left);
      unknown.add(left);
    }
  }

  JoinedStays joinedStays() {
    return joinedStays;
  }

  /** Whether it wants to hear of each {@link #noteNewRow new row}. */
  boolean hasUnknown() {
    return !old.isEmpty();
  }

  /** The site has the event at this place of the load under no id. Any thread may call it. */
  void noteNewRow(long place, Event event) {
    if (request.withdrawals().erases(event.patient())
        || !(newTables.isEmpty() || newTables.contains(Differences.tableOf(event)))) {
      return;
    }
    ofNewRows.noteNew(event);
    synchronized (newRows) {
      newRows.set(Math.toIntExact(place));
    }
  }

  /** Any thread may call it. */
  void noteNew(Event event, boolean isOnlyKept) {
    if (!event.deleted()) {
      if (retractedBefore.containsKey(event.id())
          || (event.code().equals(Codes.DISCHARGE)
              && withRetractedStay.contains(Original.patientOf(event)))) {
        gains.add(event);
      }
      ofNewEvents.noteNew(event, codesAsWritten.formerKeysOf(event));
      if (!isOnlyKept) {
        ofDelta.noteNew(event);
      }
    }
  }

  /** Any thread may call it. */
  void noteOnlyKept(String correctedId) {
    onlyKept.add(correctedId);
  }

  /** An event file has this id. Any thread may call it. */
  void noteInFile(String id) {
    if (corrected.containsKey(id)) {
      corrections.noteMet(id);
    }
  }

  /** The load leaves the event out for the correction. Any thread may call it. */
  void noteLeftOut(Event correction, Event event) {
    Corrected known = corrected.get(correction.id());
    if (known != null
        && isOfResources()
        && CodesAsWritten.isSameCode(known.original, event)
        && seen.putIfAbsent(correction.id(), event) == null) {
      carriedBytes.add(Held.inEvent(event) + Held.inEntries(1));
    }
    if (!correction.deleted()) {
      carried.computeIfAbsent(correction.id(), _ -> new CopyOnWriteArrayList<>()).add(event);
      carriedBytes.add(Held.inEvent(event) + Held.inEntries(1));
    } else if (known != null
        && event.code().equals(Codes.STAY)
        && request.followsKeptRowsOf(Differences.tableOf(event))
        && !new RowFields(known.original.fields())
            .get(RowField.END)
            .equals(RowField.END.digestOf(event))) {
      event.atEnd().ifPresent(end -> retractedBefore.put(endOf(end), correction.id()));
    }
  }

  /** The event with this id comes from a resource of which all others left its patient. */
  void noteGained(String id, Event retraction) {
    retractedBefore.put(id, retraction.id());
  }

  /**
   * After an unload, or under another name, it may be another server's, so the patient must match
   * too.
   */
  void noteResource(String resource, Event first, boolean isUnderOwnName) {
    resources.add(resource + " " + Original.patientOf(first));
    if (isUnderOwnName && request.holdsRows()) {
      resources.add(resource);
    }
  }

  private boolean hasResourceOf(Original row) {
    String resource = StoredIds.resourceOf(row.id());
    return resources.contains(resource) || resources.contains(resource + " " + row.patient());
  }

  long heapBytes() {
    return carriedBytes.sum() + Held.inEntries(resources.size()) + withoutRows.heapBytes();
  }

  private static String endOf(Event last) {
    return last.localDate() + " " + last.patient();
  }

  /** A delta may have a kept row under another key. A result of another date is just a new one. */
  private LeftRow asKept(Corrected one) {
    return new LeftRow(one.row.id(), one.keysOfDate);
  }

  /**
   * Notes the stops, once the whole load is compared.
   *
   * @param isRenumbered whether the load gives all of a table's rows new ids
   * @param add is given the corrections that the load makes for further codes of corrected rows
   */
  void judge(ReplacedPatients replaced, Predicate<String> isRenumbered, Consumer<Event> add) {
    List<LeftRow> doubted = new ArrayList<>();
    List<LeftRow> kept = new ArrayList<>();
    Set<String> lacking = new HashSet<>();
    try (NewestRows.Finder finder = stored.new Finder()) {
      carried.forEach((id, leftOut) -> follow(id, leftOut, finder, add));
      seen.forEach(
          (id, event) ->
              corrections
                  .originalOf(finder, id)
                  .map(row -> row.seenAs(event))
                  .ifPresent(corrections::note));
      for (Corrected one : corrected.values()) {
        String id = one.row.id();
        if (onlyKept.contains(id)
            && request.order().mode() == LoadOrder.Mode.ADD
            && !isOfResources()) {
          kept.add(asKept(one));
        } else if (!corrections.wasMet(id)
            && (!request.isOfSomePatients() || replaced.hasPatientOf(one.original.lastForm()))) {
          doubted.add(one.row);
          lacking.add(id);
          noteLeft(one, finder);
          if (isRenumbered.test(one.original.table())
              && corrections.find(finder, id).filter(Event::isErased).isEmpty()) {
            stopIfInAnotherPart(one);
          }
        } else if (mayBeCopied(one.original)) {
          doubted.add(new LeftRow(id, one.original.forms().map(Suspects::keyOfCopy).toList()));
        }
      }
    }
    new DealtCorrections(request, corrections, lacking, seen).stopIfAny(stored);
    outdatedCodes.stopIfAny(corrections, carried);
    gains.forEach(this::stopIfOfRetractedRow);
    ofNewEvents.stopsFor(doubted).forEach(request::stop);
    ofDelta.stopsFor(kept).forEach(request::stop);
    stopForOldRows();
  }

  private void stopForOldRows() {
    Predicate<LeftRow> hasLeft = row -> !corrections.wasMet(row.id());
    ofNewRows.stopsFor(old.stream().filter(hasLeft).toList()).forEach(request::stop);
    List<LeftRow> unlike =
        unknown.stream().filter(hasLeft).filter(row -> !ofNewRows.hasAnyFor(row)).toList();
    suspectsNewRows = !unlike.isEmpty() && !newRows.isEmpty();
    if (suspectsNewRows) {
      request.stop(ofNewRows.stopForUnknown(unlike));
    }
  }

  /** Lists the corrections whose rows have left, once the load is judged. */
  List<String> remarks() {
    return withoutRows.remark(ofNewEvents, corrections::wasMet).stream().toList();
  }

  /** A server may give a resource again under a new id, and keep the old one. */
  private boolean mayBeCopied(Original row) {
    return isOfResources()
        && corrections.wasMet(row.id())
        && request.holdsRows()
        && !request.replacesLegacy()
        && !request.replacesEarlierRelease()
        && !row.table().equals("Patient")
        && !Suspects.isCodeOfStay(row.code());
  }

  private void follow(
      String id, List<Event> leftOut, NewestRows.Finder finder, Consumer<Event> add) {
    Event correction = corrections.find(finder, id).orElseThrow();
    corrections
        .originalOf(finder, id)
        .filter(request::isOwn)
        .map(row -> new CarriedCorrection(request, corrections, correction, row, leftOut))
        .ifPresent(one -> one.follow(finder, add));
  }

  /** Remembers it, so that only an event of its date or value stops a later load, and only once. */
  private void noteLeft(Corrected one, NewestRows.Finder finder) {
    if (ofNewEvents.hasAnyFor(one.row) || !ofAnySource.contains(one.row.id())) {
      corrections.noteLeft(
          one.original, !ofNewEvents.hasAnyOf(keysWatched(one.original, one.keysOfDate)));
    }
    boolean isReloaded = unloaded.contains(one.row.id()) && !request.holdsRows();
    if (!one.original.hasLeft() && (isReloaded || !ofAnySource.contains(one.row.id()))) {
      Optional<Event> correction = corrections.find(finder, one.row.id());
      correction.ifPresent(withoutRows::noteLeaving);
      correction.ifPresent(this::stopIfLeftByMerge);
      correction.ifPresent(joinedStays::stopIfInside);
      correction.ifPresent(event -> stopIfLeftByItsResource(event, one.original));
    }
  }

  /** A person's birth, sex and death hold whether or not their Patient still tells of them. */
  private void stopIfLeftByItsResource(Event correction, Original row) {
    if (!correction.deleted()
        && !row.fields().isEmpty()
        && !row.table().equals("Patient")
        && hasResourceOf(row)) {
      request.stop(
          ("at site %s, the event %s (%s) was corrected by id, and its %s no longer gives that"
                  + " code. Retract it, load again, and correct the new events if need be; or give"
                  + " --yes to keep it beside them")
              .formatted(request.site(), row.id(), correction.code(), row.table()));
    }
  }

  /** A later part would be searched only for the row's date. A share may lack any patient. */
  private void stopIfInAnotherPart(Corrected one) {
    if (request.isDataSet()
        && !isOfResources()
        && !request.isOfSomePatients()
        && !request.isDealt()
        && request.followsKeptRowsOf(one.original.table())
        && !one.original.hasLeft()
        && !ofAnySource.contains(one.row.id())
        && !ofNewEvents.hasAnyFor(one.row)
        && !ofNewEvents.hasAnyOfItsPatient(one.original)) {
      request.stop(
          ("at site %s, the event %s was corrected or retracted by id. This extract renumbers %s,"
                  + " and has no row of that patient in it. If it is only a part, load all parts"
                  + " together; if it is whole, give --yes")
              .formatted(request.site(), one.row.id(), one.original.table()));
    }
  }

  private void stopIfLeftByMerge(Event correction) {
    if (MergedCorrections.staysWithItsRecord(correction)
        && request.successorOf(correction.patient()) != null) {
      request.stop(
          ("at site %s, the corrected event %s (%s) is of a record that is merged into another, so"
                  + " that person would count twice. Retract it, correct the other record's if need"
                  + " be, and load again; or give --yes to leave it")
              .formatted(request.site(), correction.id(), correction.code()));
    }
  }

  private void stopIfOfRetractedRow(Event event) {
    String retraction = retractedBefore.getOrDefault(event.id(), retractedBefore.get(endOf(event)));
    if (retraction != null) {
      request.stop(
          ("at site %s, the event %s was retracted by id or corrected to another patient, and its row"
                  + " now also gives the event %s, %s on %s. Give --yes to save that, and do the"
                  + " same to it if it is as wrong")
              .formatted(
                  request.site(),
                  retraction,
                  event.id(),
                  event.code(),
                  EventTimes.formatDate(event.localDate())));
    }
  }

  /**
   * The places in the load of the events that may be any row which release 0.2 retracted. After an
   * unload that would be all, so none is listed.
   */
  BitSet candidates() {
    return suspectsNewRows && !request.mayReloadUnloaded() ? newRows : new BitSet();
  }
}
