package org.halvern.site.source;

import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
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
import java.util.function.LongConsumer;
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
import org.halvern.storage.NewestRows.Row;
import org.halvern.storage.SourceRows;

/**
 * Judges every correction in a load's reach, whatever its format and options. One is <i>carried</i>
 * if the load has left an event out for it, and then it follows what the source has changed.
 * Otherwise its row has <i>left</i>, and the load stops at any new event that may be that row in
 * another form: for a table's row, at any of its patient. Later loads keep watching for one of its
 * date or value.
 */
final class CorrectionJudge {
  /** In an index whose tables are being doubled. */
  private static final int BYTES_IN_REACH = 56;

  /** A corrected row's digests and keys, with the lines that name it. */
  private static final int ENTRIES_PER_ROW = 12;

  /**
   * @param keysOfDate those of the row's keys that are of a code and its date
   */
  private record Corrected(Original original, LeftRow row, List<String> keysOfDate) {}

  /**
   * The corrected rows that a new event may be.
   *
   * @param lacking those that the load should have had, and has not
   * @param kept those that a delta has only from the kept rows
   * @param copied those of resources that it has, and may have again under another id
   */
  private record Doubts(List<Corrected> lacking, List<Corrected> kept, List<Corrected> copied) {}

  private final LoadRequest request;
  private final NewestRows stored;
  private final StoredCorrections corrections;

  /**
   * By the {@link Held#keyOf keys} of their ids, the corrections whose rows the last extract had,
   * or are watched for. They add up for the life of a source, so no more is held of those that the
   * load merely meets.
   */
  private final NewestRows.Index inReach;

  /** For those of them that have no stored one. */
  private final Map<String, Original> recalled = new HashMap<>();

  /** The events that the load leaves out for live corrections, by the ids of those. */
  private final Map<String, List<Event>> carried = new ConcurrentHashMap<>();

  /** By their ids, the corrected events of resources as the load has them. */
  private final Map<String, Event> seen = new ConcurrentHashMap<>();

  /** The live corrections whose rows the load has as they were, so that nothing follows. */
  private final IdSet unchanged = new IdSet();

  private final LongAdder heldBytes = new LongAdder();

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
  private final Newcomers newcomers;
  private final Suspects ofNewRows;

  /** It knows of the new events only once the load is compared. */
  private Suspects ofNewEvents;

  /** How many rows that has been asked about. */
  private int inDoubt;

  /** The places in the load of the events that the site has under no id. */
  private final BitSet newRows = new BitSet();

  /** The ids of the corrected rows that a delta has only from the kept ones. */
  private final Set<String> onlyKept = ConcurrentHashMap.newKeySet();

  /** The load's FHIR resources that may have corrections. */
  private final Set<String> resources = ConcurrentHashMap.newKeySet();

  private boolean suspectsNewRows;

  /**
   * @param holds is told the heap that it takes, as that grows
   */
  CorrectionJudge(
      LoadRequest request,
      NewestRows stored,
      StoredCorrections corrections,
      Newcomers newcomers,
      LongConsumer holds) {
    this.newcomers = newcomers;
    inReach = stored.new Index();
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
      Consumer<Row> considerAndCharge =
          row -> {
            consider(row, finder);
            holds.accept(corrections.heapBytes() + heapBytes());
          };
      if (!corrections.isEmpty()
          && (request.holdsRows() || request.removesRows() || request.followsRemoval())) {
        IdSet ofOthers = corrections.scan().ofOtherSources();
        corrections
            .scan()
            .forEach(
                StoredCorrections.OF_DATA_SETS,
                row -> {
                  if (!ofOthers.contains(row.event().id())) {
                    considerAndCharge.accept(row);
                  }
                });
      }
      if (mayFollowEventFiles()) {
        corrections
            .scan()
            .forEach(
                id -> !CorrectedIds.mayBeOfDataSet(id),
                row -> {
                  if (OutrankedRow.isCorrection(row.event())) {
                    considerAndCharge.accept(row);
                  }
                });
      }
    }
    ofNewEvents = suspectsOf(List.of());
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

