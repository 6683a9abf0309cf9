package org.halvern.formats.dataset;

import java.util.ArrayList;
import java.util.List;
import org.halvern.formats.dataset.Fact.Role;
import org.halvern.formats.source.Awaited;
import org.halvern.formats.table.When;
import org.jspecify.annotations.Nullable;

/** A patient who is in intensive care already, by another row, is not transferred to it. */
final class IntensiveCare {
  private IntensiveCare() {}

  /**
   * Marks the transfers among one patient's happenings, whose stays are settled.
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
      When end = next.open && !asBefore ? lastKnown(next, happenings) : next.end;
      // From where this row alone shows that the patient is there.
      When from = null;
      if (current == null || !isStillThere(current.start, until, next.start)) {
        next.fact.code(Codes.ICU_TRANSFER);
        current = next;
        from = next.start;
        until = end;
        rows = new ArrayList<>(1);
        next.entry.givesFor(Codes.ICU_TRANSFER, next.entry, rows);
      } else if (!asBefore && end != null && (until == null || Stays.endsLater(end, until))) {
        from = until == null ? next.start : until;
        until = end;
      }
      rows.add(next.entry);
      next.entry.awaits(
          Awaited.END_OF_INTENSIVE_CARE,
          next.fact,
          current.entry.equals(next.entry) ? null : next.start);
      next.entry.awaits(Awaited.INTENSIVE_CARE, next.fact, from, end);
    }
  }

  /** A row that was never closed is over by the next discharge or admission, or a long silence. */
  private static When lastKnown(Happening open, List<Happening> happenings) {
    When written = open.end == null ? open.start : open.end;
    When end = When.day(written.date() + Stays.LONGEST_SILENCE);
    for (Happening edge : happenings) {
      boolean endsIt =
          edge.fact.role == Role.ADMISSION
              ? open.start.isBefore(edge.start)
              : edge.fact.role == Role.DISCHARGE && !edge.start.isBefore(open.start);
      end = endsIt && edge.start.isBefore(end) ? edge.start : end;
    }
    return end.isBefore(written) ? written : end;
  }

  /** Whether one time in intensive care holds the start of another that is no earlier. */
  static boolean isStillThere(When start, @Nullable When end, When next) {
    return (end != null && next.isBefore(end))
        || (!start.isTimed() && start.date() == next.date())
        || start.equals(next);
  }
}
