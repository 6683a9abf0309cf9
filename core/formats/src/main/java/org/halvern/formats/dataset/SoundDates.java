package org.halvern.formats.dataset;

import static org.halvern.formats.table.When.Precision.DAY;
import static org.halvern.formats.table.When.Precision.YEAR;
import static org.halvern.model.Times.SECONDS_PER_DAY;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BinaryOperator;
import org.halvern.formats.EventTimes;
import org.halvern.formats.dataset.Fact.Role;
import org.halvern.formats.table.When;
import org.halvern.model.Times;
import org.jspecify.annotations.Nullable;

/** Gives one patient's facts sound dates in place of missing, partial and placeholder ones. */
final class SoundDates {
  static final long YEAR_3000 = When.NEVER.date();

  private static final int OLDEST_AGE = 150;
  private static final Comparator<When> BY_DATE = Comparator.comparingLong(When::date);

  /** A date alone comes first on its day. */
  private static final Comparator<When> BY_DATE_AND_TIME =
      BY_DATE.thenComparing(When::isTimed).thenComparingLong(When::time);

  private final List<Entry> entries;
  private final List<Happening> dated = new ArrayList<>();
  private final Map<String, When> visitStarts = new HashMap<>();
  private final Map<Fact, Entry> undatedOnLists = new LinkedHashMap<>(0);
  private @Nullable When birth;
  private @Nullable Map<String, When> firstDates;

  /**
   * Nothing before this is a real date. The first of the year 1 is the least that many types hold.
   */
  private long earliest = Times.EARLIEST + SECONDS_PER_DAY;

  private SoundDates(List<Entry> entries) {
    this.entries = entries;
  }

  /** Leaves out the facts for which no date can be had. */
  static List<Happening> of(List<Entry> entries) {
    return new SoundDates(entries).settle();
  }

  /** Whether release 0.4 may have dated one of these facts otherwise. */
  static boolean mayDifferIn04(List<Entry> entries) {
    var dates = new SoundDates(entries);
    dates.findBirth(dates.people());
    return entries.stream()
        .flatMap(entry -> entry.facts.stream())
        .anyMatch(
            fact ->
                dates.sound(fact.start) == null
                    ? fact.role == Role.DEATH || fact.end != null || fact.endAge >= 0
                    : fact.isVisit() && fact.end != null && dates.sound(fact.end) == null);
  }

  /** Release 0.6 dated a visit with no start by whichever row of its first day was read first. */
  static boolean mayDifferIn06(List<Entry> entries) {
    var dates = new SoundDates(entries);
    dates.findBirth(dates.people());
    return entries.stream()
        .flatMap(entry -> entry.facts.stream())
        .anyMatch(fact -> fact.isVisit() && dates.sound(fact.start) == null);
  }

  private List<Happening> settle() {
    List<Entry> people = people();
    findBirth(people);
    // Each group may take its dates from those before it.
    for (int group = 0; group < 3; group++) {
      for (Entry entry : group == 2 ? people : entries) {
        for (Fact fact : entry.facts) {
          if (group(fact) == group) {
            settle(entry, fact);
          }
        }
      }
    }
    dateLists();
    return dated;
  }

  /** All that is known of such an entry is that it held by then. It dates nothing else. */
  private void dateLists() {
    if (undatedOnLists.isEmpty()) {
      return;
    }
    When lastKnown = dated.stream().map(SoundDates::lastSignOfLife).max(BY_DATE).orElse(null);
    When death =
        dated.stream()
            .filter(known -> known.fact.role == Role.DEATH)
            .map(known -> known.start)
            .min(BY_DATE)
            .orElse(null);
    undatedOnLists.forEach(
        (fact, entry) -> {
          When updated = sound(fact.listedBy);
          When by = updated == null ? lastKnown : updated;
          if (by != null) {
            entry.note(
                updated == null
                    ? "it has no date or visit, so the last date that is known of the patient is taken"
                    : "it has no date or visit, so the date of its last change is taken");
            add(entry, fact, When.day(Math.min(by.date(), (death == null ? by : death).date())));
          }
        });
  }

  private int group(Fact fact) {
    if (fact.role == Role.SEX || (fact.role == Role.DEATH && sound(fact.start) == null)) {
      return 2;
    }
    return fact.isVisit() ? 0 : 1;
  }

