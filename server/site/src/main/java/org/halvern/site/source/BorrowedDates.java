package org.halvern.site.source;

import com.carrotsearch.hppc.LongHashSet;
import com.google.common.hash.Hashing;
import org.halvern.formats.dataset.Codes;
import org.halvern.formats.dataset.Tags;
import org.halvern.formats.source.Crosscheck;
import org.halvern.formats.source.LoadOrder;
import org.halvern.model.Details;
import org.halvern.model.Event;

/**
 * Refuses a load that moves or removes the visit, report or birth from which a stored row took its
 * date, and does not hold that row. For one thread at a time.
 */
final class BorrowedDates {

  // Hashes of the dates that rows may have taken, and of patients.
  private final LongHashSet standing = new LongHashSet();
  private final LongHashSet gone = new LongHashSet();
  private final LongHashSet lostBirths = new LongHashSet();

  /** An event of the load. */
  void noteStanding(Event event) {
    note(event, standing);
  }

  /** One that the load deals to another site. */
  void noteBirth(String patient, long date) {
    standing.add(ofBirth(patient, date));
  }

  /**
   * Only once all of the load's events are noted.
   *
   * @param patient whose birth counts from now on, which a merge may change
   */
  void noteGone(Event row, String patient) {
    if (!row.code().equals(Codes.BIRTH)) {
      note(row, gone);
    } else if (!standing.contains(ofBirth(patient, row.localDate()))) {
      lostBirths.add(ofAge(row));
    }
  }

  void add(BorrowedDates more) {
    standing.addAll(more.standing);
  }

  long heapBytes() {
    return Held.inTables(standing, gone, lostBirths);
  }

  /** Tells the other sites of a dealt load, which may have the patients' ages. */
  void reportTo(Crosscheck report) {
    for (var patient : lostBirths) {
      report.lostBirths().add(patient.value);
    }
  }

  void check(LoadRequest request, Omissions.Rest rest) {
    if (request.order().kind() == LoadOrder.Kind.RESOURCES) {
      gone.addAll(lostBirths);
      request.order().crosscheck().lostBirths().forEach(gone::add);
    }
    gone.removeAll(standing);
    if (gone.isEmpty()) {
      return;
    }
    rest.scanWhere(
        details -> details.tags().containsKey(Tags.WRITTEN_DATE) || hasBorrowedEnd(details),
        _ -> true,
        row -> {
          String table = Differences.tableOf(row);
          boolean isBorrowed = row.details().tags().containsKey(Tags.WRITTEN_DATE);
          boolean isAlone = isBorrowed && row.details().dateAlone() && !UndatedDeaths.isDeath(row);
          if ((isAlone && gone.contains(ofVisit(row)))
              || ((isAlone || hasBorrowedEnd(row.details())) && gone.contains(ofAge(row)))
              || (isBorrowed && table.equals("Observation") && gone.contains(ofReport(row)))) {
            throw Omissions.refusal(
                request,
                "moves or removes a visit, report or birth that gave an earlier row its date",
                table);
          }
        });
  }

  static boolean hasBorrowedEnd(Details details) {
    return Tags.NONE.equals(details.tags().get(Tags.WRITTEN_END));
  }

  private static void note(Event event, LongHashSet dates) {
    if (event.deleted()) {
      return;
    }
    String table = Differences.tableOf(event);
    if (Omissions.VISITS.contains(table) && !event.code().equals(Codes.DISCHARGE)) {
      dates.add(ofVisit(event));
    } else if (table.equals("DiagnosticReport")) {
      dates.add(ofReport(event));
    } else if (event.code().equals(Codes.BIRTH)) {
      dates.add(ofBirth(event.patient(), event.localDate()));
    }
  }

  private static long ofVisit(Event event) {
    return hash('v', event.patient(), event.details().visit(), event.localDate());
  }

  private static long ofReport(Event event) {
    return hash('r', event.patient(), "", event.localDate());
  }

  private static long ofBirth(String patient, long date) {
    return hash('b', patient, "", date);
  }

  private static long ofAge(Event event) {
    return hash('a', event.patient(), "", 0);
  }

  private static long hash(char kind, String patient, String visit, long date) {
    String text = kind + patient + '\0' + visit + '\0' + date;
    return Hashing.murmur3_128().hashUnencodedChars(text).asLong();
  }
}
