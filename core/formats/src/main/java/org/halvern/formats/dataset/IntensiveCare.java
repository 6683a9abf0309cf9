package org.halvern.formats.dataset;

import static org.halvern.model.Times.SECONDS_PER_DAY;

import java.util.ArrayList;
import java.util.List;
import org.halvern.formats.table.When;
import org.jspecify.annotations.Nullable;

/** A patient who is in intensive care already, by another row, is not transferred to it. */
final class IntensiveCare {
  private IntensiveCare() {}

  /**
   * Marks the transfers among one patient's happenings.
   *
   * @param asBefore whether a time there ends as its first row is written to, as in release 0.2
   */
  static void mark(List<Happening> happenings, boolean asBefore) {
    List<Happening> transfers = new ArrayList<>(0);
    for (Happening happening : happenings) {
      if (happening.fact.intensiveCare) {
        transfers.add(happening);
      }
    }
    transfers.sort(Stays.BY_START);
    Happening current = null;
    When until = null;
    List<Entry> rows = new ArrayList<>(0);
    for (Happening next : transfers) {
      When end = (next.open || next.fact.isStillThere) && !asBefore ? lastKnown(next) : next.end;
      if (current == null || !isStillThere(current.start, until, next.start)) {
        next.fact.code(Codes.ICU_TRANSFER);
        current = next;

        until = end;
        rows = new ArrayList<>(1);
        next.entry.givesFor(Codes.ICU_TRANSFER, next.entry, rows);
      } else if (!asBefore && end != null && (until == null || Stays.endsLater(end, until))) {

        until = end;
      }
      rows.add(next.entry);
    }
  }

  /**
   * A row that has not ended holds what starts within a day, such as its bed. Anything later may be
   * a return, since such a row is often just never closed.
   */
  private static When lastKnown(Happening open) {
    When start = open.start;
    When end =
        start.isTimed()
            ? new When(
                start.time() + SECONDS_PER_DAY, start.date() + SECONDS_PER_DAY, start.precision())
            : When.day(start.date() + 2 * SECONDS_PER_DAY);
    return open.end != null && Stays.endsLater(open.end, end) ? open.end : end;
  }

  /** Whether one time in intensive care holds the start of another that is no earlier. */
  static boolean isStillThere(When start, @Nullable When end, When next) {
    return (end != null && next.isBefore(end))
        || (!start.isTimed() && start.date() == next.date())
        || start.equals(next);
  }
}
