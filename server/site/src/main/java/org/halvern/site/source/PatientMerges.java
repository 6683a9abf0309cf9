package org.halvern.site.source;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.halvern.formats.dataset.Codes;
import org.halvern.formats.dataset.Tags;
import org.halvern.formats.source.CorrectedIds;
import org.halvern.formats.source.Memos;
import org.halvern.formats.source.Original;
import org.halvern.formats.source.Records;
import org.halvern.formats.source.ResourceVersion;
import org.halvern.formats.source.RowIds;
import org.halvern.formats.source.StoredIds;
import org.halvern.model.Event;
import org.halvern.model.Refusal;
import org.halvern.storage.NewestRows;
import org.halvern.storage.NewestRows.Row;
import org.halvern.storage.PatientTable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Brings stored events into line with a FHIR export's merges of patients. The command files events
 * by the export's links alone, so a load is refused if those are outdated, or undo a merge that the
 * stored events cannot be parted from. For one thread at a time.
 */
final class PatientMerges {
  private static final String OF_THE_PERSON = "PERSON:";
  private static final String LACKS_MOVED =
      "undoes a merge of two patients, and lacks events that it may have moved";

  /** Stored names of the Patient resources that the site has in a later version. */
  private final Set<String> outdated = new HashSet<>();

  /** Patients whom an earlier load merged, and whose present version in this one has no link. */
  private final Set<String> unmerged = new HashSet<>();

  /** Patients whom an earlier load merged, and under whom this one files new events. */
  private final Set<String> named = new HashSet<>();

  /** Patients whom an earlier load merged, and whom this one names without their resource. */
  private final Set<String> lacking = new HashSet<>();

  private boolean lacksRecord;

  void noteLacking(String patient) {
    lacking.add(patient);
  }

  void noteOutdated(String resource) {
    outdated.add(resource);
  }

  void noteUnmerged(String patient) {
    unmerged.add(patient);
  }

  void noteNamed(String patient) {
    named.add(patient);
  }

  void add(PatientMerges more) {
    outdated.addAll(more.outdated);
    unmerged.addAll(more.unmerged);
    named.addAll(more.named);
    lacking.addAll(more.lacking);
  }

  /** Undoes the merges whose last link goes. Only once all batches are added. */
  void dropLinks(BatchComparison.Shared shared, Differences findings) {
    try (NewestRows.Finder finder = shared.stored().new Finder()) {
      var links = new StoredLinks(shared, findings, finder);
      lacksRecord = links.joinsOneOfTwo() || unmerged.stream().anyMatch(links::isStillLinked);
      for (String id : links.unlinked()) {
        Optional<Row> memo = finder.find(shared.ids().of(Memos.idOfMerge(id)).stored());
        if (memo.isPresent() && unmerged.add(shared.request().patient(id))) {
          shared.overtaken().add(memo.get());
          // Its birth and sex count again.
          lacksRecord |= links.lacksResourceOf(id);
        }
      }
    }
  }

  long heapBytes() {
    return Held.inEntries(outdated.size(), unmerged.size(), named.size(), lacking.size());
  }

  void check(BatchComparison.Shared shared, Omissions.Rest rest) {
    LoadRequest request = shared.request();
    if (!unmerged.containsAll(lacking)) {
      throw Omissions.refusal(
          request, "names a patient whom an earlier load merged into another", "Patient");
    } else if (lacksRecord) {
      throw lacking(request, "has only one of two Patients that are merged");
    } else if (!unmerged.containsAll(named)) {
      throw refusal(
          request,
          "lacks a Patient whom an earlier load merged into another, or has an outdated Patient");
    }
    List<Event> undone = new ArrayList<>();
    Map<String, String> successors = request.order().successors();
    try (NewestRows.Finder finder = shared.stored().new Finder()) {
      unmerged.forEach(
          patient -> memoOf(request.idOf(patient), shared, finder).ifPresent(undone::add));
      for (var merge : successors.entrySet()) {
        if (!unmerged.contains(request.patient(merge.getValue()))
            && memoOf(merge.getValue(), shared, finder).isPresent()
            && !request.replaces("Patient")) {
          throw lacking(request, "merges a patient into one whom an earlier load merged in turn");
        }
        Optional<Event> memo = memoOf(merge.getKey(), shared, finder);
        if (memo.filter(known -> agrees(known, merge.getValue(), successors)).isPresent()) {
          continue;
        }
        memo.ifPresent(undone::add);
        if (Stream.of(merge.getKey(), merge.getValue())
            .map(id -> shared.ids().of(RowIds.ofResource("Patient", id, 0)).resource())
            .anyMatch(outdated::contains)) {
          throw refusal(request, "has an outdated Patient, with a merge that was undone since");
        }
      }
      if (!undone.isEmpty()) {
        requireUndoable(undone, shared, rest, finder);
      }
    }
  }