  /**
   * The rows with a birth, sex or death. Merged FHIR records may each have one, and which of them
   * counts must not depend on the order in which they were read.
   */
  private List<Entry> people() {
    List<Entry> people = new ArrayList<>(1);
    for (Entry entry : entries) {
      for (Fact fact : entry.facts) {
        if (fact.role == Role.BIRTH || fact.role == Role.SEX || fact.role == Role.DEATH) {
          people.add(entry);
          break;
        }
      }
    }
    people.sort(Comparator.comparing(entry -> entry.version == null ? "" : entry.rowKey));
    return people;
  }

  private void findBirth(List<Entry> people) {
    for (Entry entry : people) {
      for (Fact fact : entry.facts) {
        When born = fact.role == Role.BIRTH ? sound(fact.start) : null;
        if (born != null && (birth == null || born.date() < birth.date())) {
          birth = born;
        }
      }
    }
    if (birth != null) {
      earliest = Math.max(earliest, When.of(birth.localDate().minusYears(1), DAY).date());
    }
  }

  private void settle(Entry entry, Fact fact) {
    When start =
        switch (fact.role) {
          case BIRTH -> sound(fact.start);
          case SEX -> dateOfSex();
          case DEATH -> dateOfDeath(entry, fact);
          default -> start(entry, fact);
        };
    if (start != null) {
      add(entry, fact, start);
    } else if (fact.isOnAList) {
      undatedOnLists.put(fact, entry);
    }
  }

  private void add(Entry entry, Fact fact, When start) {
    var happening = new Happening(entry, fact, former(fact), start);
    happening.comesLast = fact.role == Role.DEATH && sound(fact.start) == null;

    if (fact.role != Role.SEX) {
      tagStart(happening);
    }
    settleEnd(happening);
    dated.add(happening);
    if (fact.isVisit() && !entry.visit.isEmpty()) {
      visitStarts.putIfAbsent(entry.visit, start);
    }
  }

  private Fact.Former former(Fact fact) {
    if (fact.former == null
        && birth != null
        && (fact.role == Role.SEX || fact.role == Role.BIRTH)) {
      return new Fact.Former(birth.date(), null, Double.NaN, "");
    }
    return fact.formerAsWritten();
  }

  private @Nullable When start(Entry entry, Fact fact) {
    When own = sound(fact.start);
    if (own != null && !own.isPartial()) {
      return own;
    }
    When ofVisit = fact.isVisit() ? firstDateIn(entry.visit) : visitStarts.get(entry.visit);
    if (own != null) {
      return within(own, ofVisit, entry);
    }
    When fallback = fallbackOf(fact);
    When noted = fallback == null ? ofVisit : fallback;
    if (birth != null && fact.age >= 0 && fact.age <= OLDEST_AGE) {
      When reached = atAge(birth, fact.age);
      if (!fact.isAgeABound || noted == null || !noted.isBefore(reached)) {
        entry.note("it has no date, so the day on which the patient reached its age is taken");
        return reached;
      }
    }
    When over = sound(fact.end) == null ? endByAge(fact) : fact.end;
    if (noted != null && over != null && over.last().isBefore(noted) && !entry.rules.isBefore05()) {
      entry.note("it has no start, and ended before its record or visit, so its end is taken");
      return over;
    }
    if (fallback != null) {
      entry.note("it has no date of its own, so the date of its record is taken");
      return fallback;
    }
    When ordered = sound(fact.earliest);
    if (ordered != null && (ofVisit == null || !ordered.isBefore(ofVisit))) {
      entry.note("it has no date, so that of the order or event that it refers to is taken");
      return ordered;
    }
    if (ofVisit != null) {
      entry.note("it has no sound date, so its visit's is taken");
      return When.day(ofVisit.date());
    }
    When end = sound(fact.end);
    if (end != null) {
      entry.note("it has no sound start, so its end is taken");
    }
    return end;
  }

  /** The visit's date if it lies in the month or year; or else the first that the patient lived. */
  private When within(When partial, @Nullable When ofVisit, Entry entry) {
    if (ofVisit != null && holds(partial, ofVisit)) {
      entry.note("its date is partial, so its visit's is taken");
      return When.day(ofVisit.date());
    }

    entry.note("its date is partial, so the start of its month or year is taken");
    return birth != null && holds(partial, birth)
        ? new When(birth.date(), birth.date(), partial.precision())
        : partial;
  }

  private static boolean holds(When partial, When when) {
    return partial.date() <= when.date() && when.date() <= partial.last().date();
  }

  private static When atAge(When birth, double years) {
    long whole = (long) years;
    long days = Math.round((years - whole) * 365.25);
    return When.of(birth.localDate().plusYears(whole).plusDays(days), days == 0 ? YEAR : DAY);
  }

