package org.halvern.reference;

import static org.halvern.model.Times.SECONDS_PER_DAY;

import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.time.temporal.TemporalAdjusters;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import org.halvern.model.Event;
import org.halvern.model.query.Guard;
import org.halvern.model.query.Query;

/**
 * Where a member stands in a breakdown, by brute force.
 *
 * @param sex empty if it is unknown, or the sites disagree
 * @param age in whole years at the index, or empty if it is unknown
 */
public record Demographics(Optional<String> sex, OptionalInt age, int year) {
  private static final String SEX_PREFIX = "PERSON:sex:";
  private static final List<String> SEXES = List.of("female", "male", "other");

  /** Whether the event can matter to a breakdown. */
  public static boolean reads(Event event) {
    return event.code().equals(Guard.Age.BIRTH_CODE) || event.code().startsWith(SEX_PREFIX);
  }

  /**
   * @param index as {@link Reference#indexInstant} gives it
   * @param indexDate as {@link Reference#indexDate} gives it
   */
  public static Demographics of(Query query, Collection<Event> own, long index, long indexDate) {
    LocalDate date = dateOf(indexDate);
    return new Demographics(sex(own), age(query, own, index, date), date.getYear());
  }

  private static Optional<String> sex(Collection<Event> own) {
    List<String> codes = own.stream().map(Event::code).toList();
    List<String> sexes = SEXES.stream().filter(sex -> codes.contains(SEX_PREFIX + sex)).toList();
    return sexes.size() == 1 ? Optional.of(sexes.getFirst()) : Optional.empty();
  }

  /** The birth that is surely over first counts, from the first day on which it can lie. */
  private static OptionalInt age(Query query, Collection<Event> own, long index, LocalDate date) {
    List<Event> births =
        own.stream().filter(event -> event.code().equals(Guard.Age.BIRTH_CODE)).toList();
    boolean isBorn =
        births.stream()
            .anyMatch(
                birth ->
                    firstDay(birth).equals(lastDay(birth))
                        && birth.localDate() <= query.asOf()
                        && (query.byDay() ? birth.localDate() : birth.time()) <= index);
    return births.stream()
        .min(
            Comparator.comparing(Demographics::lastDay)
                .thenComparing(Demographics::firstDay, Comparator.reverseOrder())
                .thenComparingLong(Event::localDate))
        .filter(birth -> birth.localDate() <= query.asOf())
        .map(Demographics::firstDay)
        .filter(born -> !born.isAfter(date))
        .map(born -> OptionalInt.of((int) ChronoUnit.YEARS.between(born, date)))
        .orElse(isBorn ? OptionalInt.of(0) : OptionalInt.empty());
  }

  /** The first day on which a birth can lie. */
  static LocalDate firstDay(Event birth) {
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
