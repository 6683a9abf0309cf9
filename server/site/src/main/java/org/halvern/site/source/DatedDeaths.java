package org.halvern.site.source;

import com.carrotsearch.hppc.IntLongHashMap;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.halvern.formats.dataset.DatesAlone;
import org.halvern.formats.dataset.Tags;
import org.halvern.formats.source.Crosscheck;
import org.halvern.formats.source.Crosscheck.Last;
import org.halvern.model.Details;
import org.halvern.model.Event;
import org.halvern.storage.NewestRows;
import org.halvern.storage.NewestRows.Row;
import org.halvern.storage.PatientTable;
import org.halvern.storage.SourceRows;
import org.roaringbitmap.RoaringBitmap;

/**
 * Keeps a death that has a date alone after the timed events of that date, whichever loads bring
 * them. Any thread may ask it.
 */
final class DatedDeaths {
  private static final long NEVER = Long.MIN_VALUE;

  /** By patient, the local date of a stored death. */
  private final IntLongHashMap storedDates = new IntLongHashMap();

  DatedDeaths(LoadRequest request, NewestRows stored, PatientTable patients) {
    if (request.isDataSet()) {
      stored.scan(
          SourceRows.named(request.name()).where(DatedDeaths::mayBeOne),
          stored.new Marks(),
          _ -> true,
          row -> {
            if (isOne(row.event())) {
              storedDates.put(patients.numberOf(row.event().patient()), row.event().localDate());
            }
          });
    }
  }

  static boolean isOne(Event event) {
    return !event.deleted() && UndatedDeaths.isDeath(event) && mayBeOne(event.details());
  }

  private static boolean mayBeOne(Details details) {
    return details.dateAlone()
        && !details.tags().containsKey(Tags.WRITTEN_DATE)
        && UndatedDeaths.TABLES.contains(Differences.tableOf(details));
  }

  /** Empty unless the patient has such a death stored. */
  OptionalLong storedDate(int patient) {
    return storedDates.containsKey(patient)
        ? OptionalLong.of(storedDates.get(patient))
        : OptionalLong.empty();
  }

  OptionalLong timeBeforeStored(int patient, Event event) {
    return timeBefore(storedDates.getOrDefault(patient, NEVER), event);
  }

  /** The event's end or its start, if a death on that date must move to follow it. */
  static OptionalLong timeBefore(long date, Event event) {
    Event last = event.atEnd().filter(end -> precedes(end, date)).orElse(event);
    return precedes(last, date) ? OptionalLong.of(last.time()) : OptionalLong.empty();
  }

  /** The evening before a date may lie after its 00:00 UTC. */
  private static boolean precedes(Event event, long date) {
    return !event.deleted()
        && !event.details().dateAlone()
        && event.localDate() <= date
        && event.time() >= date;
  }

  /**
   * Moves the stored deaths that the load lacks, and stores its own.
   *
   * @param moved stored events that a merge has given to another patient
   */
  void place(
      Differences findings,
      List<Event> moved,
      BatchComparison.Shared shared,
      Difference difference) {
    PatientTable patients = shared.patients();
    RoaringBitmap receding = receding(findings, shared);
    List<PendingDeath> pending = new ArrayList<>();
    for (PendingDeath death : findings.datedDeaths) {
      Row stored = death.stored();
      boolean staysLate =
          !shared.request().replaces()
              && !receding.contains(patients.numberOf(death.event().patient()));
      pending.add(
          stored != null && staysLate
              ? new PendingDeath(StoredDates.laterOf(death.event(), stored.event()), stored)
              : death);
    }
    if (!findings.beforeDeath.isEmpty() || !receding.isEmpty()) {
      difference.scanStanding(
          shared,
          DatedDeaths::mayBeOne,
          patient -> findings.beforeDeath.containsKey(patient) || receding.contains(patient),
          row -> {
            Event death = row.event();
            if (isOne(death)) {
              long from =
                  receding.contains(patients.numberOf(death.patient()))
                      ? death.localDate()
                      : death.time();
              pending.add(
                  new PendingDeath(
                      after(
                          findings.beforeDeath,
                          DatesAlone.movedTo(death, death.localDate(), from),
                          patients),
                      row));
            }
          });
    }
    var dates = new IntLongHashMap();
    for (PendingDeath death : pending) {
      dates.put(patients.numberOf(death.event().patient()), death.event().localDate());
    }
    dates.remove(PatientTable.ABSENT);
    var lastTimes = new IntLongHashMap();
    Consumer<Event> note =
        event -> {
          int patient = patients.numberOf(event.patient());
          timeBefore(dates.getOrDefault(patient, NEVER), event)
              .ifPresent(
                  time ->
                      lastTimes.put(
                          patient, Math.max(time, lastTimes.getOrDefault(patient, NEVER))));
        };
    if (!dates.isEmpty()) {
      moved.forEach(note);
      difference.scanHistory(shared, dates::containsKey, note);
    }
    for (PendingDeath death : pending) {
      difference.settle(death.stored(), after(lastTimes, death.event(), patients));
    }
  }

  /** The patients who lose an event that their stored death followed, at whichever site. */
  private RoaringBitmap receding(Differences findings, BatchComparison.Shared shared) {
    Crosscheck sites = shared.request().order().crosscheck();
    if (!sites.isReported()) {
      return findings.losingBeforeDeath;
    }
    var receding = new RoaringBitmap();
    for (String name : Sets.union(sites.lastEvents().keySet(), sites.lostEvents().keySet())) {
      int patient = shared.patients().numberOf(name);
      Last last = sites.lastEvents().get(name);
      if (last != null
          && sites.deathDates().containsKey(name)
          && storedDates.containsKey(patient)) {
        findings.noteBeforeDeath(patient, last.time());
      }
      if (sites.lostEvents().containsKey(name) && storedDates.containsKey(patient)) {
        receding.add(patient);
      }
    }
    return receding;
  }

  private static Event after(IntLongHashMap lastTimes, Event death, PatientTable patients) {
    return after(lastTimes.getOrDefault(patients.numberOf(death.patient()), NEVER), death);
  }

  static Event after(long last, Event death) {
    return last < death.time() ? death : DatesAlone.movedTo(death, death.localDate(), last + 1);
  }
}
