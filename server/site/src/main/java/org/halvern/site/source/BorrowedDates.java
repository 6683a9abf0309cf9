package org.halvern.site.source;

import com.carrotsearch.hppc.LongHashSet;
import com.google.common.hash.Hashing;
import org.halvern.formats.dataset.Codes;
import org.halvern.formats.dataset.Tags;
import org.halvern.formats.source.LoadOrder;
import org.halvern.model.Event;

/**
 * Refuses a load that moves or removes the visit, report or birth from which a stored row took its
 * date, and does not hold that row. For one thread at a time.
 */
final class BorrowedDates {

  private static final long ANY_DATE = Long.MIN_VALUE;

  // Hashes of the dates that rows may have taken, and of patients.
  private final LongHashSet standing = new LongHashSet();
  private final LongHashSet gone = new LongHashSet();

  /** An event of the load. */
  void noteStanding(Event event) {
    note(event, standing);
  }

  /**
   * Only once all of the load's events are noted.
   *
   * @param patient whose birth counts from now on, which a merge may change
   */
  void noteGone(Event row, String patient) {
    if (!row.code().equals(Codes.BIRTH)) {
      note(row, gone);
    } else if (standing.contains(ofBirth(patient, ANY_DATE))
        && !standing.contains(ofBirth(patient, row.localDate()))) {
      gone.add(ofAge(row));
    }
  }

  void add(BorrowedDates more) {
    standing.addAll(more.standing);
  }

  long heapBytes() {
    return Held.inTables(standing, gone);
  }

  void check(LoadRequest request, Omissions.Rest rest) {
    gone.removeAll(standing);
    if (gone.isEmpty()) {
      return;
    }
    boolean hasAges = request.order().kind() == LoadOrder.Kind.RESOURCES;
    rest.scanWhere(
        details -> details.tags().containsKey(Tags.WRITTEN_DATE),
        _ -> true,
        row -> {
          String table = Differences.tableOf(row);
          boolean isAlone = row.details().dateAlone() && !UndatedDeaths.isDeath(row);
          if ((isAlone && gone.contains(ofVisit(row)))
              || (isAlone && hasAges && gone.contains(ofAge(row)))
              || (table.equals("Observation") && gone.contains(ofReport(row)))) {
            throw Omissions.refusal(
                request,
                "moves or removes a visit, report or birth that gave an earlier row its date",
                table);
          }
        });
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
      dates.addAll(ofBirth(event.patient(), ANY_DATE), ofBirth(event.patient(), event.localDate()));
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
    return hash('a', event.patient(), "", ANY_DATE);
  }

  private static long hash(char kind, String patient, String visit, long date) {
    String text = kind + patient + '\0' + visit + '\0' + date;
    return Hashing.murmur3_128().hashUnencodedChars(text).asLong();
  }
}
