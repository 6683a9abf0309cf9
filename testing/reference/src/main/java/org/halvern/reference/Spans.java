package org.halvern.reference;

import static java.util.Comparator.comparingLong;
import static org.halvern.model.Times.FOREVER;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.halvern.model.Period;
import org.halvern.model.Times;
import org.halvern.model.query.Pattern;
import org.halvern.model.query.Range;
import org.halvern.reference.Moment.Kind;

/** Joins and cuts spans and periods. */
final class Spans {
  private Spans() {}

  static Stream<StepMatch> joined(Stream<StepMatch> periods, long gap) {
    return runs(periods, gap).stream().map(run -> StepMatch.period(startOf(run), endOf(run)));
  }

  /** The first instant of the parts, on the first local date that any of them holds. */
  private static Moment startOf(List<StepMatch> run) {
    List<Moment> starts = run.stream().map(StepMatch::from).toList();
    Moment first = Collections.min(starts, Moment.ORDER);
    Moment local =
        Collections.min(
            starts,
            comparingLong(Moment::local).thenComparing(start -> start.kind() != Kind.FIRST_DATE));
    return local.date() < first.date() || local.kind() == Kind.FIRST_DATE
        ? new Moment(first.time(), local.local(), local.kind())
        : first;
  }

  /** The last end of the parts, on the last local date that any of them holds. */
  private static Moment endOf(List<StepMatch> run) {
    List<Moment> ends = new ArrayList<>(run.stream().map(StepMatch::to).toList());
    Moment entry =
        run.stream()
            .map(StepMatch::from)
            .max(comparingLong(Moment::local).thenComparingLong(Moment::time))
            .orElseThrow();
    if (startOf(run).date() < entry.date()
        && ends.stream().allMatch(end -> end.date() < entry.date())) {
      ends.add(new Moment(entry.time(), entry.local(), Kind.TIMED));
    }
    List<Moment> timed = ends.stream().filter(end -> !end.isDateEnd()).toList();
    if (timed.isEmpty()) {
      return latest(ends);
    }
    Moment instant = latest(timed);
    Moment local = Collections.max(timed, comparingLong(Moment::local));
    Moment time =
        local.date() > instant.date()
            ? new Moment(instant.time(), local.local(), Kind.TIMED)
            : instant;
    Moment last =
        latest(Stream.concat(Stream.of(time), ends.stream().filter(Moment::isDateEnd)).toList());
    return last.date() < time.date() ? time.plus(time.secondsUntil(last)) : last;
  }

  private static Moment latest(List<Moment> ends) {
    return Moment.extreme(ends, end -> end, true).orElseThrow();
  }

  /** Each span, from where those that it comes within the gap of start. */
  static List<StepMatch> united(Stream<StepMatch> spans, long gap) {
    return runsOfSpans(spans, gap).stream()
        .flatMap(run -> fromEachStart(run, run.stream().map(StepMatch::to).toList()))
        .toList();
  }

  /** For each set of spans that are one, a few spans that together hold what it does. */
  static List<List<StepMatch>> wholes(Stream<StepMatch> spans) {
    return runsOfSpans(spans, 0).stream()
        .map(run -> fromEachStart(run, furthest(run.stream().map(StepMatch::to).toList())).toList())
        .toList();
  }

  private static List<Moment> furthest(List<Moment> ends) {
    List<Moment> timed = ends.stream().filter(end -> !end.isDateEnd()).toList();
    return Stream.of(
            timed.stream().max(Moment.ORDER),
            timed.stream().max(comparingLong(Moment::clock)),
            Moment.extreme(ends.stream().filter(Moment::isDateEnd).toList(), end -> end, true))
        .flatMap(Optional::stream)
        .distinct()
        .toList();
  }

  private static List<List<StepMatch>> runsOfSpans(Stream<StepMatch> rows, long gap) {
    return runs(rows.filter(row -> row.isSpan() && !isEmpty(row.from(), row.to())), gap);
  }

  private static Stream<StepMatch> fromEachStart(List<StepMatch> run, List<Moment> ends) {
    return starts(run.stream().map(StepMatch::from).toList()).stream()
        .flatMap(from -> ends.stream().map(to -> StepMatch.period(from, to)));
  }

