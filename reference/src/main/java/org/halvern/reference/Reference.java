package org.halvern.reference;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.halvern.model.Event;
import org.halvern.model.Refusal;
import org.halvern.model.query.Cohort;
import org.halvern.model.query.MixedUnits;
import org.halvern.model.query.Pattern;
import org.halvern.model.query.Query;

/**
 * Answers one query by brute force. Safe for many threads. Events may come in any order and from
 * any sites, and are the live ones: revisions have been settled by the caller.
 */
public final class Reference {
  private final Query query;
  private final EventTests tests;

  /** Any UNDER in the query has been expanded. */
  public Reference(Query query) {
    this.query = query;
    this.tests = new EventTests(query.cohort());
  }

  /** Whether the event can matter to a verdict. Dropping the others changes none. */
  public boolean reads(Event event) {
    return tests.anyAccepts(event);
  }

  public boolean isMember(Collection<Event> patientEvents) {
    return indexInstant(patientEvents).isPresent();
  }

  /**
   * Empty unless the patient is a member. Otherwise the earliest start of a match of the leftmost
   * pattern; for an OR, of any branch whose cohort holds the patient.
   */
  public OptionalLong indexInstant(Collection<Event> patientEvents) {
    return index(query.cohort(), new Search(new Timeline(patientEvents, tests, query.byDay())));
  }

  /**
   * The members among all of a network's events, with their index instants.
   *
   * @throws Refusal if the query compares a code that is stored in several units
   */
  public SortedMap<String, Long> members(Iterable<Event> events) {
    Map<String, List<Event>> byPatient = new HashMap<>();
    Map<String, Set<String>> unitsByCode = new HashMap<>();
    for (Event event : events) {
      byPatient.computeIfAbsent(event.patient(), _ -> new ArrayList<>()).add(event);
      noteUnit(event, unitsByCode);
    }
    checkUnits(unitsByCode);
    SortedMap<String, Long> members = new TreeMap<>();
    byPatient.forEach(
        (patient, timeline) -> indexInstant(timeline).ifPresent(at -> members.put(patient, at)));
    return members;
  }

  /** Gathers what {@link #checkUnits} needs, for callers that stream their events. */
  public static void noteUnit(Event event, Map<String, Set<String>> unitsByCode) {
    if (event.hasValue()) {
      unitsByCode.computeIfAbsent(event.code(), _ -> new HashSet<>()).add(event.unit());
    }
  }

  /** Refuses the query if it compares, with no stated unit, a code that is stored in several. */
  public void checkUnits(Map<String, Set<String>> unitsByCode) {
    new MixedUnits(query)
        .find(unitsByCode)
        .ifPresent(
            violation -> {
              throw new Refusal(Refusal.Kind.BAD_INPUT, violation.message());
            });
  }

  private static OptionalLong index(Cohort cohort, Search search) {
    return switch (cohort) {
      case Cohort.Matching(Pattern pattern) -> search.earliestStart(pattern);
      case Cohort.Union(List<Cohort> branches) ->
          branches.stream().flatMapToLong(branch -> index(branch, search).stream()).min();
      case Cohort.Intersection(List<Cohort> included, List<Cohort> excluded) -> {
        OptionalLong leftmost = index(included.getFirst(), search);
        boolean member =
            leftmost.isPresent()
                && included.stream().skip(1).allMatch(part -> index(part, search).isPresent())
                && excluded.stream().noneMatch(part -> index(part, search).isPresent());
        yield member ? leftmost : OptionalLong.empty();
      }
    };
  }
}
