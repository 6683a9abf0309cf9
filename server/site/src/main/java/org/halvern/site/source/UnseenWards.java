package org.halvern.site.source;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.halvern.formats.dataset.Codes;
import org.halvern.formats.dataset.DatesAlone;
import org.halvern.formats.source.LoadOrder;
import org.halvern.formats.source.Memos;
import org.halvern.formats.source.RowContent;
import org.halvern.formats.source.RowIds;
import org.halvern.formats.source.StoredIds;
import org.halvern.formats.source.Ward;
import org.halvern.formats.table.When;
import org.halvern.model.Details;
import org.halvern.model.End;
import org.halvern.model.Event;
import org.halvern.storage.NewestRows;
import org.halvern.storage.SourceRows;

/**
 * Keeps a date alone from lying before the start of its FHIR visit, where that is part of another's
 * stay and has no code, so that only a memo shows it. Likewise that stay's discharge. For one
 * thread at a time.
 */
final class UnseenWards {
  private final LoadRequest request;
  private final StoredIds ids;

  /** By stored resource, those that the load adds or changes. */
  private final Map<String, When> newStarts = new HashMap<>();

  /** Likewise those that go or change. */
  private final Map<String, When> lostStarts = new HashMap<>();

  /** By {@link Ward#whole}, the memos that the load adds or changes. */
  private final ListMultimap<String, Event> newOfStay = ArrayListMultimap.create();

  /** Likewise those that go or change. */
  private final ListMultimap<String, Event> lostOfStay = ArrayListMultimap.create();

  /** Likewise all that stand after the load, for the discharges that are to be placed. */
  private final Map<String, List<Event>> ofDischarges = new HashMap<>();

  UnseenWards(LoadRequest request) {
    this.request = request;
    ids = new StoredIds(request.name());
  }

  /** A row that the load adds. */
  void note(Event row) {
    Ward.startIn(row).ifPresent(start -> newStarts.put(StoredIds.resourceOf(row.id()), start));
    Ward.lastIn(row.details()).ifPresent(ward -> newOfStay.put(ward.whole(), row));
  }

  void noteLost(Event row) {
    Ward.startIn(row).ifPresent(start -> lostStarts.put(StoredIds.resourceOf(row.id()), start));
    Ward.lastIn(row.details()).ifPresent(ward -> lostOfStay.put(ward.whole(), row));
  }

  /** Passes on the stored events that followed a start which is no more, even if they go. */
  void scanReleased(NewestRows stored, Consumer<Event> action) {
    lostStarts.entrySet().removeAll(newStarts.entrySet());
    if (!lostStarts.isEmpty() || !lostOfStay.isEmpty()) {
      stored.scan(
          SourceRows.named(request.name()).where(Details::dateAlone),
          stored.new Marks(),
          _ -> true,
          row -> {
            When start = mayFollow(row.event()) ? lostStarts.get(wardOf(row.event())) : null;
            if ((start != null && start.time() == row.event().time())
                || mayHaveFollowedLost(row.event())) {
              action.accept(row.event());
            }
          });
    }
  }

  /** Of a discharge. What else it followed places it again, unless that was retracted. */
  private boolean mayHaveFollowedLost(Event event) {
    return isDischarge(event)
        && event.time() > event.localDate()
        && lostOfStay.get(stayOf(event)).stream()
            .anyMatch(
                lost ->
                    newOfStay.get(stayOf(event)).stream()
                            .noneMatch(memo -> memo.id().equals(lost.id()))
                        || Ward.startIn(lost)
                            .filter(start -> start.time() + 1 == event.time())
                            .filter(
                                start -> lostStarts.containsKey(StoredIds.resourceOf(lost.id())))
                            .isPresent());
  }

