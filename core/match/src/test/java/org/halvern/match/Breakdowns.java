package org.halvern.match;

import static java.util.stream.Collectors.groupingBy;
import static org.halvern.model.Times.SECONDS_PER_DAY;

import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.time.temporal.TemporalAdjusters;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.halvern.match.merge.Cell;
import org.halvern.match.merge.Findings;
import org.halvern.match.plan.Planner;
import org.halvern.model.Event;
import org.halvern.model.query.Query;
import org.halvern.reference.Reference;
import org.halvern.testkit.SiteEvent;

/** The cells of a breakdown that are not empty, named like "SEX 0", "AGE 40" and "YEAR 2021". */
final class Breakdowns {
  private Breakdowns() {}

  static Map<String, Long> found(Findings findings) {
    Map<String, Long> cells = new TreeMap<>();
    findings.cells().stream()
        .filter(
            cell -> List.of(Cell.Table.SEX, Cell.Table.AGE, Cell.Table.YEAR).contains(cell.table()))
        .forEach(cell -> cells.put(cell.table() + " " + cell.label(), cell.count()));
    return cells;
  }

  /** By brute force. */
  static Map<String, Long> expected(Query query, List<SiteEvent> events) {
    Reference reference = new Reference(query);
    Map<String, Long> cells = new TreeMap<>();
    for (List<Event> own :
        SiteEvent.pooled(events).stream().collect(groupingBy(Event::patient)).values()) {
      reference
          .indexInstant(own)
          .ifPresent(
              index -> {
                LocalDate date = dateOf(reference.indexDate(own).orElseThrow());
                List<Event> seen =
                    own.stream().filter(event -> event.localDate() <= query.asOf()).toList();
                long age = age(own, index, date, query);
                Stream.of(
                        "SEX " + sex(seen),
                        "AGE " + (age < 0 ? -1 : Math.min(90, age - age % 10)),
                        "YEAR " + date.getYear())
                    .forEach(cell -> cells.merge(cell, 1L, Long::sum));
              });
    }
    return cells;
  }

  private static int sex(List<Event> own) {
    List<String> sexes =
        Planner.SEXES.stream()
            .filter(sex -> own.stream().anyMatch(event -> event.code().equals("PERSON:sex:" + sex)))
            .toList();
    return sexes.size() == 1 ? Planner.SEXES.indexOf(sexes.getFirst()) : -1;
  }

  /** The birth that is surely over first counts, from the first day on which it can lie. */
  private static long age(List<Event> own, long index, LocalDate date, Query query) {
    List<Event> births = own.stream().filter(event -> event.code().equals("PERSON:birth")).toList();
    boolean isBorn =
        births.stream()
            .anyMatch(
                birth ->
                    firstDay(birth).equals(lastDay(birth))
                        && birth.localDate() <= query.asOf()
                        && (query.byDay() ? birth.localDate() : birth.time()) <= index);
    return births.stream()
        .min(
            Comparator.comparing(Breakdowns::lastDay)
                .thenComparing(Breakdowns::firstDay, Comparator.reverseOrder())
                .thenComparingLong(Event::localDate))
        .filter(birth -> birth.localDate() <= query.asOf())
        .map(Breakdowns::firstDay)
        .filter(born -> !born.isAfter(date))
        .map(born -> ChronoUnit.YEARS.between(born, date))
        .orElse(isBorn ? 0L : -1L);
  }

  private static LocalDate firstDay(Event birth) {
    LocalDate date = dateOf(birth.localDate());
    return switch (precision(birth)) {
      case "year" -> date.withDayOfYear(1);
      case "month" -> date.withDayOfMonth(1);
      default -> date;
    };
  }

  private static LocalDate lastDay(Event birth) {
    LocalDate date = dateOf(birth.localDate());
    return switch (precision(birth)) {
      case "year" -> date.with(TemporalAdjusters.lastDayOfYear());
      case "month" -> date.with(TemporalAdjusters.lastDayOfMonth());
      default -> date;
    };
  }

  private static String precision(Event birth) {
    return String.valueOf(birth.details().tags().get("precision"));
  }

  private static LocalDate dateOf(long date) {
    return LocalDate.ofEpochDay(Math.floorDiv(date, SECONDS_PER_DAY));
  }
}
