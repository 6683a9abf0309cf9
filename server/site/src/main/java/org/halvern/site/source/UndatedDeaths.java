package org.halvern.site.source;

import com.carrotsearch.hppc.IntLongHashMap;
import java.util.Arrays;
import java.util.Set;
import org.halvern.formats.dataset.Codes;
import org.halvern.formats.dataset.DatesAlone;
import org.halvern.formats.dataset.Tags;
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
  private static final class Last {
    final IntLongHashMap dates = new IntLongHashMap();
    final IntLongHashMap times = new IntLongHashMap();

    void note(int patient, long date, long time) {
      dates.put(patient, Math.max(date, date(patient)));
      times.put(patient, Math.max(time, time(patient)));
    }

    void note(int patient, Event event) {
      if (patient != PatientTable.ABSENT && !event.deleted() && !event.code().equals(Codes.DEATH)) {
        note(patient, DatesAlone.lastDateOf(event), event.time());
      }
    }

    long date(int patient) {
      return dates.getOrDefault(patient, NEVER);
    }

    long time(int patient) {
      return times.getOrDefault(patient, NEVER);
    }
  }

  private final Last standing = new Last();
  private final Last gone = new Last();
  private final RoaringBitmap toldAgain = new RoaringBitmap();
  private final RoaringBitmap dealt = new RoaringBitmap();

  /** A death whose stored date is not the written one had no sound date. */
  static boolean mayBeOne(Details details) {
    return details.tags().containsKey(Tags.WRITTEN_DATE)
        && TABLES.contains(Differences.tableOf(details));
  }

  static boolean isOne(Event event) {
    return isDeath(event) && mayBeOne(event.details());
  }

  /** Its cause is one happening with it. */
  static boolean isDeath(Event row) {
    return row.code().equals(Codes.DEATH) || Differences.tableOf(row).equals("death");
  }

  /** An event that the source has after the load. That is no cause of a stored death. */
  void noteStanding(int patient, Event event) {
    standing.note(patient, event);
  }

  /** The last of a dealt load's events, at whichever site. */
  void noteDealt(int patient, Event notice) {
    standing.note(patient, notice);
    dealt.add(patient);
  }

  void noteGone(int patient, Event row) {
    gone.note(patient, row);
  }

  void noteDeath(int patient) {
    toldAgain.add(patient);
  }

  /** Adds what a batch has shown, which removes nothing. */
  void add(UndatedDeaths more) {
    for (var date : more.standing.dates) {
      standing.note(date.key, date.value, more.standing.time(date.key));
    }
    toldAgain.or(more.toldAgain);
    dealt.or(more.dealt);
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
    long date = Math.max(standing.date(patient), DatesAlone.recordedDateOf(death));
    long time = Math.max(date, standing.time(patient)) + 1;
    if (allAreNoted && date != NEVER) {
      return DatesAlone.movedTo(death, date, time);
    }
    long ownDate = death.localDate();
    return DatesAlone.movedTo(death, Math.max(ownDate, date), Math.max(death.time(), time));
  }
}
