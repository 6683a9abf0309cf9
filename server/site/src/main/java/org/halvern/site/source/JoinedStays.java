package org.halvern.site.source;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.halvern.formats.dataset.Codes;
import org.halvern.model.End;
import org.halvern.model.Event;

/**
 * Stops a FHIR load that would leave a corrected admission, stay or discharge inside another stay.
 * That one keeps its ids, so no new event shows the join, as one does in a table.
 */
final class JoinedStays {
  private static final Set<String> CODES = Set.of(Codes.ADMISSION, Codes.STAY, Codes.DISCHARGE);

  private final LoadRequest request;

  /** The load's stays, for the patients who have such a correction. */
  private final Map<String, Queue<Event>> stays = new HashMap<>();

  JoinedStays(LoadRequest request) {
    this.request = request;
  }

  /** Comes for every correction before the load's events. */
  void watch(Event correction) {
    if (isOfStay(correction)) {
      stays.computeIfAbsent(patientOf(correction), _ -> new ConcurrentLinkedQueue<>());
    }
  }

  /** Of an event as it is sent. Any thread may call it. */
  void note(Event sent) {
    if (!stays.isEmpty() && sent.code().equals(Codes.STAY)) {
      Queue<Event> own = stays.get(request.patient(sent.patient()));
      if (own != null) {
        own.add(sent);
      }
    }
  }

  /** For a correction whose event the source has only now ceased to give. */
  void stopIfInside(Event correction) {
    Queue<Event> own = isOfStay(correction) ? stays.get(patientOf(correction)) : null;
    if (own != null && own.stream().anyMatch(stay -> holds(stay, correction.localDate()))) {
      stop(request, correction);
    }
  }

  static void stop(LoadRequest request, Event correction) {
    request.stop(
        ("at site %s, the event %s was corrected or retracted by id, and this load joins its stay to"
                + " another. Give --yes to keep the correction as it is, and then check that"
                + " patient's admissions and discharges, and correct or retract them by id")
            .formatted(request.site(), correction.id()));
  }

  private static boolean isOfStay(Event correction) {
    return !correction.deleted() && CODES.contains(correction.code());
  }

  private String patientOf(Event correction) {
    return Objects.requireNonNullElse(
        request.successorOf(correction.patient()), correction.patient());
  }

  private static boolean holds(Event stay, long date) {
    End end = stay.details().end();
    return stay.localDate() <= date
        && (end == null ? date == stay.localDate() : end.isOpen() || date <= end.localDate());
  }
}
