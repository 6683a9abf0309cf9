package org.halvern.site.source;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.halvern.formats.dataset.Codes;
import org.halvern.formats.dataset.PlacedEvents;
import org.halvern.formats.source.LoadOrder;
import org.halvern.formats.source.RowContent;
import org.halvern.formats.source.Ward;
import org.halvern.formats.table.When;
import org.halvern.model.Event;
import org.halvern.storage.NewestRows;
import org.halvern.storage.SourceRows;

/**
 * Gives events that stand for the times of FHIR wards with no code, since those place all of their
 * patient's dates alone. Only a memo tells of such a ward, and only its stay of its patient. For
 * one thread at a time.
 */
final class WardTimes {
  private final LoadRequest request;
  private final SourceRows memos;

  /** By {@link Ward#whole}, the memos that the load adds, and those that it takes away. */
  private final ListMultimap<String, Event> gained = ArrayListMultimap.create();

  private final ListMultimap<String, Event> lost = ArrayListMultimap.create();

  /** Likewise the patient of each stay after the load, for those whose dates are placed. */
  private final Map<String, String> patients = new HashMap<>();

  WardTimes(LoadRequest request) {
    this.request = request;
    memos = SourceRows.named(request.name()).where(row -> Ward.lastIn(row).isPresent());
  }

  /** A row that the load adds, or a stored one that stays. */
  void note(Event row) {
    Ward.lastIn(row.details()).ifPresent(ward -> gained.put(ward.whole(), row));
    if (isStay(row)) {
      patients.put(nameOf(row), row.patient());
    }
  }

  void noteLost(Event memo) {
    Ward.lastIn(memo.details()).ifPresent(ward -> lost.put(ward.whole(), memo));
  }

  /** Passes on the times that the load adds and those that it takes away. */
  void scanChanged(NewestRows stored, Consumer<Event> comes, Consumer<Event> goes) {
    if (gained.isEmpty() && lost.isEmpty()) {
      return;
    }
    stored.scan(
        SourceRows.named(request.name()).where(row -> row.rowCodes().contains(Codes.STAY)),
        stored.new Marks(),
        _ -> true,
        row -> {
          Event stay = row.event();
          if (isStay(stay)) {
            lost.get(nameOf(stay)).forEach(memo -> eventOf(memo, stay.patient()).ifPresent(goes));
            gained
                .get(nameOf(stay))
                .forEach(memo -> eventOf(memo, stay.patient()).ifPresent(comes));
          }
        });
    gained.values().forEach(memo -> eventOf(memo).ifPresent(comes));
  }

  /** Passes on the times of the noted stays' wards, as they stand after the load. */
  void scanAll(NewestRows stored, NewestRows.Marks gone, Consumer<Event> action) {
    if (!patients.isEmpty()) {
      gained.values().forEach(memo -> eventOf(memo).ifPresent(action));
      stored.scan(memos, gone, _ -> true, row -> eventOf(row.event()).ifPresent(action));
    }
  }

  private Optional<Event> eventOf(Event memo) {
    return Ward.lastIn(memo.details())
        .map(ward -> patients.get(ward.whole()))
        .flatMap(patient -> eventOf(memo, patient));
  }

  private Optional<Event> eventOf(Event memo, String patient) {
    When last = requireNonNull(Ward.lastIn(memo.details()).orElseThrow().end());
    return PlacedEvents.standIn(patient, Ward.startIn(memo).orElse(null), last)
        .map(event -> event.with(event.details().withSource(request.name())));
  }

  private boolean isStay(Event row) {
    return request.order().kind() == LoadOrder.Kind.RESOURCES && row.code().equals(Codes.STAY);
  }

  private static String nameOf(Event stay) {
    return Ward.nameOf(RowContent.asWritten(stay.details().visit()));
  }
}
