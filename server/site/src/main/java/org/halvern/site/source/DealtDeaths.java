package org.halvern.site.source;

import com.carrotsearch.hppc.ObjectLongHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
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
      noteIfBefore(date, event);
    }
  }

  private void noteIfBefore(long date, Event event) {
    DatedDeaths.timeBefore(date, event)
        .ifPresent(time -> lastEvents.merge(event.patient(), new Last(date, time), Last::or));
  }

  void add(DealtDeaths more) {
    told.putAll(more.told);
    storedDates.putAll(more.storedDates);
    more.lastEvents.forEach((patient, last) -> lastEvents.merge(patient, last, Last::or));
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
    Crosscheck report = difference.crosscheck();
    var known = new RoaringBitmap();
    for (var death : told) {
      int patient = patients.numberOf(death.key);
      if (patient != PatientTable.ABSENT) {
        known.add(patient);
      }
      if (patient != PatientTable.ABSENT && death.value == NO_DATE) {
        undated.lastGone(patient).ifPresent(last -> report.lostEvents().put(death.key, last));
      }
    }
    moved.forEach(this::noteStanding);
    if (!known.isEmpty()) {
      difference.scanStanding(shared, _ -> true, known::contains, row -> noteStanding(row.event()));
    }
    // The load's own events count too, wherever they are dealt.
    for (String name :
        Stream.concat(lastEvents.keySet().stream(), report.lostEvents().keySet().stream())
            .toList()) {
      if (told.get(name) == NO_DATE) {
        undated
            .lastStanding(patients.numberOf(name))
            .ifPresent(last -> lastEvents.merge(name, last, Last::or));
      }
    }
    storedDates.keySet().removeIf(name -> undated.isToldAgain(patients.numberOf(name)));
    report.deathDates().putAll(storedDates);
    report.lastEvents().putAll(lastEvents);
  }

  private void noteStanding(Event event) {
    if (event.deleted() || UndatedDeaths.isDeath(event) || !told.containsKey(event.patient())) {
      return;
    }
    long date = told.get(event.patient());
    if (date == NO_DATE) {
      lastEvents.merge(event.patient(), UndatedDeaths.lastOf(event), Last::or);
    } else {
      noteIfBefore(date, event);
    }
  }
}