  private void consider(Row found, NewestRows.Finder finder) {
    Event correction = found.event();
    String id = correction.id();
    Optional<Original> kept = StoredCorrections.storedOriginal(finder, id);
    Original original =
        kept.or(() -> recall(correction, finder)).filter(request::isOwn).orElse(null);
    if (original != null && isOfResources()) {
      codesAsWritten.watch(original, correction);
      outdatedCodes.note(correction);
      heldBytes.add(Held.inEntries(ENTRIES_PER_ROW / 2));
    }
    if (original != null && original.hasLeft()) {
      withoutRows.noteLeftEarlier(
          Suspects.leftRow(original, correction, isOfResources()), correction);
      patientsOf(original, correction).forEach(newcomers::watch);
    }
    if (original == null || !isInReach(original)) {
      return;
    }
    inReach.put(Held.keyOf(id), found);
    if (kept.isEmpty()) {
      recalled.put(id, original);
    }
    patientsOf(original, correction).forEach(newcomers::watch);
    if (isOfResources() && !original.hasLeft()) {
      joinedStays.watch(correction);
    }
    if (correction.deleted() && original.code().equals(Original.digestOf(Codes.STAY))) {
      withRetractedStay.add(original.patient());
    }
  }

  /** The digests of those whose new events may be the row in another form. */
  private static Stream<String> patientsOf(Original row, Event correction) {
    return Stream.concat(
        row.forms().map(Original::patient),
        Stream.of(correction).filter(live -> !live.deleted()).map(Original::patientOf));
  }

  private boolean hasInReach(String id) {
    return inReach.get(Held.keyOf(id)).stream().anyMatch(row -> row.event().id().equals(id));
  }

  /** For a correction in reach, as it was before the load. */
  private Original originalOf(String id, NewestRows.Finder finder) {
    Original known = recalled.get(id);
    return known != null ? known : StoredCorrections.storedOriginal(finder, id).orElseThrow();
  }

