package org.halvern.site.source;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.halvern.formats.dataset.Codes;
import org.halvern.formats.source.LoadOrder;
import org.halvern.formats.source.Original;
import org.halvern.formats.source.Records;
import org.halvern.formats.source.StandIn;
import org.halvern.formats.source.StoredIds;
import org.halvern.model.Event;
import org.halvern.storage.NewestRows;

/**
 * Lets corrected events follow a FHIR export's merges of patients, and their undoing. One whose
 * resource is in the load {@link #move moves} with that. This also moves those of deleted
 * resources.
 */
final class MergedCorrections {
  private static final String OF_THE_PERSON = "PERSON:";

  /**
   * @param isKnown whether the site kept the original, which release 0.2 did not
   */
  private record Corrected(Event correction, Original original, boolean isKnown) {}

  private final LoadRequest request;
  private final StoredCorrections corrections;
  private final List<Corrected> live = new ArrayList<>();
  private long liveBytes;

  /** The {@link Records} that their resources named. */
  private final Set<String> named;

  /** By their digests, the ids of the records of which the load says whether they are merged. */
  private final Map<String, String> records = new ConcurrentHashMap<>();

  MergedCorrections(LoadRequest request, NewestRows stored, StoredCorrections corrections) {
    this.request = request;
    this.corrections = corrections;
    if (request.order().kind() == LoadOrder.Kind.RESOURCES && !corrections.isEmpty()) {
      request.order().successors().keySet().forEach(id -> records.put(Records.digest(id), id));
      try (NewestRows.Finder finder = stored.new Finder()) {
        stored.scanCorrections(
            StoredCorrections.OF_DATA_SETS, row -> consider(row.event(), finder), _ -> {});
      }
    }
    named =
        live.stream()
            .map(row -> row.original.record())
            .filter(id -> !id.isEmpty())
            .collect(Collectors.toSet());
  }

  /** The record that lives on has a birth and a sex of its own. */
  static boolean staysWithItsRecord(Event correction) {
    return correction.code().startsWith(OF_THE_PERSON) && !correction.code().equals(Codes.DEATH);
  }

  private void consider(Event correction, NewestRows.Finder finder) {
    if (correction.deleted()
        || request.withdrawals().erases(correction.patient())
        || staysWithItsRecord(correction)) {
      return;
    }
    Optional<Original> known = corrections.lastOriginal(finder, correction.id());
    Original original =
        known.orElseGet(() -> Original.of(correction.id(), request.asOwn(correction)));
    if (request.isOwn(original)
        && (!original.record().isEmpty() || request.successorOf(correction.patient()) != null)) {
      live.add(new Corrected(correction, original, known.isPresent()));
      liveBytes += 2 * Held.inEvent(correction);
    }
  }

  /** The load lists this patient, or has their events. Any thread may call it. */
  void notePatient(String id) {
    if (!named.isEmpty() && named.contains(Records.digest(id))) {
      records.put(Records.digest(id), id);
    }
  }

  long heapBytes() {
    return Held.inEntries(records.size()) + liveBytes;
  }

  /** Moves those that have not moved with their resources. */
  void follow(NewestRows stored) {
    try (NewestRows.Finder finder = stored.new Finder()) {
      for (Corrected row : live) {
        String id = row.correction.id();
        String record =
            row.original.record().isEmpty()
                ? request.idOf(row.correction.patient())
                : records.get(row.original.record());
        if (record != null && !corrections.wasMet(id) && (row.isKnown || seemsOwn(id, finder))) {
          String successor = request.successorOf(request.patient(record));
          if (successor != null && StandIn.isOne(request.idOf(successor))) {
            erase(row, record, successor);
            continue;
          }
          Original filed = row.original.ofRecord(successor == null ? "" : Records.digest(record));
          move(
              row.correction,
              filed,
              successor == null ? request.patient(record) : successor,
              corrections);
        }
      }
    }
  }

  /** Its event is now an erased patient's, unless the correction has changed the patient. */
  private void erase(Corrected row, String record, String successor) {
    if (row.original.patient().equals(Original.patientOf(row.correction))) {
      corrections.revise(row.correction, event -> event.erased().orElse(event));
      corrections.note(
          row.original
              .ofRecord(Records.digest(record))
              .ofPatientOf(row.correction.withPatient(successor)));
    }
  }

  /** Release 0.2 did not store whose event was corrected, and a feed's ids may look alike. */
  private boolean seemsOwn(String id, NewestRows.Finder finder) {
    return IntStream.of(0, 1)
        .mapToObj(ordinal -> finder.find(StoredIds.ofResource(StoredIds.resourceOf(id), ordinal)))
        .flatMap(Optional::stream)
        .anyMatch(row -> request.owns(row.event()));
  }

  /** Not if the correction has changed the patient, or the event is that patient's already. */
  static void move(
      Event correction, Original original, String patient, StoredCorrections corrections) {
    if (correction.deleted()
        || correction.patient().equals(patient)
        || !original.patient().equals(Original.patientOf(correction))) {
      return;
    }
    corrections.revise(correction, event -> event.withPatient(patient));
    corrections.note(original.ofPatientOf(correction.withPatient(patient)));
  }

  static Event nextRevision(Event event) {
    return new Event(
        event.id(),
        event.revision() + 1,
        event.deleted(),
        event.patient(),
        event.code(),
        event.time(),
        event.value(),
        event.unit(),
        event.details());
  }
}
