package org.halvern.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.carrotsearch.hppc.LongArrayList;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.halvern.model.Event;
import org.halvern.model.Keys;
import org.halvern.model.RepeatedTags;
import org.halvern.model.Timelines;
import org.halvern.model.Times;
import org.halvern.model.query.Comparison;
import org.halvern.model.query.Selector;
import org.halvern.model.query.Selectors;
import org.halvern.model.query.Threshold;

/** A site's events in plain lists, by local patient number. */
public final class ListTimelines implements Timelines {
  final List<List<Event>> patients = new ArrayList<>();
  private boolean isAllRare;

  public static ListTimelines of(Collection<List<Event>> patients) {
    ListTimelines timelines = new ListTimelines();
    timelines.patients.addAll(patients);
    return timelines;
  }

  /** The same, as a store that takes every code for a rare one. */
  public ListTimelines allRare() {
    ListTimelines rare = of(patients);
    rare.isAllRare = true;
    return rare;
  }

  @Override
  public Selection select(Selector selector) {
    return select(selector, Event::time);
  }

  @Override
  public Selection selectDates(Selector selector) {
    return select(selector, Event::localDate);
  }

  /** An enum's hash, and so a filter's, differs from run to run. */
  private static int steadyHash(Selector selector) {
    return switch (selector) {
      case Selector.Named named -> named.text().hashCode();
      default ->
          Selectors.childrenOf(selector).stream()
              .mapToInt(ListTimelines::steadyHash)
              .reduce(1, (hash, next) -> 31 * hash + next);
    };
  }

  private Selection select(Selector selector, ToLongFunction<Event> time) {
    return new Selection() {
      @Override
      public long estimatedEvents() {
        // Estimates only steer the work, so these are wild, and differ between sites.
        // At half of them all codes are rare, which takes other shortcuts than any common one does.
        long count = isAllRare ? 0 : events().count();
        boolean isCommon = (steadyHash(selector) + count) * 0x9E3779B97F4A7C15L >= 0;
        return count % 2 == 0 ? (isCommon ? 2 : 1) : patients.size() * (isCommon ? 100L : 1L);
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
      public void readEvents(Batch batch, EventSink sink) {
        for (int i = 0; i < batch.patients().length; i++) {
          int lane = batch.lanes()[i];
          accepted(batch.patients()[i], selector).forEach(event -> sink.accept(lane, rowOf(event)));
        }
      }

      @Override
      public Optional<List<Integer>> dayShifts() {
        return Optional.of(List.of(-1, 0, 1));
      }

      @Override
      public void readShifted(
          int dayShift, Batch batch, Extent extent, int limit, LongArrayList keys) {
        read(event -> event.details().dayShift() == dayShift, batch, extent, limit, keys);
      }

      @Override
      public void read(Batch batch, Extent extent, int limit, LongArrayList keys) {
        read(_ -> true, batch, extent, limit, keys);
      }

      private void read(
          Predicate<Event> wanted, Batch batch, Extent extent, int limit, LongArrayList keys) {
        long[] edges = extent == Extent.ALL ? batch.wanted() : null;
        for (int i = 0; i < batch.patients().length && keys.size() <= limit; i++) {
          int lane = batch.lanes()[i];
          accepted(batch.patients()[i], selector)
              .filter(wanted)
              .mapToLong(time)
              .distinct()
              .sorted()
              .limit(extent == Extent.SOME ? 3 : Long.MAX_VALUE)
              .map(instant -> Keys.of(lane, instant))
              .filter(
                  key -> edges == null || (edges[2 * lane] <= key && key <= edges[2 * lane + 1]))
              .forEach(keys::add);
        }
      }
    };
  }

  @Override
  public boolean hasEvents(Selector selector) {
    return events().anyMatch(event -> accepts(selector, event));
  }

  @Override
  public Map<String, String> units(Selector selector) {
    Map<String, String> units = new TreeMap<>();
    events()
        .filter(event -> event.hasValue() && accepts(selector, event))
        .forEach(event -> units.put(event.unit(), event.code()));
    return units;
  }

  @Override
  public boolean hasCommonEvents(Selector selector, Threshold threshold) {
    return commonCodes(event -> accepts(selector, event), threshold).findAny().isPresent();
  }

  @Override
  public Map<String, String> commonUnits(Selector selector, Threshold threshold) {
    Map<String, String> units = new TreeMap<>();
    for (String unit : units(selector).keySet()) {
      commonCodes(
              event -> event.hasValue() && event.unit().equals(unit) && accepts(selector, event),
              threshold)
          .min(Comparator.comparing(code -> code.getBytes(UTF_8), Arrays::compareUnsigned))
          .ifPresent(code -> units.put(unit, code));
    }
    return units;
  }

  private Stream<String> commonCodes(Predicate<Event> counts, Threshold threshold) {
    Multiset<String> holders = HashMultiset.create();
    patients.forEach(
        events -> events.stream().filter(counts).map(Event::code).distinct().forEach(holders::add));
    return holders.elementSet().stream().filter(code -> holders.count(code) >= threshold.of(code));
  }

  @Override
  public long latestTime() {
    return events().mapToLong(Event::time).max().orElse(-Times.FOREVER);
  }

  private static Row rowOf(Event event) {
    String visit = event.details().visit();
    long hash = Hashing.farmHashFingerprint64().hashUnencodedChars(visit).asLong();
    return Row.of(event, visit.isEmpty() ? 0 : hash | 1);
  }

  private Stream<Event> events() {
    return patients.stream().flatMap(List::stream);
  }

  private Stream<Event> accepted(int patient, Selector selector) {
    return patients.get(patient).stream().filter(event -> accepts(selector, event));
  }

  public static boolean accepts(Selector selector, Event event) {
    return switch (selector) {
      case Selector.Code code -> event.code().equals(code.text());
      case Selector.Codes codes -> codes.has(event.code());
      case Selector.Prefix prefix -> event.code().startsWith(prefix.text());
      case Selector.AnyOf any -> any.branches().stream().anyMatch(branch -> accepts(branch, event));
      case Selector.Except except ->
          accepts(except.accepted(), event)
              && Stream.concat(Stream.of(event.code()), event.details().rowCodes().stream())
                  .noneMatch(code -> accepts(except.rejected(), event.withCode(code)));
      case Selector.Dated dated -> {
        long time = dated.byDate() ? event.localDate() : event.time();
        yield accepts(dated.of(), event) && time >= dated.since() && time < dated.until();
      }
      case Selector.Valued(Selector of, Comparison comparison, double limit, Selector.Unit unit) ->
          accepts(of, event)
              && event.details().bound().passes(event.value(), comparison, limit)
              && unit.admits(event.unit());
      case Selector.Tagged tagged ->
          accepts(tagged.of(), event)
              && RepeatedTags.hasAny(event.details().tags(), tagged.key(), tagged.values());
      case Selector.Having having -> accepts(having.of(), event) && having.trait().isOf(event);
      case Selector.Measured measured ->
          accepts(measured.of(), event) && measured.measure().passes(event);
      case Selector.Under _,
          Selector.TagIn _,
          Selector.EndOf _,
          Selector.Written _,
          Selector.AtHome _,
          Selector.Hidden _,
          Selector.Today _ ->
          throw new IllegalArgumentException();
    };
  }
}
