package org.halvern.reference;

import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Collection;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.stream.LongStream;
import org.halvern.model.Event;
import org.halvern.model.Times;
import org.halvern.model.query.Guard;
import org.halvern.model.query.Pattern;
import org.halvern.model.query.Selector;

/** One patient's events, and what can be said of a single instant among them. */
final class Timeline {
  private final List<Event> events;
  private final EventTests tests;
  private final boolean byDay;
  private final IdentityHashMap<Selector, Instants> instants = new IdentityHashMap<>();

  Timeline(Collection<Event> events, EventTests tests, boolean byDay) {
    this.events =
        events.stream()
            .filter(event -> !event.deleted())
            .sorted(Comparator.comparingLong(Event::time))
            .toList();
    this.tests = tests;
    this.byDay = byDay;
  }

  Instants instants(Selector selector) {
    return instants.computeIfAbsent(
        selector,
        _ ->
            new Instants(
                events.stream()
                    .filter(tests.of(selector))
                    .mapToLong(event -> byDay ? Times.startOfDay(event.time()) : event.time())));
  }

  LongStream instants(Pattern.Edge edge) {
    Instants all = instants(edge.of());
    if (all.size() == 0) {
      return LongStream.empty();
    }
    long time = all.get(edge.first() ? 0 : all.size() - 1);
    return instants(edge.kept()).count(time, time) > 0 ? LongStream.of(time) : LongStream.empty();
  }

  boolean allows(List<Guard> guards, long time) {
    for (Guard guard : guards) {
      if (!allows(guard, time)) {
        return false;
      }
    }
    return true;
  }

  /** A {@link Guard.Between} needs two instants, so it is left to the search. */
  private boolean allows(Guard guard, long time) {
    return switch (guard) {
      case Guard.Between _ -> true;
      case Guard.Around around -> {
        int found =
            instants(around.term())
                .count(time + around.offsets().min(), time + around.offsets().max());
        long limit = around.count().limit();
        yield around.count().atLeast() ? found >= limit : found <= limit;
      }
      case Guard.Age age -> {
        Instants births = instants(Guard.Age.BIRTH);
        yield births.size() > 0
            && age.comparison().holds(years(births.get(0), time, age.byYear()), age.years());
      }
    };
  }

  private static int years(long birthTime, long time, boolean byYear) {
    LocalDateTime birth = LocalDateTime.ofEpochSecond(birthTime, 0, ZoneOffset.UTC);
    LocalDateTime now = LocalDateTime.ofEpochSecond(time, 0, ZoneOffset.UTC);
    // Counted from the first of its month, a 29 February that is lacking becomes 1 March.
    LocalDateTime birthday =
        birth.withDayOfMonth(1).withYear(now.getYear()).plusDays(birth.getDayOfMonth() - 1);
    return now.getYear() - birth.getYear() - (!byYear && now.isBefore(birthday) ? 1 : 0);
  }
}
