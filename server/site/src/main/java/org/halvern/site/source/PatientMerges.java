package org.halvern.site.source;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.halvern.formats.dataset.Codes;
import org.halvern.formats.source.CorrectedIds;
import org.halvern.formats.source.Memos;
import org.halvern.formats.source.Original;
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
 * by the export's links alone, so a load is refused if those are outdated, or undo a merge of
 * events that it lacks. For one thread at a time.
 */
final class PatientMerges {
  private static final String OF_THE_PERSON = "PERSON:";

  /** Stored names of the Patient resources that the site has in a later version. */
  private final Set<String> outdated = new HashSet<>();

  /** Patients whom an earlier load merged, and whose present version in this one has no link. */
  private final Set<String> unmerged = new HashSet<>();

  /** Patients whom an earlier load merged, and under whom this one files new events. */
  private final Set<String> named = new HashSet<>();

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
  }

  void check(BatchComparison.Shared shared, Omissions.Rest rest) {
    LoadRequest request = shared.request();
    if (!unmerged.containsAll(named)) {
      throw refusal(request, "has an outdated Patient, whom a later version merged into another");
    }
    boolean undoesMerge = !unmerged.isEmpty();
    Map<String, String> successors = request.order().successors();
    try (NewestRows.Finder finder = shared.stored().new Finder()) {
      for (var merge : successors.entrySet()) {
        Optional<Event> memo =
            finder.find(shared.ids().of(Memos.idOfMerge(merge.getKey())).stored()).map(Row::event);
        if (memo.filter(known -> agrees(known, merge.getValue(), successors)).isPresent()) {
          continue;
        }
        undoesMerge |= memo.isPresent();
        if (Stream.of(merge.getKey(), merge.getValue())
            .map(id -> shared.ids().of(RowIds.ofResource("Patient", id, 0)).resource())
            .anyMatch(outdated::contains)) {
          throw refusal(request, "has an outdated Patient, with a merge that was undone since");
        }
      }
    }
    if (undoesMerge) {
      rest.scan(
          table -> !table.equals("Patient"),
          _ -> true,
          row -> {
            if (!row.deleted()) {
              throw refusal(
                  request,
                  "undoes a merge of two patients, and lacks events that it may have moved");
            }
          });
    }
  }

  /** The earlier survivor may since have been merged in turn. */
  private static boolean agrees(Event memo, String survivor, Map<String, String> successors) {
    return Memos.mayBeMergeInto(memo, survivor)
        || successors.entrySet().stream()
            .anyMatch(
                next ->
                    next.getValue().equals(survivor) && Memos.mayBeMergeInto(memo, next.getKey()));
  }

  private static Refusal refusal(LoadRequest request, String cause) {
    return new Refusal(
        Refusal.Kind.BAD_INPUT,
        ("at site %s, this load %s. Send a whole, new export with --replace; or give --yes to load it"
                + " as it is")
            .formatted(request.site(), cause));
  }

  /** Moves what earlier loads filed under records that are merged now. Returns the moved events. */
  static List<Event> follow(BatchComparison.Shared shared, Difference difference) {
    LoadRequest request = shared.request();
    var merged = new RoaringBitmap();
    request.order().successors().keySet().stream()
        .mapToInt(id -> shared.patients().numberOf(request.patient(id)))
        .filter(number -> number != PatientTable.ABSENT)
        .forEach(merged::add);
    List<Event> moved = new ArrayList<>();
    if (merged.isEmpty()) {
      return moved;
    }
    difference.scanStanding(
        shared,
        _ -> true,
        merged::contains,
        row -> {
          Event old = row.event();
          String successor = old.deleted() ? null : request.successorOf(old.patient());
          if (successor != null) {
            shared.kept().add(row);
            moved.add(ofPatient(old, old.revision(), successor));
            // The record that lives on has a birth and a sex of its own.
            difference.settle(
                row,
                old.code().startsWith(OF_THE_PERSON)
                    ? request.placeholder(old, ResourceVersion.of(old))
                    : moved.getLast());
          }
        });
    if (!shared.corrections().isEmpty()) {
      try (NewestRows.Finder finder = shared.stored().new Finder()) {
        shared
            .stored()
            .scanCorrections(
                CorrectedIds::mayBeOfDataSet,
                row -> follow(row.event(), finder, shared).ifPresent(difference::add),
                _ -> {});
      }
    }
    return moved;
  }

  /** The next revision of a corrected event, unless the correction chose its patient. */
  private static Optional<Event> follow(
      Event correction, NewestRows.Finder finder, BatchComparison.Shared shared) {
    LoadRequest request = shared.request();
    String successor = correction.deleted() ? null : request.successorOf(correction.patient());
    if (successor == null
        || (correction.code().startsWith(OF_THE_PERSON)
            && !correction.code().equals(Codes.DEATH))) {
      return Optional.empty();
    }
    Optional<Original> known = StoredCorrections.storedOriginal(finder, correction.id());
    Original original =
        known.orElseGet(() -> Original.of(correction.id(), request.asOwn(correction)));
    // One whose resource is in the load has moved with that.
    boolean isMoved = known.isPresent() && shared.corrections().wasMet(correction.id());
    boolean isOwn =
        known.isPresent() ? request.isOwn(original) : seemsOwn(correction.id(), finder, shared);
    return isOwn && !isMoved
        ? move(correction, original, successor, shared.corrections())
        : Optional.empty();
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
    corrections.note(original.ofPatientOf(moved));
    return Optional.of(moved);
  }

  private static Event ofPatient(Event event, long revision, String patient) {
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
