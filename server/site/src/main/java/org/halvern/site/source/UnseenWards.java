package org.halvern.site.source;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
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
 * stay and has no code, so that only a memo shows it. For one thread at a time.
 */
final class UnseenWards {
  private final LoadRequest request;
  private final StoredIds ids;

  /** By stored resource, those that the load adds or changes. */
  private final Map<String, When> newStarts = new HashMap<>();

  /** Likewise those that go or change. */
  private final Map<String, When> lostStarts = new HashMap<>();

  UnseenWards(LoadRequest request) {
    this.request = request;
    ids = new StoredIds(request.name());
  }

  /** A row that the load adds. */
  void note(Event row) {
    Ward.startIn(row).ifPresent(start -> newStarts.put(StoredIds.resourceOf(row.id()), start));
  }

  void noteLost(Event row) {
    Ward.startIn(row).ifPresent(start -> lostStarts.put(StoredIds.resourceOf(row.id()), start));
  }

  /** Passes on the stored events that followed a start which is no more, even if they go. */
  void scanReleased(NewestRows stored, Consumer<Event> action) {
    lostStarts.entrySet().removeAll(newStarts.entrySet());
    if (!lostStarts.isEmpty()) {
      stored.scan(
          SourceRows.named(request.name()).where(Details::dateAlone),
          stored.new Marks(),
          _ -> true,
          row -> {
            When start = mayFollow(row.event()) ? lostStarts.get(wardOf(row.event())) : null;
            if (start != null && start.time() == row.event().time()) {
              action.accept(row.event());
            }
          });
    }
  }

  /** Passes on the stored events that may have to follow one of the load's wards. */
  void scanTheirEvents(NewestRows stored, NewestRows.Marks gone, Consumer<Event> action) {
    if (!newStarts.isEmpty()) {
      stored.scan(
          SourceRows.named(request.name()),
          gone,
          _ -> true,
          row -> {
            if (mayFollow(row.event()) && newStarts.containsKey(wardOf(row.event()))) {
              action.accept(row.event());
            }
          });
    }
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
