package org.halvern.formats.dataset;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.halvern.formats.EventFields;
import org.halvern.formats.dataset.History.Outcome;
import org.halvern.formats.source.RowIds;
import org.halvern.formats.source.SupersededIds;
import org.halvern.model.Event;

/**
 * Ties one patient's events to those that release 0.2 made of the same rows, so that a site that it
 * loaded doubles none of them, and keeps their corrections.
 */
final class PreviousIds {
  /** More would not fit into an id. */
  private static final int MAX_COUNTERPARTS = 4;

  private PreviousIds() {}

  /**
   * @param entries either all have a previous reading, or none has
   */
  static List<Outcome> settle(List<Entry> entries, History history) {
    List<Outcome> outcomes = history.settle(entries);
    if (entries.getFirst().previous == null) {
      return outcomes;
    }
    // Two spellings of one pseudonym were two patients.
    Map<String, List<Entry>> patients = new LinkedHashMap<>();
    for (Entry entry : entries) {
      Entry previous = Objects.requireNonNull(entry.previous);
      if (!previous.facts.isEmpty()) {
        patients.computeIfAbsent(previous.patient, _ -> new ArrayList<>()).add(previous);
      }
    }
    var previousEvents = new IdentityHashMap<Entry, List<Event>>();
    var joints = new PreviousJoints(history.terms().corrections());
    for (List<Entry> rows : patients.values()) {
      for (Outcome old : history.settleAsBefore(rows)) {
        previousEvents.put(old.entry(), old.events());
        joints.add(old);
      }
    }
    return outcomes.stream()
        .map(row -> tie(row, previousEvents.getOrDefault(row.entry().previous, List.of()), joints))
        .toList();
  }

  private static Outcome tie(Outcome row, List<Event> previous, PreviousJoints joints) {
    Set<String> ids = row.events().stream().map(event -> RowIds.own(event.id())).collect(toSet());
    Set<String> codes = row.events().stream().map(Event::code).collect(toSet());
    List<Event> gone = where(previous, old -> !ids.contains(RowIds.own(old.id())));
    gone.forEach(old -> row.entry().needs.add(SupersededIds.notice(old)));
    List<Event> recoded = where(gone, old -> !codes.contains(EventFields.composed(old.code())));
    List<Event> events = new ArrayList<>();
    for (Event event : row.events()) {
      List<Event> same =
          where(previous, old -> EventFields.composed(old.code()).equals(event.code()));
      List<Event> others = joints.givenByOthers(row.entry(), event, !same.isEmpty());
      if (same.isEmpty()) {
        same = where(recoded, old -> columnOf(old).equals(columnOf(event)));
      }
      // An event that is new to its row must not bring back what was retracted of that row.
      String id = event.id();
      List<Event> own = same.isEmpty() ? gone : same;
      for (Event old : Iterables.limit(others.isEmpty() ? own : others, MAX_COUNTERPARTS)) {
        // What release 0.1 gave another row was never this event.
        id = RowIds.withPrevious(id, others.isEmpty() ? old.id() : RowIds.own(old.id()));
      }
      events.add(
          new Event(
              id,
              1,
              false,
              event.patient(),
              event.code(),
              event.time(),
              event.value(),
              event.unit(),
              event.details()));
    }
    return new Outcome(row.entry(), events, row.byHash());
  }

  private static List<Event> where(List<Event> events, Predicate<Event> test) {
    return events.stream().filter(test).toList();
  }

  private static String columnOf(Event event) {
    return event.details().tags().getOrDefault(Tags.COLUMN, "");
  }
}
