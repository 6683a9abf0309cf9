package org.halvern.testkit;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.halvern.model.Event;
import org.halvern.model.Timelines;
import org.halvern.model.query.Selector;

/** A site's events in plain lists, by local patient number. */
public final class ListTimelines implements Timelines {
  final List<List<Event>> patients = new ArrayList<>();

  @Override
  public Selection select(Selector selector) {
    return new Selection() {
      @Override
      public long estimatedEvents() {
        // Estimates only steer the work, so these are wild.
        return patients.size() * (selector.hashCode() % 2 == 0 ? 1L : 100L);
      }

      @Override
      public void markPatients(int from, int to, long[] bits) {
        for (int patient = from; patient < to; patient++) {
          if (accepted(patient, selector).findAny().isPresent()) {
            bits[patient >>> 6] |= 1L << patient;
          }
        }
      }

      @Override
      public Cursor cursor(int[] asked, Extent extent) {
        int[] next = {0};
        return (patient, instants) -> {
          if (patient < next[0] || Arrays.binarySearch(asked, patient) < 0) {
            throw new IllegalStateException("read out of order");
          }
          next[0] = patient + 1;
          instants.clear();
          accepted(patient, selector)
              .mapToLong(Event::time)
              .distinct()
              .sorted()
              .forEach(instants::add);
        };
      }
    };
  }

  @Override
  public boolean hasEvents(Selector.Named code) {
    return patients.stream().flatMap(List::stream).anyMatch(event -> accepts(code, event));
  }

  @Override
  public Map<String, Set<String>> units(Selector.Named code) {
    Map<String, Set<String>> units = new TreeMap<>();
    patients.stream()
        .flatMap(List::stream)
        .filter(event -> event.hasValue() && accepts(code, event))
        .forEach(
            event -> units.computeIfAbsent(event.code(), _ -> new TreeSet<>()).add(event.unit()));
    return units;
  }

  private Stream<Event> accepted(int patient, Selector selector) {
    return patients.get(patient).stream().filter(event -> accepts(selector, event));
  }

  public static boolean accepts(Selector selector, Event event) {
    return switch (selector) {
      case Selector.Code code -> event.code().equals(code.text());
      case Selector.Prefix prefix -> event.code().startsWith(prefix.text());
      case Selector.AnyOf any -> any.branches().stream().anyMatch(branch -> accepts(branch, event));
      case Selector.Except except ->
          accepts(except.accepted(), event) && !accepts(except.rejected(), event);
      case Selector.Dated dated ->
          accepts(dated.of(), event)
              && event.time() >= dated.since()
              && event.time() < dated.until();
      case Selector.Valued valued ->
          accepts(valued.of(), event)
              && valued.comparison().holds(event.value(), valued.threshold())
              && (!(valued.unit() instanceof Selector.Unit.Exactly unit)
                  || unit.text().equals(event.unit()));
      case Selector.Under _ -> throw new IllegalArgumentException();
    };
  }
}
