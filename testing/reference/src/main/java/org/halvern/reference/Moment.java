package org.halvern.reference;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingLong;
import static org.halvern.model.Times.FOREVER;
import static org.halvern.model.Times.SECONDS_PER_DAY;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.halvern.model.Times;
import org.halvern.model.query.TimeScale;

/**
 * An edge of an event or a period.
 *
 * @param local its local time; for a date alone, that date's 00:00
 */
record Moment(long time, long local, Kind kind) {
  enum Kind {
    TIMED,
    DATE,
    /** An end that is a date alone, and so is compared by local date. */
    DATE_END,
    /** A clipped start: a date alone, from whose local 00:00 on a span holds. */
    FIRST_DATE
  }

  static final Moment OPEN = utc(FOREVER);

  /** Of all but date ends. */
  static final Comparator<Moment> ORDER =
      comparingLong(Moment::time).thenComparingLong(Moment::local).thenComparing(Moment::kind);

  private static final Comparator<Moment> ORDER_OF_DATE_ENDS =
      comparingLong(Moment::local).thenComparingLong(Moment::time);

  static Moment utc(long time) {
    return written(time, 0);
  }

  /** A time in a query, whose clock is so many seconds ahead of UTC. */
  static Moment written(long time, int ahead) {
    return new Moment(time, time + ahead, Kind.TIMED);
  }

  static Moment of(long time, long date, int offset, Kind kind, TimeScale scale) {
    long shift = date - Times.startOfDay(time);
    return switch (scale) {
      case BY_DAY -> utc(date);
      case INSTANTS -> new Moment(time, time + shift, Kind.TIMED);
      case LOCAL_DATES -> {
        if (kind != Kind.TIMED) {
          yield new Moment(time, date, kind);
        }
        // With no offset stored, it is the fewest whole hours that reach the local date.
        long local = time + 60L * offset;
        while (Times.startOfDay(local) != date) {
          local += local < date ? 3600 : -3600;
        }
        yield new Moment(time, local, kind);
      }
    };
  }

  long date() {
    return Times.startOfDay(local);
  }

  boolean isDateEnd() {
    return kind == Kind.DATE_END;
  }

  /** Whether a span that starts so has started by then. */
  boolean startsBy(Moment moment) {
    return kind == Kind.FIRST_DATE ? local <= moment.local : isAtOrBefore(moment);
  }

  boolean isDate() {
    return kind == Kind.DATE || kind == Kind.FIRST_DATE;
  }

  /** An open end stays open. */
  Moment plus(long seconds) {
    return time >= FOREVER ? this : new Moment(time + seconds, local + seconds, kind);
  }

  /** As the exit of an entry. A date alone holds all of its date, unless the entry's is later. */
  Moment asExitOf(Moment entry) {
    Moment wholeDay = new Moment(Math.max(time, clock()), local, Kind.DATE_END);
    return isDate() && local == date() && entry.isAtOrBefore(wholeDay) ? wholeDay : this;
  }

  /** The local time; for a date alone, that date's last second. */
  long clock() {
    return local + (kind == Kind.TIMED ? 0 : SECONDS_PER_DAY - 1);
  }

  /** Two dates alone are whole days apart. Against a time, a date end holds its whole local day. */
  long secondsUntil(Moment later) {
    return isDateEnd() || later.isDateEnd() ? later.clock() - clock() : later.time - time;
  }

  boolean isAtOrBefore(Moment later) {
    return secondsUntil(later) >= 0;
  }

  /** The item with the latest or earliest moment. On a tie, a date end is the later. */
  static <T> Optional<T> extreme(List<T> items, Function<T, Moment> moment, boolean latest) {
    Optional<T> timed = extreme(items, moment, false, latest ? ORDER : ORDER.reversed());
    Optional<T> dated =
        extreme(items, moment, true, latest ? ORDER_OF_DATE_ENDS : ORDER_OF_DATE_ENDS.reversed());
    if (timed.isEmpty() || dated.isEmpty()) {
      return timed.or(() -> dated);
    }
    return moment.apply(timed.get()).isAtOrBefore(moment.apply(dated.get())) == latest
        ? dated
        : timed;
  }

  private static <T> Optional<T> extreme(
      List<T> items, Function<T, Moment> moment, boolean ofDateEnds, Comparator<Moment> order) {
    return items.stream()
        .filter(item -> moment.apply(item).isDateEnd() == ofDateEnds)
        .max(comparing(moment, order));
  }
}
