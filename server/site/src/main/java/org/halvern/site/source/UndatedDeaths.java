package org.halvern.site.source;

import com.carrotsearch.hppc.IntLongHashMap;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.halvern.formats.dataset.Codes;
import org.halvern.formats.dataset.DatesAlone;
import org.halvern.formats.dataset.Tags;
import org.halvern.formats.source.Crosscheck;
import org.halvern.formats.source.Crosscheck.Last;
import org.halvern.model.Details;
import org.halvern.model.Event;
import org.halvern.storage.PatientTable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Keeps a stored death that had no date right after all that its source knows of the patient, as
 * events come and go. For one thread at a time.
 */
final class UndatedDeaths {
  static final Set<String> TABLES = Set.of("death", "person", "Patient", "patients", "data");
  private static final long NEVER = Long.MIN_VALUE;

  /** For each patient, the last local date and the last time of some events. */
  private static final class LastEvents {
    final IntLongHashMap dates = new IntLongHashMap();
    final IntLongHashMap times = new IntLongHashMap();

    void note(int patient, long date, long time) {
      dates.put(patient, Math.max(date, date(patient)));
      times.put(patient, Math.max(time, time(patient)));
    }

    void note(int patient, Event event) {
      if (patient != PatientTable.ABSENT && !event.deleted() && !event.code().equals(Codes.DEATH)) {
        note(patient, DatesAlone.lastDateOf(event), DatesAlone.lastTimeOf(event));
      }
    }

    Optional<Last> of(int patient) {
      return dates.containsKey(patient)
          ? Optional.of(new Last(date(patient), time(patient)))
          : Optional.empty();
    }

    long date(int patient) {
      return dates.getOrDefault(patient, NEVER);
    }

    long time(int patient) {
      return times.getOrDefault(patient, NEVER);
    }
  }

  private final LastEvents standing = new LastEvents();
  private final LastEvents gone = new LastEvents();

  /** Likewise by name, of patients who have no number yet. A merge may give them stored events. */
  private final Map<String, Last> ofNew = new HashMap<>();

  private final RoaringBitmap toldAgain = new RoaringBitmap();
  private final RoaringBitmap dealt = new RoaringBitmap();
  private final RoaringBitmap withRecord = new RoaringBitmap();

  /** A death whose stored date is not the written one had no sound date. */
  static boolean mayBeOne(Details details) {
    return details.tags().containsKey(Tags.WRITTEN_DATE)
        && TABLES.contains(Differences.tableOf(details));
  }

  static boolean isOne(Event event) {
    return isDeath(event) && mayBeOne(event.details());
  }

  /** Whether the stored row was the same patient's death with no date. */
  static boolean isAgain(Event death, Event stored) {
    return isOne(stored) && death.patient().equals(stored.patient());
  }

  /** Its cause is one happening with it. */
  static boolean isDeath(Event row) {
    return row.code().equals(Codes.DEATH) || Differences.tableOf(row).equals("death");
  }

  /** An event that the source has after the load. That is no cause of a stored death. */
  void noteStanding(int patient, Event event) {
    standing.note(patient, event);
  }

  void noteOfNew(String patient, Event event) {
    if (!event.deleted() && !event.code().equals(Codes.DEATH)) {
      ofNew.merge(patient, lastOf(event), Last::or);
    }
  }

  /** The last of a dealt load's events, at whichever site. */
  void noteDealt(int patient, Event notice) {
    standing.note(patient, notice);
    dealt.add(patient);
  }

  void noteGone(int patient, Event row) {
    gone.note(patient, row);
  }

  static Last lastOf(Event event) {
    return new Last(DatesAlone.lastDateOf(event), DatesAlone.lastTimeOf(event));
  }

  Optional<Last> lastStanding(int patient, String name) {
    return patient == PatientTable.ABSENT
        ? Optional.ofNullable(ofNew.get(name))
        : standing.of(patient);
  }

  /** Of a patient who has no number yet, and gains stored events. */
  Event afterAllOfNew(Event death) {
    return lastStanding(PatientTable.ABSENT, death.patient())
        .map(last -> after(last, unrecorded(death), /* mayRecede= */ true))
        .orElse(death);
  }

  /** The load has the Patient, and so any death that they still have. */
  void noteRecord(int patient) {
    withRecord.add(patient);
  }

  boolean hasRecord(int patient) {
    return withRecord.contains(patient);
  }

  void noteDeath(int patient) {
    toldAgain.add(patient);
  }

  /** Adds what a batch has shown, which removes nothing. */
  void add(UndatedDeaths more) {
    for (var date : more.standing.dates) {
      standing.note(date.key, date.value, more.standing.time(date.key));
    }
    more.ofNew.forEach((name, last) -> ofNew.merge(name, last, Last::or));
    toldAgain.or(more.toldAgain);
    dealt.or(more.dealt);
    withRecord.or(more.withRecord);
  }

  long heapBytes() {
    return Held.inEntries(ofNew.size())
        + Held.inTables(standing.dates, standing.times, gone.dates, gone.times);
  }

  boolean isEmpty() {
    return standing.dates.isEmpty() && gone.dates.isEmpty() && toldAgain.isEmpty();
  }

  boolean concerns(int patient) {
    return standing.dates.containsKey(patient) || losesLast(patient) || isToldAgain(patient);
  }

  /** Whether the load has the death too, which then takes the stored one's place. */
  boolean isToldAgain(int patient) {
    return toldAgain.contains(patient);
  }

  boolean isDealt(int patient) {
    return dealt.contains(patient);
  }

  /** Whether an event goes that is later than all which are noted as standing. */
  boolean losesLast(int patient) {
    return gone.date(patient) > standing.date(patient)
        || gone.time(patient) > standing.time(patient);
  }

  int[] losingLast() {
    return Arrays.stream(gone.dates.keys().toArray()).filter(this::losesLast).toArray();
  }

  /**
   * The death itself, if it need not move.
   *
   * @param allAreNoted whether every event of the patient that stands has been noted
   */
  Event afterTheLoad(int patient, Event death, boolean allAreNoted) {
    return after(new Last(standing.date(patient), standing.time(patient)), death, allAreNoted);
  }

  /** Empty unless the sites of a dealt load have reported events of the death's patient. */
  static Optional<Event> afterAllSites(Crosscheck sites, Event death, boolean isNew) {
    Last last = sites.lastEvents().get(death.patient());
    if (last == null) {
      return Optional.empty();
    }
    boolean losesLast =
        !last.or(sites.lostEvents().getOrDefault(death.patient(), last)).equals(last);
    return Optional.of(after(last, isNew ? unrecorded(death) : death, isNew || losesLast));
  }

  /** The time of its record dates a death only where the patient's events are not known. */
  static Event unrecorded(Event death) {
    var tags = Maps.filterKeys(death.details().tags(), key -> !key.equals(Tags.RECORDED));
    return death.with(death.details().withTags(ImmutableSortedMap.copyOfSorted(tags)));
  }

  private static Event after(Last last, Event death, boolean mayRecede) {
    long date = Math.max(last.date(), DatesAlone.recordedDateOf(death));
    long time = Math.max(date, last.time()) + 1;
    if (mayRecede && date != NEVER) {
      return DatesAlone.movedTo(death, date, time);
    }
    return DatesAlone.movedTo(
        death, Math.max(death.localDate(), date), Math.max(death.time(), time));
  }
}
