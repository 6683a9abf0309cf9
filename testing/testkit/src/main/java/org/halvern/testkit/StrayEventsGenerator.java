package org.halvern.testkit;

import static org.halvern.model.Times.SECONDS_PER_DAY;

import com.google.common.collect.ImmutableSortedMap;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import org.halvern.model.Details;
import org.halvern.model.End;
import org.halvern.model.Event;
import org.halvern.model.Offsets;
import org.halvern.model.Times;

/**
 * One short query in which each code plays one part, and patients who have all their events at
 * {@link #HOME} but for some of one code. So the answer turns on whether the plan knows what more
 * events of that part can do. The events crowd three days, as dates alone and in several zones,
 * where the orders of instants and of local clocks differ.
 */
public final class StrayEventsGenerator {
  public static final String HOME = "home";
  public static final String AWAY = "away";
  private static final String BIRTH = "PERSON:birth";
  private static final int DAYS = 3;
  private static final long HOUR = 3600;

  private final Random random;
  private final List<String> codes = new ArrayList<>();
  private final boolean byDay;
  private final boolean clipsByDay;
  private final String query;
  private int eventCount;

  /**
   * @param clipsByDay whether the query is BY DAY, with most of its periods clipped
   */
  public StrayEventsGenerator(long seed, boolean clipsByDay) {
    this.clipsByDay = clipsByDay;
    random = TinyDomain.random(seed);
    byDay = random.nextInt(4) == 0 || clipsByDay;
    query =
        pick("", "", "", "AS WRITTEN; ")
            + (byDay ? "BY DAY; " : "")
            + (clipsByDay ? oneOf(this::pattern, this::ofPeriods) : pattern());
  }

  private String ofPeriods() {
    return oneOf(
        () -> periods(0),
        () -> periods(1),
        () -> "%s %s %s".formatted(periods(0), pick("OR", "AND", "AND NOT"), step(1)),
        () -> "%s %s".formatted(pick("FIRST", "LAST"), periods(0)),
        () -> "%s THEN %s".formatted(step(1), periods(0)));
  }

  public String query() {
    return query;
  }

  public List<SiteEvent> patients(int count) {
    List<SiteEvent> events = new ArrayList<>();
    for (int patient = 0; patient < count; patient++) {
      String stray = TinyDomain.pick(random, codes);
      for (String code : codes) {
        boolean strays = code.equals(stray);
        for (int left = strays ? pick(0, 1, 1, 1, 2) : pick(0, 1, 1, 1, 1, 1, 2, 2, 3);
            left > 0;
            left--) {
          events.add(new SiteEvent(HOME, event("p" + patient, code)));
        }
        for (int left = strays ? pick(1, 1, 2) : 0; left > 0; left--) {
          events.add(new SiteEvent(AWAY, event("p" + patient, code)));
        }
      }
    }
    return events;
  }

  private Event event(String patient, String code) {
    End start = point();
    Details details = Details.NONE.withDating(start.dayShift(), start.dateAlone(), start.offset());
    long time = start.time();
    String precision = code.equals(BIRTH) ? pick("", "", "month", "year") : "";
    if (!precision.isEmpty()) {
      LocalDate month = LocalDate.ofEpochDay(time / SECONDS_PER_DAY).withDayOfMonth(1);
      time = (precision.equals("year") ? month.withDayOfYear(1) : month).toEpochDay();
      time *= SECONDS_PER_DAY;
      details =
          Details.NONE.withDating(0, true).withTags(ImmutableSortedMap.of("precision", precision));
    } else if (!code.equals(BIRTH)) {
      End end = random.nextInt(10) == 0 ? End.OPEN : point();
      details = details.withEnd(end.time() < time ? null : end).withVisit(pick("", "v", "v", "w"));
    }
    return new Event("e" + ++eventCount, 1, false, patient, code, time, Double.NaN, "", details);
  }

  private End point() {
    long date = TinyDomain.START + random.nextInt(DAYS) * SECONDS_PER_DAY;
    if (random.nextInt(5) < 2) {
      return new End(date, 0, true);
    }
    long offset = HOUR * pick(0, 0, -11, -5, 9, 14);
    long time = date + pick(0L, HOUR, 12 * HOUR, 23 * HOUR, SECONDS_PER_DAY - 1) - offset;
    int dayShift = (int) ((date - Times.startOfDay(time)) / SECONDS_PER_DAY);
    return new End(time, dayShift, false, Offsets.stored(time, dayShift, offset));
  }

  private String pattern() {
    // What spans hold is where more events work in the least obvious ways.
    if (random.nextBoolean()) {
      return code() + " AND " + oneOf(() -> during(1), () -> during(1), this::inOneSpan);
    }
    return oneOf(
        () -> guarded(1),
        () -> guarded(1),
        () -> guarded(2),
        () -> periods(1),
        this::stages,
        this::stages,
        () -> "%s %s (%s)".formatted(code(), pick("OR", "AND", "AND NOT"), guarded(1)),
        () -> pick("FIRST (%s)", "LAST (%s)").formatted(guarded(0)),
        () -> sequence(1));
  }

  /** Its later rows of attrition read more of the first step's events than the earlier ones do. */
  private String stages() {
    return "%s (%s OR (%s)) AND %s AND %s%s"
        .formatted(
            pick("FIRST", "LAST"),
            code(),
            guarded(0),
            guard(0),
            guard(0),
            pick("", " LASTING UNTIL 1 DAY BEFORE ITS END"));
  }

