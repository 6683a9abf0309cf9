package org.halvern.formats.dataset;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.halvern.formats.dataset.Fact.Role;
import org.halvern.formats.table.When;
import org.jspecify.annotations.Nullable;

/**
 * Finds the dates that a server has padded with 00:00:00, in a format that has true midnights too.
 * A midnight is a date alone where the patient's rows show that it cannot be the time.
 */
final class PaddedDates {
  /** Stands for all visits, and for none. */
  private static final String ANY_VISIT = "";

  private record VisitDay(String visit, long date) {}

  private final Map<String, Fact> visits = new HashMap<>();

  /** When the last thing began that has a sure time. */
  private final Map<VisitDay, Long> lastStarts = new HashMap<>();

  private PaddedDates() {}

  /** Comes before {@link SoundDates}, for all of one patient's rows. */
  static void settle(List<Entry> entries) {
    List<Entry> doubted = entries.stream().filter(PaddedDates::hasMidnight).toList();
    if (!doubted.isEmpty()) {
      var dates = new PaddedDates();
      entries.forEach(entry -> entry.facts.forEach(fact -> dates.learn(entry, fact)));
      doubted.forEach(entry -> entry.facts.forEach(fact -> dates.settle(entry, fact)));
    }
  }

  private static boolean hasMidnight(Entry entry) {
    for (Fact fact : entry.mayBePadded ? entry.facts : List.<Fact>of()) {
      if (dateIn(fact.start, entry) != null
          || dateIn(fact.end, entry) != null
          || (fact.start == null
              && fact.fallbacks.stream().anyMatch(when -> dateIn(when, entry) != null))) {
        return true;
      }
    }
    return false;
  }

  /** The date that it stands for if it is padded; null if it cannot be. */
  private static @Nullable When dateIn(@Nullable When when, Entry entry) {
    if (when == null || !when.isTimed() || !entry.mayBePadded) {
      return null;
    } else if (when.time() + when.ahead() == when.date()) {
      return When.day(when.date());
    }
    return when.clock() == When.Clock.MIDNIGHT_IN_UTC ? When.day(when.time()) : null;
  }

  private void learn(Entry entry, Fact fact) {
    When start = fact.start;
    if (start == null || !start.isTimed() || dateIn(start, entry) != null) {
      return;
    }
    if (fact.isVisit() && !entry.visit.isEmpty()) {
      visits.merge(entry.visit, fact, (a, b) -> startsAfter(a, start) ? b : a);
    }
    Stream.of(ANY_VISIT, entry.visit, fact.partOf)
        .forEach(
            visit -> lastStarts.merge(new VisitDay(visit, start.date()), start.time(), Math::max));
  }

  private static boolean startsAfter(Fact fact, When when) {
    return fact.start != null && when.isBefore(fact.start);
  }

  private void settle(Entry entry, Fact fact) {
    When start = fact.start == null ? null : soundStart(fact.start, entry, fact);
    When end = fact.end == null ? null : soundEnd(fact.end, entry, fact, start);
    List<When> fallbacks =
        fact.start != null
            ? fact.fallbacks
            : fact.fallbacks.stream().map(when -> soundStart(when, entry, fact)).toList();
    if (isChanged(fact.start, start)
        || isChanged(fact.end, end)
        || !fallbacks.equals(fact.fallbacks)) {
      entry.note("its time of 00:00:00 would come too early on its day, so it is a date alone");
      fact.former = fact.formerAsWritten();
      fact.start = start;
      fact.end = end;
      fact.fallbacks = fallbacks;
    }
  }

  private static boolean isChanged(@Nullable When written, @Nullable When sound) {
    return written != null && !written.equals(sound);
  }

  private When soundStart(When written, Entry entry, Fact fact) {
    When date = dateIn(written, entry);
    if (date == null) {
      return written;
    }
    boolean isTooEarly =
        fact.role == Role.DEATH
            ? beginsLater(ANY_VISIT, date, written)
            : isBeforeVisit(fact.isVisit() ? fact.partOf : entry.visit, date, written);
    return isTooEarly ? date : written;
  }

  /**
   * @param start the fact's, once that is settled
   */
  private When soundEnd(When written, Entry entry, Fact fact, @Nullable When start) {
    When date = dateIn(written, entry);
    if (date == null) {
      return written;
    }
    boolean isTooEarly =
        isChanged(fact.start, start)
            || (start != null && start.date() == date.date() && written.isBefore(start))
            || (fact.isVisit()
                && !entry.visit.isEmpty()
                && beginsLater(entry.visit, date, written));
    return isTooEarly ? date : written;
  }

  private boolean isBeforeVisit(String id, When date, When written) {
    Fact visit = visits.get(id);
    return visit != null
        && visit.start != null
        && visit.start.date() == date.date()
        && startsAfter(visit, written);
  }

  private boolean beginsLater(String visit, When date, When written) {
    return lastStarts.getOrDefault(new VisitDay(visit, date.date()), Long.MIN_VALUE)
        > written.time();
  }
}
