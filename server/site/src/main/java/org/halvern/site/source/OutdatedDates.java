package org.halvern.site.source;

import com.carrotsearch.hppc.LongHashSet;
import com.google.common.hash.Hashing;
import org.halvern.formats.dataset.Tags;
import org.halvern.formats.source.Crosscheck;
import org.halvern.model.End;
import org.halvern.model.Event;

/**
 * Refuses a FHIR delta that may store a date which one of its outdated resources gave or moved. The
 * command places a patient's dates by all of its resources, since only a site knows which are
 * outdated. For one thread at a time.
 */
final class OutdatedDates {
  // Hashes of patients.
  private final LongHashSet withOutdated = new LongHashSet();
  private final LongHashSet withPlaced = new LongHashSet();

  void noteOutdated(Event event) {
    if (!event.deleted()) {
      withOutdated.add(hashOf(event));
    }
  }

  /** An event that the load adds or changes. */
  void noteNew(Event event, LoadRequest request) {
    End end = event.details().end();
    if (request.mayMovePatients()
        && !request.replaces()
        && !event.deleted()
        && (event.details().tags().containsKey(Tags.WRITTEN_DATE)
            || isMoved(End.at(event))
            || (end != null && isMoved(end)))) {
      withPlaced.add(hashOf(event));
    }
  }

  private static boolean isMoved(End edge) {
    return !edge.isOpen() && edge.dateAlone() && edge.time() != edge.localDate();
  }

  void add(OutdatedDates more) {
    withOutdated.addAll(more.withOutdated);
  }

  long heapBytes() {
    return Held.inTables(withOutdated, withPlaced);
  }

  /**
   * @param report gets the patients with outdated resources, for the other sites of a dealt load
   */
  void check(LoadRequest request, Crosscheck report) {
    for (var patient : withOutdated) {
      report.withOutdated().add(patient.value);
    }
    if (report.withOutdated().stream().anyMatch(withPlaced::contains)
        || request.order().crosscheck().withOutdated().stream().anyMatch(withPlaced::contains)) {
      throw PatientMerges.refusal(
          request, "has an outdated resource, by which it may have dated others of that patient");
    }
  }

  private static long hashOf(Event event) {
    return Hashing.murmur3_128().hashUnencodedChars(event.patient()).asLong();
  }
}