  /** For a visit that has no date itself, which is rare. */
  private @Nullable When firstDateIn(String visit) {
    if (firstDates == null) {
      firstDates = new HashMap<>();
      for (Entry entry : entries) {
        for (Fact fact : entry.facts) {
          When when = sound(fact.start);
          if (when != null && !when.isPartial() && !entry.visit.isEmpty()) {
            firstDates.merge(
                entry.visit,
                when,
                BinaryOperator.minBy(entry.rules.isBefore07() ? BY_DATE : BY_DATE_AND_TIME));
          }
        }
      }
    }
    return firstDates.get(visit);
  }

  private @Nullable When dateOfSex() {
    return birth != null
        ? When.day(birth.date())
        : dated.stream().map(h -> h.start.date()).min(Long::compare).map(When::day).orElse(null);
  }

  private @Nullable When dateOfDeath(Entry entry, Fact fact) {
    When own = sound(fact.start);
    if (own != null) {
      if (own.isPartial()) {
        entry.note("the death's date is partial, so the end of its month or year is taken");
      }
      return own.last();
    } else if (fact.mayBePlaceholder && !entry.rules.isBefore05()) {
      entry.note("the date of death is a placeholder, so the patient is taken to be alive");
      return null;
    }
    long date = Long.MIN_VALUE;
    for (Happening known : dated) {
      if (known.fact.role == Role.DEATH) {
        return null; // Another row tells of this death.
      }
      date = Math.max(date, lastSignOfLife(known).date());
    }
    When recorded = fallbackOf(fact);
    if (recorded != null) {
      date = Math.max(date, recorded.date());
      fact.tag(Tags.RECORDED, written(recorded));
    }

    if (recorded == null && dated.isEmpty()) {
      return null;
    }
    entry.note("the death has no date, so it is put after all that is known of the patient");
    return new When(date + 1, date, DAY); // After that day's dates alone at any site.
  }

  /**
   * An end that was worked out, as from an order's refills, does not show that the patient lived.
   */
  private static When lastSignOfLife(Happening known) {
    boolean isWorkedOut =
        !known.entry.rules.isBefore05()
            && known.fact.end != null
            && !known.open
            && !known.fact.lastedToItsEnd
            && known.fact.tags.contains(Tags.WRITTEN_END);
    return known.end == null || isWorkedOut ? known.start : known.end;
  }

  private static void tagStart(Happening happening) {
    Fact fact = happening.fact;
    When start = happening.start;
    if (start.isPartial()) {
      fact.tag(Tags.PRECISION, start.precision().name().toLowerCase(Locale.ROOT));
    }
    if (fact.start == null || (!fact.start.isPartial() && fact.start.date() != start.date())) {
      fact.tag(Tags.WRITTEN_DATE, written(fact.start));
    }
  }

  private void settleEnd(Happening happening) {
    Fact fact = happening.fact;
    When written = fact.end;
    happening.open = fact.open || (written != null && written.date() >= YEAR_3000);
    When end = sound(written);
    if (end == null && endByAge(fact) != null) {
      happening.entry.note(
          "it has no end, so the day on which the patient reached its age is taken");
      end = endByAge(fact);
      fact.tag(Tags.WRITTEN_END, written(written));
    }
    if (end != null) {
      end = end.last();
      if (end.isBefore(happening.start) || end.date() < happening.start.date()) {
        happening.entry.note("it ends before it starts, so its end is its start");
        end = happening.start;
      }
      happening.end = end;
    }
    if (written != null
        && !fact.tags.contains(Tags.WRITTEN_END)
        && (happening.open || end == null || end.date() != written.last().date())) {
      fact.tag(Tags.WRITTEN_END, written(written));
    }
  }

  private @Nullable When endByAge(Fact fact) {
    return birth != null && fact.endAge >= 0 && fact.endAge <= OLDEST_AGE
        ? When.day(atAge(birth, fact.endAge).date())
        : null;
  }

  private static String written(@Nullable When when) {
    return when == null ? Tags.NONE : EventTimes.formatDate(when.date());
  }

  private @Nullable When sound(@Nullable When when) {
    return when == null || when.date() >= YEAR_3000 || when.last().date() < earliest ? null : when;
  }

  private @Nullable When fallbackOf(Fact fact) {
    return fact.fallbacks.stream().filter(when -> sound(when) != null).findFirst().orElse(null);
  }
}