  private static Optional<Event> memoOf(
      String id, BatchComparison.Shared shared, NewestRows.Finder finder) {
    return finder.find(shared.ids().of(Memos.idOfMerge(id)).stored()).map(Row::event);
  }

  /**
   * @param undone the stored memos of the merges that the load undoes or redirects
   */
  private void requireUndoable(
      List<Event> undone,
      BatchComparison.Shared shared,
      Omissions.Rest rest,
      NewestRows.Finder finder) {
    LoadRequest request = shared.request();
    Map<String, String> records = recordsOf(request);
    boolean isOld = undone.stream().anyMatch(Memos::isOldMerge);
    rest.scanWhere(
        details ->
            isOld
                || details.tags().containsKey(Records.TAG)
                || Differences.tableOf(details).equals("Encounter"),
        _ -> true,
        row -> {
          String record = Records.of(row);
          if (row.deleted()
              || Differences.tableOf(row).equals("Patient")
              || (record.isEmpty() && !isOld && !row.code().equals(Codes.STAY))
              || undone.stream()
                  .noneMatch(memo -> Memos.mayBeMergeInto(memo, request.idOf(row.patient())))) {
            return;
          }
          // Its date may come from the other record's birth, and its stay from that one's visits.
          boolean dependsOnOther =
              (!record.isEmpty()
                      && (BorrowedDates.hasBorrowedEnd(row.details())
                          || (row.details().dateAlone()
                              && row.details().tags().containsKey(Tags.WRITTEN_DATE))))
                  || finder.find(Memos.idOfJoinedVisit(StoredIds.resourceOf(row.id()))).isPresent();
          if (isOld || dependsOnOther || (!record.isEmpty() && !records.containsKey(record))) {
            throw refusal(request, LACKS_MOVED);
          }
        });
    if (!shared.corrections().isEmpty() && !request.replaces()) {
      shared
          .stored()
          .scanCorrections(
              id -> CorrectedIds.mayBeOfDataSet(id) && !shared.corrections().wasMet(id),
              row -> {
                Event correction = row.event();
                if (!correction.deleted()
                    && undone.stream()
                        .anyMatch(
                            memo -> Memos.mayBeMergeInto(memo, request.idOf(correction.patient())))
                    && StoredCorrections.storedOriginal(finder, correction.id())
                        .filter(request::isOwn)
                        .filter(original -> original.isOf(correction.patient()))
                        .filter(
                            original ->
                                !original.record().isEmpty()
                                    && !records.containsKey(original.record()))
                        .isPresent()) {
                  throw refusal(request, LACKS_MOVED);
                }
              },
              _ -> {});
    }
  }

  /** By their digests, the ids of the records that are merged, or were before this load. */
  private Map<String, String> recordsOf(LoadRequest request) {
    return Stream.concat(
            request.order().successors().keySet().stream(), unmerged.stream().map(request::idOf))
        .distinct()
        .collect(Collectors.toMap(Records::digest, id -> id, (first, _) -> first));
  }

  /** The earlier survivor may since have been merged in turn. */
  private static boolean agrees(Event memo, String survivor, Map<String, String> successors) {
    return Memos.mayBeMergeInto(memo, survivor)
        || successors.entrySet().stream()
            .anyMatch(
                next ->
                    next.getValue().equals(survivor) && Memos.mayBeMergeInto(memo, next.getKey()));
  }

  private static Refusal lacking(LoadRequest request, String cause) {
    return Omissions.refusal(request, cause, "current Patient");
  }

  static Refusal refusal(LoadRequest request, String cause) {
    return new Refusal(
        Refusal.Kind.BAD_INPUT,
        ("at site %s, this load %s. Send a whole, new export with --replace; or give --yes to load it"
                + " as it is")
            .formatted(request.site(), cause));
  }

  /**
   * Where an event belongs.
   *
   * @param record see {@link Records}
   */
  private record Filing(String patient, String record) {
    /** Empty if the load leaves it there. */
    Optional<Filing> after(LoadRequest request, Map<String, String> records) {
      String id = record.isEmpty() ? request.idOf(patient) : records.get(record);
      String own = id == null ? patient : request.patient(id);
      String successor = request.successorOf(own);
      var now =
          successor == null
              ? new Filing(own, id == null ? record : "")
              : new Filing(successor, id == null ? record : Records.digest(id));
      return now.patient.equals(patient) ? Optional.empty() : Optional.of(now);
    }
  }

