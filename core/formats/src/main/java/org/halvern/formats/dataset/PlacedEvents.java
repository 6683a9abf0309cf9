package org.halvern.formats.dataset;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.halvern.formats.dataset.Fact.Role;
import org.halvern.formats.table.When;
import org.halvern.model.Details;
import org.halvern.model.End;
import org.halvern.model.Event;
import org.halvern.model.Times;
import org.jspecify.annotations.Nullable;

/**
 * Lets {@link DatesAlone} order the events that several loads gave one patient. Events say less
 * than their rows did, so each starts from where it lies, unless what put it there has gone.
 */
public final class PlacedEvents {
  /** The id of each event of an {@link #outline}. */
  public static final String OUTLINED = "o";

  private static final Set<String> VISIT_TABLES =
      Set.of("Encounter", "visit_occurrence", "encounters");
  private static final Set<String> OTHER_VISITS =
      Set.of(Codes.EMERGENCY, Codes.OUTPATIENT, Codes.OTHER_VISIT);

  /** A date alone lies a second from what moved it, and may have moved others in turn. */
  private static final int FOLLOWING_SECONDS = 3;

  /** Where a stay starts or ends. */
  private record Edge(String visit, long time) {
    Edge(Happening happening, When when) {
      this(happening.entry.visit, when.time());
    }
  }

  private PlacedEvents() {}

  /**
   * The same live events, in the same order, with their dates alone moved as far as they must be.
   */
  public static List<Event> settle(List<Event> events) {
    Set<String> classedVisits =
        events.stream()
            .filter(event -> roleOf(event) == Role.ADMISSION || roleOf(event) == Role.VISIT)
            .map(event -> event.details().visit())
            .collect(Collectors.toSet());
    List<Happening> happenings =
        events.stream().map(event -> happeningOf(event, classedVisits)).toList();
    tieStays(happenings);
    tiePeriods(happenings);
    DatesAlone.settle(happenings);
    return IntStream.range(0, events.size())
        .mapToObj(i -> placed(events.get(i), happenings.get(i)))
        .toList();
  }

  /** The edges by which the event may have moved a date alone. */
  public static Stream<End> movingEdgesOf(Event event) {
    return Stream.concat(Stream.of(End.at(event)), Stream.ofNullable(event.details().end()))
        .filter(edge -> !edge.isOpen() && (!edge.dateAlone() || edge.time() != edge.localDate()));
  }

  /** The event with its dates alone back where they began, if they lie by one of these times. */
  public static Event released(Event event, NavigableSet<Long> lost) {
    Predicate<End> followed =
        edge ->
            edge.dateAlone()
                && !lost.subSet(
                        edge.time() - FOLLOWING_SECONDS, edge.time() + FOLLOWING_SECONDS + 1)
                    .isEmpty();
    boolean isDeath = roleOf(event) == Role.DEATH;
    // A death with a date also follows corrections, and is moved back with those in view.
    if (lost.isEmpty() || (isDeath && !event.details().tags().containsKey(Tags.WRITTEN_DATE))) {
      return event;
    }
    Event start =
        followed.test(End.at(event))
            ? DatesAlone.movedTo(event, event.localDate(), event.localDate() + (isDeath ? 1 : 0))
            : event;
    End end = event.details().end();
    if (end != null && followed.test(end)) {
      end =
          End.at(
              DatesAlone.movedTo(event, end.localDate(), Math.max(end.localDate(), start.time())));
    }
    return end != null && end.time() < start.time()
        ? event
        : start.with(start.details().withEnd(end));
  }

