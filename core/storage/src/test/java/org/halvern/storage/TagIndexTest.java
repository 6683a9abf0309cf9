package org.halvern.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableSortedMap;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.halvern.model.AsWritten;
import org.halvern.model.Cancellation;
import org.halvern.model.CodeSet;
import org.halvern.model.Details;
import org.halvern.model.Event;
import org.halvern.model.WithheldCodes;
import org.halvern.model.query.Comparison;
import org.halvern.model.query.Measure;
import org.halvern.model.query.Selector;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows like OMOP's, and selectors like those of ATLAS's concept sets. */
class TagIndexTest {
  private static final int CONCEPTS = 3000;
  private static final int PATIENTS = 300;
  private static final Selector ANY = new Selector.Prefix("");
  private static final List<String> TABLES = List.of("measurement", "observation", "t2");
  private static final StoreOptions OPTIONS = new StoreOptions(5000, 8000, 8 << 20, false);

  @TempDir private Path folder;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 2));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void itFindsWhatAScanFinds(int seed) {
    var data = new RandomData(seed, PATIENTS);
    // Every other store has rows without ids, with another concept's, and with amended dates.
    List<Event> events = rows(12_000, seed % 2 * 40, data.random);
    try (EventStore store = stored(events);
        StoreView view = store.view(2, List.of())) {
      for (Measure measure :
          List.of(
              new Measure.Amended(),
              new Measure.StandardConcept(false),
              new Measure.TagNotIn("has_ids", Set.of("yes")),
              new Measure.TagNotIn("table", Set.of("measurement", "observation")),
              new Measure.TagNotIn("table", AsWritten.TABLES))) {
        ViewCheck.checkSelector(view, events, new Selector.Measured(ANY, measure), data);
      }
      for (int i = 0; i < 36; i++) {
        Selector selector = selector(data, i % 3);
        assertThat(view.hasEvents(selector))
            .isEqualTo(events.stream().anyMatch(event -> ModelStore.accepts(selector, event)));
        ViewCheck.checkSelector(view, events, selector, data);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 0, 0", "40, 20, 30"})
  void anAbridgedSetFindsTheSameRowsUnlessSomeLackTheirIds(int oddOneIn, int fewest, int most) {
    var random = new SplittableRandom(3);
    int withheld = 0;
    List<Event> events = rows(12_000, oddOneIn, random);
    events.removeIf(event -> event.details().tags().containsValue("t2"));
    events.replaceAll(
        event -> {
          var tags = new TreeMap<>(event.details().tags());
          tags.put("source", event.code());
          return event.with(event.details().withTags(ImmutableSortedMap.copyOf(tags)));
        });
    try (EventStore store = stored(events);
        StoreView view = store.view(2, List.of())) {
      for (int i = 0; i < 30; i++) {
        var codes = new CodeSet.Builder();
        random
            .ints(200, 0, CONCEPTS)
            .forEach(n -> List.of("C:" + n, "OMOP:" + n).forEach(codes::add));
        CodeSet whole = codes.build();
        String table = TABLES.get(i % 2);
        try {
          assertThat(holders(view, whole.abridged(1), table))
              .isEqualTo(holders(view, whole, table));
        } catch (WithheldCodes _) {
          withheld++;
        }
      }
    }
    assertThat(withheld).isBetween(fewest, most);
  }

  private static long[] holders(StoreView view, CodeSet set, String table) {
    long[] holders = new long[PATIENTS];
    Selector withoutIds =
        new Selector.Measured(ANY, new Measure.TagNotIn("has_ids", Set.of("yes")));
    view.select(
            new Selector.AnyOf(
                List.of(
                    byIdOrCode(set, new Selector.Codes(set, List.of("")), table),
                    new Selector.Tagged(withoutIds, "source", set))))
        .markPatients(0, PATIENTS, holders);
    return holders;
  }

  /** Work checks for cancelling at each series, form and row of a tail that it looks at. */
  @Test
  void aConceptSetLooksOnlyAtItsOwnSeries() {
    Selector set = conceptSet(Set.of(2000, 2001, 2002), "measurement");
    try (EventStore store = stored(rows(12_000, 0, new SplittableRandom(1)));
        StoreView view = store.view(2, List.of())) {
      var checks = new AtomicInteger();
      long[] holders = new long[PATIENTS];
      Cancellation.run(
          () -> checks.incrementAndGet() < 0,
          () -> {
            view.select(set).markPatients(0, PATIENTS, holders);
            assertThat(view.hasEvents(new Selector.Measured(set, new Measure.Amended()))).isFalse();
            assertThat(view.hasEvents(new Selector.Tagged(set, "care_site", Set.of("?"))))
                .isFalse();
          });
      assertThat(holders).isNotEqualTo(new long[PATIENTS]);
      assertThat(checks).hasValueLessThan(300);
    }
  }

  /** Forms have the first tag, rows' templates the second, and a column of values the third. */
  @ParameterizedTest
  @CsvSource({"range_high, 3, 2000", "care_site, 3, 8", "order, n03, 8"})
  void aScanOfOtherTagsStopsOnceCancelledAndLeavesNothingHalfDone(
      String key, String value, int fewestChecks) {
    var data = new RandomData(1, PATIENTS);
    List<Event> events = rows(12_000, 0, data.random);
    Selector scan = new Selector.Tagged(ANY, key, Set.of(value));
    try (EventStore store = stored(events);
        StoreView view = store.view(2, List.of())) {
      for (int allowed : List.of(0, fewestChecks / 4, fewestChecks)) {
        var checks = new AtomicInteger();
        assertThatThrownBy(
                () ->
                    Cancellation.run(
                        () -> checks.getAndIncrement() == allowed,
                        () -> view.select(scan).markPatients(0, PATIENTS, new long[PATIENTS])))
            .isInstanceOf(CancellationException.class);
      }
      ViewCheck.checkSelector(view, events, scan, data);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"OMOP:", "OMOP:0", "OMOP:07", "OMOP:-7", "OMOP:1000000000000000007"})
  void aValueThatIsNearlyAnIdIsFoundInASegment(String value) {
    var data = new RandomData(1, PATIENTS);
    List<Event> events = rows(2000, 0, data.random);
    Event first = events.getFirst();
    events.set(
        0, first.with(first.details().withTags(ImmutableSortedMap.of("standard_id", value))));
    try (EventStore store = stored(events);
        StoreView view = store.view(2, List.of())) {
      for (Set<String> values : List.of(Set.of(value), Set.of(value, "OMOP:7"))) {
        ViewCheck.checkSelector(
            view, events, new Selector.Tagged(ANY, "standard_id", values), data);
      }
    }
  }

  /** Two segments, and a tail. */
  private EventStore stored(List<Event> events) {
    int loaded = events.size() - 1000;
    EventStore store = EventStore.create(folder.resolve("work"), OPTIONS);
    Fixtures.load(
        store, 1, Fixtures.bulk(folder.resolve("bulk"), events.subList(0, loaded), OPTIONS));
    Fixtures.apply(store, 2, events.subList(loaded, events.size()));
    return store;
  }

  private static List<Event> rows(int count, int oddOneIn, SplittableRandom random) {
    List<Event> rows = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      int concept = random.nextInt(1 + random.nextInt(CONCEPTS));
      var tags = new TreeMap<>(Map.of("table", TABLES.get(concept % 3), "column", "standard"));
      tags.putAll(Map.of("has_ids", "yes", "standard_id", "OMOP:" + concept));
      tags.put("source_id", "OMOP:" + (concept + random.nextInt(2)));
      tags.put("care_site", String.valueOf(random.nextInt(40)));
      tags.put("order", "n0" + i);
      tags.put("range_high", String.valueOf(concept % 7));
      switch (oddOneIn == 0 ? -1 : random.nextInt(oddOneIn)) {
        case 0 -> tags.keySet().removeAll(Set.of("has_ids", "standard_id", "source_id"));
        case 1 -> tags.put("standard_id", "OMOP:" + random.nextInt(CONCEPTS));
        case 2 -> tags.put("standard_id#2", "OMOP:" + random.nextInt(CONCEPTS));
        case 3 -> tags.put("table", "t" + random.nextInt(3));
        case 4 -> tags.put("has_ids", "no");
        case 5 -> tags.put(concept % 2 == 0 ? "written_date" : "written_end", "none");
        case 6 -> tags.put("days_supply", String.valueOf(random.nextInt(-1, 2)));
        case 7 -> tags.put("standard_id", "OMOP:0" + concept);
        case 8 -> tags.put("order#2", "n0" + random.nextInt(CONCEPTS));
        case 9 -> tags.put("written_value", "none");
        default -> {}
      }
      rows.add(
          new Event(
                  "e" + i,
                  1,
                  false,
                  RandomData.name(random.nextInt(PATIENTS)),
                  "C:" + concept,
                  i,
                  random.nextInt(40),
                  "")
              .with(Details.NONE.withTags(ImmutableSortedMap.copyOf(tags))));
    }
    return rows;
  }

  /** By id, or for a row without ids by code. */
  private static Selector conceptSet(Set<Integer> concepts, String table) {
    boolean isPacked = concepts.hashCode() % 3 != 0;
    Set<String> ids = isPacked ? CodeSet.of(ids(concepts)) : ids(concepts);
    Selector codes =
        isPacked
            ? new Selector.Codes(
                CodeSet.of(concepts.stream().map(String::valueOf).toList()), List.of("", "C:"))
            : new Selector.AnyOf(
                concepts.stream().<Selector>map(n -> new Selector.Code("C:" + n)).toList());
    return byIdOrCode(ids, codes, table);
  }

  private static Selector byIdOrCode(Set<String> ids, Selector codes, String table) {
    return new Selector.AnyOf(
        List.of(
            new Selector.Tagged(ofTable(ANY, table), "standard_id", ids),
            new Selector.Measured(
                ofTable(codes, table), new Measure.TagNotIn("has_ids", Set.of("yes")))));
  }

  private static Selector ofTable(Selector rows, String table) {
    return new Selector.Tagged(rows, "table", Set.of(table));
  }

  private static Set<String> ids(Set<Integer> concepts) {
    return concepts.stream().map(concept -> "OMOP:" + concept).collect(Collectors.toSet());
  }

  private static Set<String> orders(Set<Integer> numbers) {
    return numbers.stream().map(n -> (n % 2 == 0 ? "n0" : "n") + n).collect(Collectors.toSet());
  }

  private static Selector selector(RandomData data, int depth) {
    Set<Integer> concepts =
        data.random
            .ints(data.pick(List.of(1, 30, 1500)), 0, CONCEPTS)
            .boxed()
            .collect(Collectors.toSet());
    String key = data.pick(List.of("standard_id", "source_id", "standard_id#2"));
    if (depth == 0) {
      return data.random.nextInt(4) == 0
          ? ANY
          : conceptSet(concepts, TABLES.get(data.random.nextInt(3)));
    }
    Selector of = selector(data, depth - 1);
    return switch (data.random.nextInt(12)) {
      case 0 ->
          new Selector.AnyOf(Stream.generate(() -> selector(data, depth - 1)).limit(3).toList());
      case 1 -> new Selector.Except(of, selector(data, depth - 1));
      case 2 -> new Selector.Tagged(of, key, ids(concepts));
      case 3 -> new Selector.Measured(of, new Measure.TagNotIn(key, ids(concepts)));
      case 4 -> new Selector.Measured(of, new Measure.Amended());
      case 5 -> new Selector.Measured(of, new Measure.StandardConcept(data.random.nextBoolean()));
      case 6 ->
          new Selector.Measured(
              of,
              new Measure.TagOrElse(key, "source_id", ids(concepts), data.random.nextBoolean()));
      case 7 -> new Selector.Tagged(of, "order", orders(concepts));
      case 8 ->
          new Selector.Measured(
              of, new Measure.TagOrElse(key, "order", orders(concepts), data.random.nextBoolean()));
      case 9, 10 ->
          new Selector.Measured(
              of,
              new Measure.Value(
                  Comparison.GREATER,
                  2,
                  data.pick(List.of("", "range_high", "care_site")),
                  new Selector.Unit.Any(),
                  data.random.nextBoolean()));
      default -> new Selector.Tagged(of, "care_site", Set.of("1", "2", "3"));
    };
  }
}
