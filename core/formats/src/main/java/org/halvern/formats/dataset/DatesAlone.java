package org.halvern.formats.dataset;

import static java.lang.Math.max;
import static java.lang.Math.min;
import static org.halvern.model.Times.SECONDS_PER_DAY;

import com.carrotsearch.hppc.ObjectLongHashMap;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.halvern.formats.EventTimes;
import org.halvern.formats.dataset.Fact.Role;
import org.halvern.formats.table.When;
import org.halvern.model.End;
import org.halvern.model.Event;

/**
 * Moves one patient's dates alone from 00:00 UTC, each only as far as the order that the rows show
 * needs. The local date never changes.
 */
public final class DatesAlone {
  /** Far from overflowing when a second is added or taken. */
  private static final long NEVER = Long.MAX_VALUE / 2;

  /** What happened on one local date. */
  private static final class Day {
    final List<Happening> alone = new ArrayList<>(0);

    /** East of UTC, the timed events that lie at 00:00 UTC, where a date alone does. */
    final List<Happening> atZero = new ArrayList<>(0);

    long firstTimed = NEVER;
    long lastTimed = -NEVER;

    /** The last instant of all that this and earlier dates hold, once that is settled. */
    long last = -NEVER;
  }

  private final TreeMap<Long, Day> days = new TreeMap<>();
  private final ObjectLongHashMap<VisitDay> firstInVisit = new ObjectLongHashMap<>();
  private final ObjectLongHashMap<VisitDay> lastInVisit = new ObjectLongHashMap<>();
  private final ObjectLongHashMap<VisitDay> visitStarts = new ObjectLongHashMap<>();

  private record VisitDay(String visit, long date) {
    VisitDay(Happening happening) {
      this(happening.entry.visit, happening.start.date());
    }
  }

  private DatesAlone() {}

  static void settle(List<Happening> happenings) {
    var order = new DatesAlone();
    happenings.forEach(order::learn);
    long last = -NEVER;
    for (Map.Entry<Long, Day> day : order.days.entrySet()) {
      last = order.settle(day.getKey(), day.getValue(), last);
    }
    happenings.forEach(order::settleEnd);
  }

  /** The last local date that the event shows the patient alive on. */
  public static long lastDateOf(Event event) {
    End end = event.details().end();
    long start = event.localDate();
    if (end == null || !end.isOpen()) {
      return end == null ? start : end.localDate();
    }
    long written = dateIn(event, Tags.WRITTEN_END);
    return written < SoundDates.YEAR_3000 ? max(start, written) : start;
  }

  private static long dateIn(Event event, String tag) {
    String text = event.details().tags().getOrDefault(tag, Tags.NONE);
    return text.equals(Tags.NONE)
        ? Long.MIN_VALUE
        : EventTimes.parseDated(text, ZoneOffset.UTC).localDate();
  }

  private void learn(Happening happening) {
    When end = happening.end;
    if (end != null && end.isTimed() && !happening.open) {
      Day last = days.computeIfAbsent(end.date(), _ -> new Day());
      last.lastTimed = max(last.lastTimed, end.time());
    }
    Day day = days.computeIfAbsent(happening.start.date(), _ -> new Day());
    if (!happening.start.isTimed()) {
      day.alone.add(happening);
      return;
    }
    long time = happening.start.time();
    if (time == happening.start.date() && happening.start.ahead() > 0) {
      day.atZero.add(happening);
    }
    day.firstTimed = min(day.firstTimed, time);
    day.lastTimed = max(day.lastTimed, time);
    if (!happening.entry.visit.isEmpty()) {
      var key = new VisitDay(happening);
      firstInVisit.put(key, min(time, firstInVisit.getOrDefault(key, NEVER)));
      lastInVisit.put(key, max(time, lastInVisit.getOrDefault(key, -NEVER)));
      if (happening.fact.isVisit()) {
        visitStarts.put(key, min(time, visitStarts.getOrDefault(key, NEVER)));
      }
    }
  }

