package org.halvern.formats.dataset;

import static org.halvern.model.Times.SECONDS_PER_DAY;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import org.halvern.formats.dataset.History.Outcome;
import org.halvern.formats.source.RowIds;
import org.halvern.formats.table.When;
import org.halvern.model.End;
import org.halvern.model.Event;
import org.jspecify.annotations.Nullable;

/**
 * Parts the events of one patient's rows that differ, and whose content has one hash. That hash
 * takes a date alone for its 00:00 UTC, and a time that the clocks skipped for the later one.
 *
 * <p>Stored ids depend on it, so it stays. The twin that is written as the earliest keeps the id,
 * since that one is mostly loaded first. Each other one gets an id of its own.
 */
final class Twins {
  /** How an event's start and end were written: see {@link #written}. */
  private record Times(long start, long end) {
    static final Comparator<Times> ORDER =
        Comparator.comparingLong(Times::start).thenComparingLong(Times::end);
  }

  private record Made(List<Event> ofRow, int place, Times times) {}

  private final boolean mayHaveAny;
  private final Map<String, List<Made>> byId = new HashMap<>();

  Twins(List<Happening> happenings) {
    boolean found = false;
    for (Happening happening : happenings) {
      found |=
          happening.entry.version == null
              && (mayPassForAnother(happening.start) || mayPassForAnother(happening.end));
    }
    mayHaveAny = found;
  }

  private static boolean mayPassForAnother(@Nullable When when) {
    return when != null
        && when.isTimed()
        && (when.time() % SECONDS_PER_DAY == 0 || when.clock() == When.Clock.SKIPPED);
  }

  /**
   * @param first the place of the happening's first event among its row's
   */
  void note(Happening happening, List<Event> ofRow, int first) {
    for (int place = first; mayHaveAny && place < ofRow.size(); place++) {
      Event event = ofRow.get(place);
      When end = event.details().end() == null || happening.open ? null : happening.end;
      var times = new Times(written(happening.start), end == null ? 0 : written(end));
      byId.computeIfAbsent(RowIds.own(event.id()), _ -> new ArrayList<>(1))
          .add(new Made(ofRow, place, times));
    }
  }

  /**
   * Orders the forms that one hashed time can have, as their clocks read. It leaves out the offset,
   * which a later extract may spell otherwise. Stored ids depend on it.
   */
  private static long written(When when) {
    if (!when.isTimed()) {
      return 0;
    }
    boolean isOnTheDayBefore = when.time() % SECONDS_PER_DAY == 0 && when.date() < when.time();
    return (isOnTheDayBefore ? -2L : 2L) - (when.clock() == When.Clock.SKIPPED ? 1 : 0);
  }

  /** Changes the ids in the lists that were noted. */
  void part() {
    for (List<Made> twins : byId.values()) {
      Times earliest = Collections.min(twins, Comparator.comparing(Made::times, Times.ORDER)).times;
      for (Made twin : twins) {
        if (!twin.times.equals(earliest)) {
          Event event = twin.ofRow.get(twin.place);
          String difference = twin.times.start + " " + twin.times.end;
          twin.ofRow.set(twin.place, event.withId(RowIds.ofTwin(event.id(), difference)));
        }
      }
    }
  }

  /**
   * An id passes to a twin if the earlier one arrives later, or leaves. Its correction would too.
   *
   * @param keptPlace gives the place that a row had before, or -1
   */
  static void stopIfCorrectedIdPasses(
      List<Outcome> before,
      List<Outcome> after,
      IntUnaryOperator keptPlace,
      KnownCorrections corrections,
      DeltaStops stops) {
    if (corrections.isEmpty()) {
      return;
    }
    Map<String, Event> earlier = byId(before);
    Map<String, Event> later = byId(after);
    for (int place = 0; place < after.size(); place++) {
      int was = keptPlace.applyAsInt(place);
      if (was < 0) {
        continue;
      }
      var had = byId(List.of(before.get(was))).keySet();
      var has = byId(List.of(after.get(place))).keySet();
      for (String id : Sets.symmetricDifference(had, has)) {
        Event old = earlier.get(id);
        Event now = later.get(id);
        if (old != null
            && now != null
            && areWrittenOtherwise(old, now)
            && corrections.mayConcern(id)) {
          stops.correctedIdPasses(old);
        }
      }
    }
  }

  private static Map<String, Event> byId(List<Outcome> rows) {
    Map<String, Event> events = new HashMap<>();
    rows.forEach(row -> row.events().forEach(event -> events.put(RowIds.own(event.id()), event)));
    return events;
  }

  private static boolean areWrittenOtherwise(Event one, Event other) {
    return !formOf(one).equals(formOf(other));
  }

  private static List<Object> formOf(Event event) {
    End end = event.details().end();
    return List.of(
        event.details().dateAlone(),
        event.details().offset(),
        end != null && end.dateAlone(),
        end == null ? 0 : end.offset());
  }
}