  private Corrected corrected(Original original, Event correction) {
    String id = correction.id();
    List<String> keysOfDate = Suspects.keysOfDate(original, correction);
    LeftRow row =
        mayHaveLeftBefore(original) || inStaysOfOthers.contains(id)
            ? new LeftRow(id, keysWatched(original, keysOfDate))
            : asLeaving(original, correction);
    return new Corrected(original, row, keysOfDate);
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
      newcomers.note(event, isOnlyKept);
    }
  }

  /** Any thread may call it. */
  void noteOnlyKept(String correctedId) {
    onlyKept.add(correctedId);
  }

  /** An event file has this id. Any thread may call it. */
  void noteInFile(String id) {
    if (hasInReach(id)) {
      corrections.noteMet(id);
    }
  }

  /** The load leaves the event out for the correction. Any thread may call it. */
  void noteLeftOut(Event correction, Event event, NewestRows.Finder finder) {
    boolean matters = isOfResources() || !correction.deleted() || event.code().equals(Codes.STAY);
    Original known =
        matters && hasInReach(correction.id()) ? originalOf(correction.id(), finder) : null;
    if (known != null
        && isOfResources()
        && CodesAsWritten.isSameCode(known, event)
        && seen.putIfAbsent(correction.id(), event) == null) {
      heldBytes.add(Held.inEvent(event) + Held.inEntries(1));
    }
    if (known != null && !correction.deleted() && isAsItWas(correction, known, event)) {
      unchanged.add(correction.id());
    } else if (!correction.deleted()) {
      carried.computeIfAbsent(correction.id(), _ -> new CopyOnWriteArrayList<>()).add(event);
      heldBytes.add(Held.inEvent(event) + Held.inEntries(1));
    } else if (known != null
        && event.code().equals(Codes.STAY)
        && request.followsKeptRowsOf(Differences.tableOf(event))
        && !new RowFields(known.fields()).get(RowField.END).equals(RowField.END.digestOf(event))) {
      event.atEnd().ifPresent(end -> retractedBefore.put(endOf(end), correction.id()));
    }
  }

  private boolean isAsItWas(Event correction, Original original, Event event) {
    return !isOfResources()
        && !recalled.containsKey(correction.id())
        && request.followsKeptRowsOf(Differences.tableOf(event))
        && CarriedCorrection.isAsItWas(correction, original, event);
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
    return heldBytes.sum()
        + (long) BYTES_IN_REACH * inReach.size()
        + Held.inEntries(resources.size(), withRetractedStay.size(), onlyKept.size())
        + Held.inEntries(ofAnySource.size(), unloaded.size(), inStaysOfOthers.size())
        + ENTRIES_PER_ROW * Held.inEntries(recalled.size(), old.size(), inDoubt)
        + unchanged.heapBytes()
        + newcomers.heapBytes()
        + withoutRows.heapBytes();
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
   * @param charge is run as its heap grows
   * @return the list of the corrections whose rows have left
   */
  List<String> judge(
      ReplacedPatients replaced,
      Predicate<String> isRenumbered,
      Consumer<Event> add,
      Runnable charge) {
    var doubts = new Doubts(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    List<LeftRow> doubted = new ArrayList<>();
    List<LeftRow> kept = new ArrayList<>();
    Set<String> lacking = new HashSet<>();
    Suspects ofDelta;
    try (NewestRows.Finder finder = stored.new Finder()) {
      carried.forEach(
          (id, leftOut) -> {
            if (!unchanged.contains(id)) {
              follow(id, leftOut, finder, add);
              charge.run();
            }
          });
      seen.forEach(
          (id, event) ->
              corrections
                  .originalOf(finder, id)
                  .map(row -> row.seenAs(event))
                  .ifPresent(corrections::note));
      inReach.forEach(
          row -> {
            sortOut(row.event(), replaced, finder, doubts);
            inDoubt = doubts.kept.size() + doubts.lacking.size() + doubts.copied.size();
            charge.run();
          });
      doubts.kept.forEach(one -> kept.add(asKept(one)));
      ofDelta = suspectsOf(kept);
      findSuspects(doubts, ofDelta);
      for (Corrected one : doubts.lacking) {
        String id = one.row.id();
        doubted.add(one.row);
        lacking.add(id);
        noteLeft(one, finder);
        if (isRenumbered.test(one.original.table())
            && corrections.find(finder, id).filter(Event::isErased).isEmpty()) {
          stopIfInAnotherPart(one);
        }
        charge.run();
      }
    }
    for (Corrected one : doubts.copied) {
      doubted.add(
          new LeftRow(one.row.id(), one.original.forms().map(Suspects::keyOfCopy).toList()));
    }
    new DealtCorrections(request, corrections, lacking, seen).stopIfAny(stored);
    outdatedCodes.stopIfAny(corrections, carried);
    gains.forEach(this::stopIfOfRetractedRow);
    ofNewEvents.stopsFor(doubted).forEach(request::stop);
    ofDelta.stopsFor(kept).forEach(request::stop);
    stopForOldRows();
    return withoutRows.remark(ofNewEvents, corrections::wasMet).stream().toList();
  }

  private void sortOut(
      Event correction, ReplacedPatients replaced, NewestRows.Finder finder, Doubts doubts) {
    String id = correction.id();
    boolean isKept =
        onlyKept.contains(id) && request.order().mode() == LoadOrder.Mode.ADD && !isOfResources();
    if (!isKept && !isOfResources() && corrections.wasMet(id)) {
      return;
    }
    Original original = originalOf(id, finder);
    if (isKept) {
      doubts.kept.add(corrected(original, correction));
    } else if (!corrections.wasMet(id)
        && (!request.isOfSomePatients() || replaced.hasPatientOf(original.lastForm()))) {
      doubts.lacking.add(corrected(original, correction));
    } else if (mayBeCopied(original)
        && patientsOf(original, correction).anyMatch(newcomers::hasAnyOf)) {
      doubts.copied.add(corrected(original, correction));
    }
  }

  private void findSuspects(Doubts doubts, Suspects ofDelta) {
    Stream<LeftRow> known =
        Stream.concat(doubts.lacking.stream(), doubts.copied.stream())
            .flatMap(one -> Stream.of(one.row, asKept(one)));
    ofNewEvents = suspectsOf(Stream.concat(known, withoutRows.leftEarlier().stream()).toList());
    newcomers.drain(
        (event, isOnlyKept) -> {
          ofNewEvents.noteNew(event, codesAsWritten.formerKeysOf(event));
          if (!isOnlyKept) {
            ofDelta.noteNew(event);
          }
        });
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