  /** Passes on the stored events that may have to follow one of the load's wards. */
  void scanTheirEvents(NewestRows stored, NewestRows.Marks gone, Consumer<Event> action) {
    if (!newStarts.isEmpty() || !newOfStay.isEmpty()) {
      stored.scan(
          SourceRows.named(request.name()),
          gone,
          _ -> true,
          row -> {
            if ((mayFollow(row.event()) && newStarts.containsKey(wardOf(row.event())))
                || (isDischarge(row.event()) && newOfStay.containsKey(stayOf(row.event())))) {
              action.accept(row.event());
            }
          });
    }
  }

  /** An event that is to be placed. */
  void noteIfDischarge(Event event) {
    if (isDischarge(event)) {
      ofDischarges.putIfAbsent(stayOf(event), List.of());
    }
  }

  /** Only once all events are noted. */
  void findThoseOfDischarges(NewestRows stored, NewestRows.Marks gone) {
    if (ofDischarges.isEmpty()) {
      return;
    }
    Consumer<Event> add =
        memo ->
            ofDischarges.computeIfPresent(
                Ward.lastIn(memo.details()).orElseThrow().whole(),
                (_, known) -> Stream.concat(known.stream(), Stream.of(memo)).toList());
    newOfStay.values().forEach(add);
    stored.scan(
        SourceRows.named(request.name()).where(row -> Ward.lastIn(row).isPresent()),
        gone,
        _ -> true,
        row -> add.accept(row.event()));
  }

  /**
   * A discharge follows its wards' starts, and their timed events of its date.
   *
   * @param near the patient's events
   */
  Event afterItsWards(Event event, List<Event> near) {
    List<Event> memos =
        isDischarge(event) ? ofDischarges.getOrDefault(stayOf(event), List.of()) : List.of();
    long time = event.time();
    for (Event memo : memos) {
      time = Math.max(time, Ward.startIn(memo).map(start -> start.time() + 1).orElse(time));
      for (Event other : near) {
        if (!other.details().dateAlone()
            && other.localDate() == event.localDate()
            && !other.details().visit().isEmpty()
            && wardOf(other).equals(StoredIds.resourceOf(memo.id()))) {
          time = Math.max(time, other.time() + 1);
        }
      }
    }
    return time == event.time() ? event : DatesAlone.movedTo(event, event.localDate(), time);
  }

  private boolean isDischarge(Event event) {
    return request.order().kind() == LoadOrder.Kind.RESOURCES
        && event.details().dateAlone()
        && event.code().equals(Codes.DISCHARGE);
  }

  private static String stayOf(Event discharge) {
    return Ward.nameOf(RowContent.asWritten(discharge.details().visit()));
  }

  Event afterItsWard(Event event, NewestRows.Finder finder, NewestRows.Marks gone) {
    if (!mayFollow(event)) {
      return event;
    }
    String ward = wardOf(event);
    return Optional.ofNullable(newStarts.get(ward))
        .or(
            () ->
                Stream.of(Ward.memoIdOf(ward), Memos.idOfJoinedVisit(ward))
                    .flatMap(id -> finder.find(id).stream())
                    .filter(memo -> !gone.contains(memo))
                    .flatMap(memo -> Ward.startIn(memo.event()).stream())
                    .findFirst())
        .filter(start -> start.date() == event.localDate() && start.time() > event.time())
        .map(start -> DatesAlone.movedTo(event, start.date(), start.time()))
        .map(moved -> withEndAfterStart(moved).orElse(event))
        .orElse(event);
  }

  private static Optional<Event> withEndAfterStart(Event event) {
    End end = event.details().end();
    if (end == null || end.time() >= event.time()) {
      return Optional.of(event);
    }
    return end.dateAlone()
        ? Optional.of(event.with(event.details().withEnd(End.at(event))))
        : Optional.empty();
  }

  private boolean mayFollow(Event event) {
    return request.order().kind() == LoadOrder.Kind.RESOURCES
        && event.details().dateAlone()
        && !event.details().visit().isEmpty()
        && !Differences.tableOf(event).equals("Encounter");
  }

  private String wardOf(Event event) {
    String visit = RowContent.asWritten(event.details().visit());
    return ids.of(RowIds.ofResource("Encounter", visit, 0)).resource();
  }
}
