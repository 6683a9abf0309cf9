package org.halvern.site.source;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.halvern.formats.dataset.DatesAlone;
import org.halvern.formats.source.Crosscheck.First;
import org.halvern.formats.source.ResourceVersion;
import org.halvern.model.Event;
import org.halvern.storage.PatientTable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Puts the sex of a FHIR Patient whose new version has no birth before the patient's first event,
 * at whichever site. For one thread at a time.
 */
final class DroppedBirths {
  private final List<Event> sexes = new ArrayList<>();
  private final Map<String, First> firsts = new HashMap<>();
  private long eventBytes;

  /**
   * @param isDated whether the load has an event that gave it its date
   */
  void noteSex(Event sex, boolean isDated) {
    sexes.add(sex);
    eventBytes += Held.inEvent(sex);
    firsts.merge(
        sex.patient(), isDated ? new First(sex.localDate(), sex.time()) : First.NONE, First::or);
  }

  void add(DroppedBirths more) {
    sexes.addAll(more.sexes);
    eventBytes += more.eventBytes;
    more.firsts.forEach((patient, first) -> firsts.merge(patient, first, First::or));
  }

  long heapBytes() {
    return eventBytes + Held.inEntries(firsts.size());
  }

  /**
   * @param moved stored events that have got another patient
   */
  void place(List<Event> moved, BatchComparison.Shared shared, Difference difference) {
    LoadRequest request = shared.request();
    request
        .order()
        .crosscheck()
        .firstEvents()
        .forEach((patient, first) -> firsts.merge(patient, first, First::or));
    if (firsts.isEmpty()) {
      return;
    }
    Consumer<Event> note =
        event -> {
          if (!event.deleted() && !event.code().startsWith("PERSON:")) {
            firsts.computeIfPresent(event.patient(), (_, first) -> first.or(before(event)));
          }
        };
    var known = new RoaringBitmap();
    firsts.keySet().stream()
        .mapToInt(shared.patients()::numberOf)
        .filter(patient -> patient != PatientTable.ABSENT)
        .forEach(known::add);
    moved.forEach(note);
    difference.scanStanding(shared, _ -> true, known::contains, row -> note.accept(row.event()));
    difference.crosscheck().firstEvents().putAll(firsts);
    for (Event sex : sexes) {
      First first = firsts.getOrDefault(sex.patient(), First.NONE);
      difference.add(
          first.equals(First.NONE)
              ? request.placeholder(sex, ResourceVersion.of(sex))
              : DatesAlone.movedTo(sex, first.date(), first.time()));
    }
  }

  private static First before(Event event) {
    long time = event.details().dateAlone() ? event.localDate() : event.time() - 1;
    return new First(event.localDate(), Math.min(event.localDate(), time));
  }
}