  /** Returns the last instant up to and including this date. */
  private long settle(long date, Day day, long lastBefore) {
    day.last = max(lastBefore, day.lastTimed);
    long floor = lastBefore + 1;
    long ceiling = firstTimedAfter(date) - 1;
    // Admissions go first, since other events are placed by them.
    for (Happening happening : day.alone) {
      if (happening.fact.role == Role.ADMISSION) {
        move(happening, min(ceiling, admission(happening, day, floor)), day);
      }
    }
    long lead = repeatsAtZero(day) ? 1 : 0;
    for (Happening happening : day.alone) {
      if (happening.comesLast) {
        continue;
      }
      long time = max(happening.start.time() - lead, floor);
      long wanted =
          switch (happening.fact.role) {
            case ADMISSION -> happening.start.time();
            case BIRTH, SEX, PERIOD -> min(time, day.firstTimed - 1);
            case DEATH, PERIOD_END -> max(time, day.lastTimed + 1);
            case DISCHARGE -> discharge(happening, time);
            case PLAIN, VISIT, INPATIENT_VISIT ->
                max(time, visitStarts.getOrDefault(new VisitDay(happening), time));
          };
      move(happening, min(ceiling, wanted), day);
    }
    long lastOfOthers = day.last;
    for (Happening happening : day.alone) {
      if (happening.comesLast) {
        move(happening, max(happening.start.time(), lastOfOthers + 1), day);
      }
    }
    return day.last;
  }

  /**
   * In Berlin, a chart's midnight reading would lie at the instant of that of 01:00, and so not be
   * followed by it. The day's dates alone then all come a second earlier.
   */
  private static boolean repeatsAtZero(Day day) {
    for (Happening timed : day.atZero) {
      for (Fact.Code code : timed.fact.codes) {
        if (day.alone.stream().anyMatch(alone -> alone.fact.has(code.text()))) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Before the timed events of its date, except those of a stay whose timed discharge is on that
   * day.
   */
  private long admission(Happening admission, Day day, long floor) {
    long time = min(max(admission.start.time(), floor), day.firstTimed - 1);
    Stays.Stay before = admission.stay == null ? null : admission.stay.previous;
    When left = before == null ? null : before.end;
    if (left == null || !left.isTimed() || left.date() != admission.start.date()) {
      return time;
    }
    var key = new VisitDay(admission);
    time = max(left.time(), min(time, firstInVisit.getOrDefault(key, NEVER) - 1));
    visitStarts.put(key, time);
    return time;
  }

  private long discharge(Happening discharge, long earliest) {
    Stays.Stay stay = discharge.stay;
    if (stay == null) {
      return earliest;
    }
    When admitted = stay.admission.start;
    long time = earliest;
    for (Happening visit : stay.visits) {
      var key = new VisitDay(visit.entry.visit, discharge.start.date());
      time = max(time, lastInVisit.getOrDefault(key, -NEVER) + 1);
      time = max(time, visit.start.isTimed() ? visit.start.time() + 1 : time);
    }
    if (stay.next != null && stay.next.admission.start.date() == discharge.start.date()) {
      time = min(time, stay.next.admission.start.time());
    }
    return max(time, admitted.time());
  }

  /** Only the next day can have begun by the time that a date alone has moved to. */
  private long firstTimedAfter(long date) {
    Day next = days.get(date + SECONDS_PER_DAY);
    return next == null ? NEVER : next.firstTimed;
  }

  private static void move(Happening happening, long time, Day day) {
    happening.start = at(happening.start, time);
    day.last = max(day.last, happening.start.time());
  }

  /** A span's end goes where a plain date would, or with the event that its end is. */
  private void settleEnd(Happening happening) {
    When end = happening.end;
    if (end == null) {
      return;
    }
    long time = end.time();
    Happening closing = happening.stay == null ? happening.closing : happening.stay.discharge;
    if (closing != null && !end.isTimed() && closing.start.date() == end.date()) {
      time = closing.start.time();
    } else if (!end.isTimed()) {
      Map.Entry<Long, Day> before = days.lowerEntry(end.date());
      time = before == null ? time : max(time, before.getValue().last + 1);
    }
    happening.end = at(end, max(time, happening.start.time()));
  }

  /** An event's time is within a day of its local date. */
  private static When at(When when, long time) {
    long date = when.date();
    long allowed = Math.clamp(time, date - SECONDS_PER_DAY, date + 2 * SECONDS_PER_DAY - 1);
    return allowed == when.time() ? when : new When(allowed, date, when.precision());
  }
}
