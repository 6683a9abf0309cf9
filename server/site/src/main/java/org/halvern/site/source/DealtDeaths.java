package org.halvern.site.source;

import com.carrotsearch.hppc.ObjectLongHashMap;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.halvern.formats.dataset.Tags;
import org.halvern.formats.source.Crosscheck;
import org.halvern.formats.source.Crosscheck.Last;
import org.halvern.model.Event;
import org.halvern.storage.PatientTable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Finds what the other sites of a dealt load need to place a death after this site's events. For
 * one thread at a time.
 */
final class DealtDeaths {
  private static final long NO_DATE = Long.MAX_VALUE;

  /** By patient, the date alone of the load's death, or that it has none. */
  private final ObjectLongHashMap<String> told = new ObjectLongHashMap<>();

  private final Map<String, Long> storedDates = new HashMap<>();
  private final Map<String, Last> lastEvents = new HashMap<>();
  private final Map<String, Last> lostEvents = new HashMap<>();

  void noteTold(String patient, Event notice) {
    if (notice.details().dateAlone()) {
      told.put(patient, notice.localDate());
    } else if (notice.details().tags().containsKey(Tags.WRITTEN_DATE)) {
      told.put(patient, NO_DATE);
    }
  }

  /** Some site may get events that this stored death must follow. */
  void noteStored(String patient, long date) {
    storedDates.put(patient, date);
  }

  /** An event that the patient gains at this site. */
  void noteGained(Event event, Crosscheck asked) {
    Long date = asked.deathDates().get(event.patient());
    if (date != null) {
      note(event, date, lastEvents);
    }
  }

  /** Only once all batches are added. */
  void noteLost(Event event, Crosscheck asked) {
    noteIfWanted(event, asked, lostEvents);
  }

  private void noteIfWanted(Event event, Crosscheck asked, Map<String, Last> lasts) {
    Long date = asked.deathDates().get(event.patient());
    if (date != null) {
      note(event, date, lasts);
    } else if (told.containsKey(event.patient())) {
      note(event, told.get(event.patient()), lasts);
    }
  }

  private static void note(Event event, long deathDate, Map<String, Last> lasts) {
    if (event.deleted() || UndatedDeaths.isDeath(event)) {
      return;
    } else if (deathDate == NO_DATE) {
      lasts.merge(event.patient(), UndatedDeaths.lastOf(event), Last::or);
    } else {
      DatedDeaths.timeBefore(deathDate, event)
          .ifPresent(time -> lasts.merge(event.patient(), new Last(deathDate, time), Last::or));
    }
  }

  void add(DealtDeaths more) {
    told.putAll(more.told);
    storedDates.putAll(more.storedDates);
    more.lastEvents.forEach((patient, last) -> lastEvents.merge(patient, last, Last::or));
  }

  long heapBytes() {
    return Held.inEntries(told.size(), storedDates.size(), lastEvents.size(), lostEvents.size());
  }

  /** The known patients whose death, at whichever site, this site's events may place. */
  RoaringBitmap wanted(BatchComparison.Shared shared) {
    Crosscheck asked = shared.request().order().crosscheck();
    var known = new RoaringBitmap();
    Streams.concat(
            Streams.stream(told).map(death -> death.key), asked.deathDates().keySet().stream())
        .mapToInt(shared.patients()::numberOf)
        .filter(patient -> patient != PatientTable.ABSENT)
        .forEach(known::add);
    return known;
  }

  /**
   * @param moved stored events that have got another patient
   */
  void report(
      List<Event> moved,
      UndatedDeaths undated,
      BatchComparison.Shared shared,
      Difference difference) {
    PatientTable patients = shared.patients();
    Crosscheck asked = shared.request().order().crosscheck();
    RoaringBitmap known = wanted(shared);
    moved.forEach(event -> noteIfWanted(event, asked, lastEvents));
    if (!known.isEmpty()) {
      difference.scanHistory(
          shared, known::contains, event -> noteIfWanted(event, asked, lastEvents));
    }
    // The load's own events count too, wherever they are dealt.
    for (String name : List.copyOf(Sets.union(lastEvents.keySet(), lostEvents.keySet()))) {
      if (told.get(name) == NO_DATE) {
        undated
            .lastStanding(patients.numberOf(name), name)
            .ifPresent(last -> lastEvents.merge(name, last, Last::or));
      }
    }
    storedDates.keySet().removeIf(name -> undated.isToldAgain(patients.numberOf(name)));
    Crosscheck report = difference.crosscheck();
    report.deathDates().putAll(storedDates);
    report.lastEvents().putAll(lastEvents);
    // A whole extract places its deaths afresh, and may lose many events.
    lostEvents.keySet().removeIf(name -> shared.request().replaces() && told.containsKey(name));
    report.lostEvents().putAll(lostEvents);
  }
}