  /** Moves what earlier loads filed by other merges than this one has. Returns the moved events. */
  List<Event> follow(BatchComparison.Shared shared, Difference difference) {
    LoadRequest request = shared.request();
    Map<String, String> records = recordsOf(request);
    List<Event> moved = new ArrayList<>();
    if (records.isEmpty()) {
      return moved;
    }
    var merged = new RoaringBitmap();
    request.order().successors().keySet().stream()
        .mapToInt(id -> shared.patients().numberOf(request.patient(id)))
        .filter(number -> number != PatientTable.ABSENT)
        .forEach(merged::add);
    Consumer<Row> refile =
        row ->
            new Filing(row.event().patient(), Records.of(row.event()))
                .after(request, records)
                .filter(_ -> !row.event().deleted())
                .ifPresent(filing -> moved.add(move(row, filing, shared, difference)));
    difference.scanStanding(
        shared, details -> details.tags().containsKey(Records.TAG), _ -> true, refile);
    difference.scanStanding(shared, _ -> true, merged::contains, refile);
    if (!shared.corrections().isEmpty()) {
      try (NewestRows.Finder finder = shared.stored().new Finder()) {
        shared
            .stored()
            .scanCorrections(
                CorrectedIds::mayBeOfDataSet,
                row -> follow(row.event(), records, finder, shared).ifPresent(difference::add),
                _ -> {});
      }
    }
    return moved;
  }

  private static Event move(
      Row row, Filing filing, BatchComparison.Shared shared, Difference difference) {
    Event old = row.event();
    if (UndatedDeaths.isDeath(old)) {
      // It counts unless the survivor's resource tells of death, which only the command reads.
      shared
          .request()
          .stops()
          .add(lacking(shared.request(), "moves a patient whose death only an earlier load had"));
    }
    Event moved = Records.onto(ofPatient(old, old.revision(), filing.patient), filing.record);
    shared.kept().add(row);
    if (shared.request().successorOf(old.patient()) == null) {
      difference.noteLost(old, shared);
    }
    // The record that lives on has a birth and a sex of its own.
    difference.settle(
        row,
        old.code().startsWith(OF_THE_PERSON)
            ? shared.request().placeholder(old, ResourceVersion.of(old))
            : moved);
    return moved;
  }

  /** The next revision of a corrected event, unless the correction chose its patient. */
  private static Optional<Event> follow(
      Event correction,
      Map<String, String> records,
      NewestRows.Finder finder,
      BatchComparison.Shared shared) {
    LoadRequest request = shared.request();
    if (correction.deleted()
        || (correction.code().startsWith(OF_THE_PERSON)
            && !correction.code().equals(Codes.DEATH))) {
      return Optional.empty();
    }
    Optional<Original> known = StoredCorrections.storedOriginal(finder, correction.id());
    Original original =
        known.orElseGet(() -> Original.of(correction.id(), request.asOwn(correction)));
    // One whose resource is in the load has moved with that.
    boolean isMoved = known.isPresent() && shared.corrections().wasMet(correction.id());
    return new Filing(correction.patient(), original.record())
        .after(request, records)
        .filter(
            _ ->
                !isMoved
                    && (known.isPresent()
                        ? request.isOwn(original)
                        : seemsOwn(correction.id(), finder, shared)))
        .flatMap(
            filing ->
                move(
                    correction,
                    original.ofRecord(filing.record),
                    filing.patient,
                    shared.corrections()));
  }

  /** Release 0.2 did not store whose event was corrected, and a feed's ids may look alike. */
  private static boolean seemsOwn(
      String id, NewestRows.Finder finder, BatchComparison.Shared shared) {
    return shared.corrections().wasMet(id)
        || IntStream.of(0, 1)
            .mapToObj(
                ordinal -> finder.find(StoredIds.ofResource(StoredIds.resourceOf(id), ordinal)))
            .flatMap(Optional::stream)
            .anyMatch(row -> shared.request().owns(row.event()));
  }

  /** Empty if the correction has changed the patient, or the event is that patient's already. */
  static Optional<Event> move(
      Event correction, Original original, String patient, StoredCorrections corrections) {
    if (correction.deleted()
        || correction.patient().equals(patient)
        || !original.patient().equals(Original.patientOf(correction))) {
      return Optional.empty();
    }
    Event moved = ofPatient(correction, correction.revision() + 1, patient);
    corrections.noteMoved(correction, original.ofPatientOf(moved));
    return Optional.of(moved);
  }

  static Event ofPatient(Event event, long revision, String patient) {
    return new Event(
        event.id(),
        revision,
        false,
        patient,
        event.code(),
        event.time(),
        event.value(),
        event.unit(),
        event.details());
  }
}