  /**
   * Those of one patient's events that bear on the dates alone at other sites, with little else.
   */
  public static List<Event> outline(List<Event> events) {
    Set<Event> outline = new LinkedHashSet<>();
    Map<Long, Event> firsts = new HashMap<>();
    Map<Long, Event> lasts = new HashMap<>();
    Map<Long, Event> lastsAlone = new HashMap<>();
    Map<Long, Event> lastEnds = new HashMap<>();
    Comparator<Event> byTime = Comparator.comparingLong(Event::time);
    for (Event event : events) {
      if (isOfStay(event)) {
        outline.add(event);
      }
      if (!event.details().dateAlone()) {
        firsts.merge(event.localDate(), event, BinaryOperator.minBy(byTime));
        lasts.merge(event.localDate(), event, BinaryOperator.maxBy(byTime));
      } else if (event.time() > event.localDate()) {
        lastsAlone.merge(event.localDate(), event, BinaryOperator.maxBy(byTime));
      }
      End end = event.details().end();
      if (end != null && !end.isOpen() && !end.dateAlone()) {
        lastEnds.merge(
            end.localDate(),
            event,
            (one, _) -> requireNonNull(one.details().end()).time() < end.time() ? event : one);
      }
    }
    Stream.of(firsts, lasts, lastsAlone, lastEnds).map(Map::values).forEach(outline::addAll);
    return outline.stream().map(PlacedEvents::bare).toList();
  }

  /**
   * What an {@link #outline} would have for a row with no event. Empty if it has no time of day.
   *
   * @param start null unless it is timed
   */
  public static Optional<Event> standIn(String patient, @Nullable When start, When last) {
    if (start == null && !last.isTimed()) {
      return Optional.empty();
    }
    When from =
        start != null
            ? start
            : new When(Math.min(last.date(), last.time()), last.date(), When.Precision.DAY);
    Details details =
        Details.NONE
            .withDating(EventMaker.dayShift(from), !from.isTimed())
            .withEnd(
                last.isTimed() ? new End(last.time(), EventMaker.dayShift(last), false) : null);
    return Optional.of(
        new Event(OUTLINED, 1, false, patient, "-", from.time(), Double.NaN, "", details));
  }

  private static boolean isOfStay(Event event) {
    return event.code().equals(Codes.STAY) || event.code().equals(Codes.DISCHARGE);
  }

  private static Event bare(Event event) {
    Details full = event.details();
    Details details =
        Details.NONE
            .withDating(full.dayShift(), full.dateAlone())
            .withEnd(full.end())
            .withVisit(isOfStay(event) ? full.visit() : "");
    String code = isOfStay(event) ? event.code() : "-";
    return new Event(
        OUTLINED, 1, false, event.patient(), code, event.time(), Double.NaN, "", details);
  }

  private static Happening happeningOf(Event event, Set<String> classedVisits) {
    var entry = new Entry("", "", "-");
    entry.visit = event.details().visit();
    // A visit that is part of another's stay has only its own codes.
    boolean isWard =
        VISIT_TABLES.contains(tableOf(event))
            && !event.code().startsWith("ADT:")
            && !classedVisits.contains(entry.visit);
    When start = when(End.at(event));
    Fact fact = entry.add(isWard ? Role.INPATIENT_VISIT : roleOf(event), start).code(event.code());
    var happening = new Happening(entry, fact, fact.formerAsWritten(), start);
    End end = event.details().end();
    happening.end = end == null || end.isOpen() ? null : when(end);
    happening.comesLast =
        fact.role == Role.DEATH && event.details().tags().containsKey(Tags.WRITTEN_DATE);
    return happening;
  }

  private static Role roleOf(Event event) {
    List<String> row = event.details().rowCodes();
    for (String code : row.isEmpty() ? List.of(event.code()) : row) {
      Role role =
          switch (code) {
            case Codes.BIRTH -> Role.BIRTH;
            case Codes.MALE, Codes.FEMALE, Codes.OTHER_SEX, Codes.UNKNOWN_SEX -> Role.SEX;
            case Codes.DEATH -> Role.DEATH;
            case Codes.OBSERVATION_PERIOD -> Role.PERIOD;
            case Codes.OBSERVATION_END -> Role.PERIOD_END;
            case Codes.STAY -> Role.ADMISSION;
            case Codes.DISCHARGE -> Role.DISCHARGE;
            default -> Role.PLAIN;
          };
      if (role != Role.PLAIN) {
        return role;
      }
    }
    return OTHER_VISITS.contains(event.code()) || row.stream().anyMatch(OTHER_VISITS::contains)
        ? Role.VISIT
        : Role.PLAIN;
  }

  private static String tableOf(Event event) {
    return event.details().tags().getOrDefault(Tags.TABLE, "");
  }