  /** The earliest of those that were clipped to a date, and of the others. */
  private static List<Moment> starts(List<Moment> all) {
    List<Moment> starts = new ArrayList<>();
    all.stream()
        .filter(from -> from.kind() == Kind.FIRST_DATE)
        .mapToLong(Moment::local)
        .min()
        .ifPresent(date -> starts.add(new Moment(date, date, Kind.FIRST_DATE)));
    List<Moment> others = all.stream().filter(from -> from.kind() != Kind.FIRST_DATE).toList();
    others.stream()
        .mapToLong(Moment::clock)
        .min()
        .ifPresent(clock -> starts.add(new Moment(others.getFirst().time(), clock, Kind.TIMED)));
    return starts;
  }

  /** In the order of their starts, a span takes along all up to the last one that it reaches. */
  private static List<List<StepMatch>> runs(Stream<StepMatch> spans, long gap) {
    List<StepMatch> all =
        spans
            .sorted(comparingLong(Spans::begunBy).thenComparing(StepMatch::from, Moment.ORDER))
            .toList();
    boolean hasFirstDates = all.stream().anyMatch(row -> row.from().kind() == Kind.FIRST_DATE);
    List<List<StepMatch>> runs = new ArrayList<>();
    for (int first = 0, last = 0; first < all.size(); first = ++last) {
      for (int at = first; at <= last; at++) {
        StepMatch row = all.get(at);
        // No local date is further than this from its instant.
        long horizon = Math.max(row.start(), row.to().time() + gap) + 5 * Times.SECONDS_PER_DAY;
        for (int next = last + 1; next < all.size() && all.get(next).start() <= horizon; next++) {
          if (begunBy(all.get(next)) == begunBy(row)
              || gapBetween(row.to(), all.get(next).from()) <= gap) {
            last = next;
          } else if (!row.to().isDateEnd() && !hasFirstDates) {
            break;
          }
        }
      }
      runs.add(all.subList(first, last + 1));
    }
    return runs;
  }

  /**
   * A span that is clipped to a date has begun by its end, if that is before the date's 00:00 UTC.
   */
  private static long begunBy(StepMatch span) {
    return span.from().kind() == Kind.FIRST_DATE && !span.to().isDateEnd()
        ? Math.min(span.start(), span.to().time())
        : span.start();
  }

  private static long gapBetween(Moment end, Moment start) {
    return start.kind() == Kind.FIRST_DATE && !end.isDateEnd()
        ? start.local() - end.local()
        : end.secondsUntil(start);
  }

  static Optional<StepMatch> clipped(StepMatch period, Pattern.Periods periods) {
    Range times = periods.clip();
    Range dates = periods.clipDates();
    Moment first = Moment.written(times.min(), periods.firstAhead());
    Moment from = period.from().startsBy(first.plus(-1)) ? first : period.from();
    Moment last = Moment.written(times.max(), periods.lastAhead());
    Moment to = period.to().isAtOrBefore(last) ? period.to() : last;
    if (isEmpty(from, to) || (!period.to().isAtOrBefore(last) && !from.startsBy(last))) {
      return Optional.empty();
    }
    Moment lastDate = new Moment(dates.max(), Times.startOfDay(dates.max()), Kind.DATE_END);
    to = dates.max() >= FOREVER || to.isAtOrBefore(lastDate) ? to : lastDate;
    if (isEmpty(from, to)
        || from.local() > dates.max()
        || Math.max(from.local(), to.local()) < dates.min()) {
      return Optional.empty();
    }
    if (from.local() < dates.min()) {
      from = new Moment(dates.min(), dates.min(), Kind.FIRST_DATE);
    } else if (from.isDate() && from.local() == dates.min() && from.time() <= dates.min()) {
      from = new Moment(from.time(), dates.min(), Kind.FIRST_DATE);
    }
    return Optional.of(StepMatch.period(from, to));
  }

  private static boolean isEmpty(Moment from, Moment to) {
    return !from.isAtOrBefore(to) && !from.startsBy(to);
  }

  /** As it is exported. */
  static Period shown(StepMatch period) {
    Moment from = period.from();
    Moment to = period.to();
    boolean isOfDates = from.isDate() && to.isDateEnd();
    long end = to.isDateEnd() ? from.time() + from.secondsUntil(to) : to.time();
    if (!isOfDates) {
      end = to.time() > Times.LATEST ? to.time() : Math.min(end, Times.LATEST);
    }
    long endDate = to.isDateEnd() && !isOfDates ? Times.startOfDay(to.clock()) : to.date();
    return new Period(
        from.time(), from.date(), Math.max(from.time(), end), Math.max(from.date(), endDate));
  }
}
