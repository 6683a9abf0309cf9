package org.halvern.site.source;

import com.google.common.collect.ImmutableSortedMap;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import org.halvern.formats.dataset.Tags;
import org.halvern.model.Details;
import org.halvern.model.End;
import org.halvern.model.Event;
import org.halvern.storage.NewestRows.Row;

/**
 * Keeps what earlier loads knew of the dates of a FHIR resource that comes again. A delta lacks the
 * patient's other rows, by which a date alone is moved and a missing one is found.
 */
final class StoredDates {
  private static final String SEX = "PERSON:sex:";

  private StoredDates() {}

  static boolean isSex(Event event) {
    return event.code().startsWith(SEX);
  }

  /** The resource's stored event that says the same kind of thing. */
  static Optional<Row> counterpart(String code, List<Row> rows) {
    return rows.stream()
        .filter(
            row -> row.event().code().equals(code) || (code.startsWith(SEX) && isSex(row.event())))
        .findFirst();
  }

  /**
   * @param isBorrowed whether the event has no date of its own
   */
  static Event keptIn(Event event, boolean isBorrowed, Event stored) {
    if (!event.patient().equals(stored.patient())) {
      return event;
    } else if (isBorrowed && isSex(event)) {
      return stored.time() < event.time() ? datedAs(event, stored) : event;
    }
    boolean isUnmoved = event.details().dateAlone() && event.time() == event.localDate();
    Event kept =
        isUnmoved && stored.details().dateAlone() && stored.localDate() == event.localDate()
            ? datedAs(event, stored)
            : event;
    End end = kept.details().end();
    End storedEnd = stored.details().end();
    if (end == null || end.isOpen()) {
      return kept;
    } else if (storedEnd != null
        && end.dateAlone()
        && storedEnd.dateAlone()
        && end.localDate() == storedEnd.localDate()
        && end.time() == Math.max(end.localDate(), event.time())) {
      end = storedEnd;
    }
    return end.time() < kept.time() ? event : kept.with(kept.details().withEnd(end));
  }

  /** A death with a date alone, no earlier on that date than the stored one. */
  static Event laterOf(Event death, Event stored) {
    boolean isSame =
        death.patient().equals(stored.patient())
            && DatedDeaths.isOne(stored)
            && stored.localDate() == death.localDate();
    return isSame && stored.time() > death.time() ? datedAs(death, stored) : death;
  }

  /** A death with no date where the stored one lies, but after all that the load has too. */
  static Event undatedDeath(Event death, Event stored) {
    if (!death.details().tags().containsKey(Tags.RECORDED) && death.time() > stored.time()) {
      return death;
    }
    var tags = new TreeMap<>(death.details().tags());
    tags.compute(Tags.RECORDED, (key, _) -> stored.details().tags().get(key));
    return datedAs(
        death.with(death.details().withTags(ImmutableSortedMap.copyOfSorted(tags))), stored);
  }

  private static Event datedAs(Event event, Event other) {
    Details dating = other.details();
    return event.at(
        other.time(),
        event.details().withDating(dating.dayShift(), dating.dateAlone(), dating.offset()));
  }
}