  private static When when(End edge) {
    return new When(
        edge.time(),
        Times.localDate(edge.time(), edge.dayShift()),
        edge.dateAlone() ? When.Precision.DAY : When.Precision.TIME);
  }

  private static void tieStays(List<Happening> happenings) {
    Map<Edge, Stays.Stay> byStart = new HashMap<>();
    Map<Edge, Stays.Stay> byEnd = new HashMap<>();
    Map<Edge, Stays.Stay> byEndDate = new HashMap<>();
    List<Stays.Stay> stays = new ArrayList<>();
    happenings.stream()
        .filter(span -> span.fact.has(Codes.STAY))
        .forEach(span -> stays.add(new Stays.Stay(span)));
    stays.sort(Comparator.comparing(stay -> stay.admission, Stays.BY_START));
    for (int i = 0; i < stays.size(); i++) {
      Stays.Stay stay = stays.get(i);
      stay.previous = i == 0 ? null : stays.get(i - 1);
      stay.next = i + 1 == stays.size() ? null : stays.get(i + 1);
      byStart.put(new Edge(stay.admission, stay.admission.start), stay);
      if (stay.end != null) {
        byEnd.put(new Edge(stay.admission, stay.end), stay);
        byEndDate.put(new Edge(stay.admission.entry.visit, stay.end.date()), stay);
      }
    }
    for (Happening happening : happenings) {
      var edge = new Edge(happening, happening.start);
      // A discharge that was released lies before its span's end, which cannot pass its start.
      Stays.Stay ended =
          happening.fact.role == Role.DISCHARGE
              ? byEnd.getOrDefault(
                  edge,
                  happening.start.isTimed()
                      ? null
                      : byEndDate.get(new Edge(edge.visit, happening.start.date())))
              : null;
      if (ended != null) {
        happening.stay = ended;
        ended.discharge = happening;
      } else if (happening.fact.role == Role.ADMISSION) {
        happening.stay = byStart.get(edge);
      } else if (happening.fact.role == Role.INPATIENT_VISIT) {
        // On a date that two stays share, a ward is of the later one, once that has begun.
        stays.reversed().stream()
            .filter(stay -> mayHold(stay, happening))
            .findFirst()
            .ifPresent(stay -> stay.visits.add(happening));
      }
    }
  }

  private static boolean mayHold(Stays.Stay stay, Happening ward) {
    When admitted = stay.admission.start;
    long date = ward.start.date();
    // As in a first load, a date alone comes before that date's times.
    boolean hasBegun =
        (admitted.date() == date && admitted.isTimed())
            ? (ward.start.isTimed() && admitted.time() <= ward.start.time())
                || (ward.end != null && ward.end.date() > date)
            : admitted.date() <= date;
    return hasBegun && (stay.end == null ? admitted.date() : stay.end.date()) >= date;
  }

  private static void tiePeriods(List<Happening> happenings) {
    Map<Long, Happening> ends = new HashMap<>();
    happenings.stream()
        .filter(end -> end.fact.role == Role.PERIOD_END)
        .forEach(end -> ends.put(end.start.date(), end));
    for (Happening period : happenings) {
      if (period.fact.role == Role.PERIOD && period.end != null) {
        period.closing = ends.get(period.end.date());
      }
    }
  }

  private static Event placed(Event event, Happening happening) {
    // What put an admission late on its date may have been dealt to another site.
    boolean staysLate =
        happening.fact.role == Role.ADMISSION
            && event.time() > Math.max(event.localDate(), happening.start.time());
    Event moved =
        event.details().dateAlone() && !staysLate
            ? DatesAlone.movedTo(event, event.localDate(), happening.start.time())
            : event;
    End end = event.details().end();
    When last = happening.end;
    if (end == null || last == null) {
      return moved;
    } else if (!end.dateAlone()) {
      return moved.time() <= end.time() ? moved : event;
    }
    Event closing = DatesAlone.movedTo(event, last.date(), Math.max(last.time(), moved.time()));
    return closing.time() < moved.time()
        ? event
        : moved.with(moved.details().withEnd(End.at(closing)));
  }
}