  private String sequence(int depth) {
    return "%s THEN %s%s%s%s"
        .formatted(
            oneOf(() -> step(depth), () -> guarded(depth - 1)),
            pick("", "WITHIN 1 DAY ", "FROM 0 DAYS TO 1 DAY "),
            oneOf(() -> step(depth), () -> guarded(depth - 1)),
            oneOf(() -> "", () -> " AND " + count() + step(depth - 1) + " BEFORE IT"),
            pick("", "", " ALL WITHIN 1 DAY"));
  }

  private String guarded(int depth) {
    return oneOf(this::code, this::code, () -> step(depth)) + " AND " + guard(depth);
  }

  private String step(int depth) {
    return depth <= 0
        ? code()
        : oneOf(
            this::code,
            () -> periods(depth - 1),
            () -> "(%s %s)".formatted(pick("FIRST", "LAST", "END OF"), code()),
            () -> "(%s)".formatted(guarded(depth - 1)),
            () -> "(%s OR %s)".formatted(code(), step(depth)),
            () -> '"' + pick("*", births()) + '"');
  }

  private String guard(int depth) {
    return switch (random.nextInt(depth < 0 ? 7 : 10)) {
      case 0, 1, 2, 3 -> during(depth);
      case 4, 5, 6 -> count() + counted(depth) + " " + place(depth);
      case 7 -> count() + code() + " " + place(depth) + " " + place(depth);
      case 8 ->
          "%s OF (%s, %s)"
              .formatted(pick("ANY", "ALL", "AT MOST 1"), guard(depth - 1), guard(depth - 1));
      default ->
          oneOf(
              () -> "ITS END " + pick("ON OR AFTER IT", "NO LATER THAN 1 DAY AFTER IT"),
              () -> {
                var _ = births();
                return "AGE " + pick("= 0", "< 0", "< 1", "BY YEAR >= 0");
              });
    };
  }

  private String counted(int depth) {
    return oneOf(() -> step(depth), () -> pick("EVENTS", "CODES", "DATES") + " OF " + code());
  }

  private String place(int depth) {
    return oneOf(
        this::window,
        () -> "ENDING " + window(),
        () -> pick("IN THE SAME VISIT", "AT ANY TIME"),
        () -> sameSpan(depth));
  }

  private String during(int depth) {
    return pick("", "NOT ")
        + "DURING "
        + spans(depth)
        + (random.nextInt(4) > 0 ? " " + around() : "");
  }

  private String inOneSpan() {
    return pick("", "NOT ") + code() + " " + sameSpan(random.nextInt(2));
  }

  private String sameSpan(int depth) {
    return pick("", "WHOLLY ") + "IN THE SAME SPAN OF " + spans(depth);
  }

  private String window() {
    String side = pick(" BEFORE ", " AFTER ") + anchor();
    return pick(around(), "EVER" + side, "ON OR" + side, "NO LATER THAN " + duration() + side);
  }

  private String around() {
    return "FROM %s BEFORE TO %s AFTER %s".formatted(duration(), duration(), anchor());
  }

  private String spans(int depth) {
    return depth <= 0
        ? code()
        : oneOf(
            this::code,
            () -> periods(depth - 1),
            () -> periods(depth - 1),
            () -> periods(depth - 1),
            () -> "(%s OR %s)".formatted(code(), periods(depth - 1)));
  }

  private String periods(int depth) {
    return "((%s) LASTING UNTIL %s%s%s)"
        .formatted(
            random.nextInt(5) > 0 ? code() : depth > 0 ? sequence(0) : guarded(depth - 1),
            oneOf(
                () -> exit(depth),
                () -> exit(depth),
                () -> "THE EARLIEST OF (%s, %s)".formatted(exit(depth), exit(depth))),
            pick("", "", " JOINED WITHIN " + duration()),
            random.nextInt(6) > (clipsByDay ? 4 : 0) ? "" : clip());
  }

  private String clip() {
    if (clipsByDay && random.nextInt(3) == 0) {
      return " CLIPPED FROM \"%1$s\" TO \"%1$s\"".formatted(date());
    }
    return " CLIPPED %s \"%s\"".formatted(pick("FROM", "TO"), date());
  }

  private String exit(int depth) {
    return oneOf(
        () -> "THE END OF " + spans(depth),
        () -> "THE NEXT " + step(depth),
        () -> duration() + pick(" AFTER ", " AFTER ", " BEFORE ") + anchor());
  }

  private String code() {
    codes.add("C" + codes.size());
    return '"' + codes.getLast() + '"';
  }

  private String births() {
    if (!codes.contains(BIRTH)) {
      codes.add(BIRTH);
    }
    return BIRTH;
  }

  private String count() {
    return pick("", "", "NOT ", "NOT ", "AT LEAST 2 ", "AT MOST 1 ");
  }

  private String anchor() {
    return pick("IT", "ITS END");
  }

  private String duration() {
    return pick("0 DAYS", "0 DAYS", "1 DAY", byDay ? "2 DAYS" : "6 HOURS");
  }

  private String date() {
    return LocalDate.ofEpochDay(TinyDomain.START / SECONDS_PER_DAY + random.nextInt(DAYS))
        .toString();
  }

  /** Only the chosen one is made, so that every code is in the query. */
  @SafeVarargs
  private String oneOf(Supplier<String>... choices) {
    return choices[random.nextInt(choices.length)].get();
  }

  @SafeVarargs
  private <T> T pick(T... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
