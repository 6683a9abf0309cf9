package org.halvern.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.halvern.model.Event;
import org.halvern.model.Ranges;
import org.halvern.model.query.Comparison;
import org.halvern.model.query.Selector;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reads whole code systems and long lists from histories with ordinary times, in 2 or 4 bytes. */
final class WideReadTest {
  private static final StoreOptions OPTIONS = new StoreOptions(300, 25_000, 8 << 20, false);
  private static final List<String> SYSTEMS = List.of("A:", "A:", "A:", "B:", "C:", "D");
  private static final int PATIENTS = 700;
  private static final int EVENTS = 40_000;
  private static final int CODES = 300;

  @TempDir private Path folder;

  @ParameterizedTest
  @CsvSource({"1, 86400", "2, 9973", "3, 30001"})
  void readsWhatIsLiveInEachVersion(long seed, long spacing) {
    var data = new RandomData(seed, PATIENTS);
    SplittableRandom random = data.random;
    Map<String, Event> live = new LinkedHashMap<>();
    for (int i = 0; i < EVENTS; i++) {
      int patient = i * PATIENTS / EVENTS;
      live.put("e" + i, event(i, 1, i % 4 == 0 ? patient & -512 : patient, spacing, random));
    }
    try (EventStore store = EventStore.create(folder.resolve("work"), OPTIONS)) {
      Fixtures.load(
          store, 1, Fixtures.bulk(folder.resolve("bulk"), List.copyOf(live.values()), OPTIONS));
      List<List<Event>> versions = new ArrayList<>(List.of(List.copyOf(live.values())));
      for (int stamp = 2; stamp <= 4; stamp++) {
        List<Event> batch = new ArrayList<>();
        // Neighbours, so that some moments lose several rows, and over several versions.
        for (int i = stamp; i < 1200; i += 3) {
          batch.add(event(i, stamp, random.nextInt(PATIENTS), spacing, random));
        }
        batch.subList(250, batch.size()).replaceAll(event -> Event.retraction(event.id(), 9));
        batch.forEach(each -> live.compute(each.id(), (_, _) -> each.deleted() ? null : each));
        assertThat(Fixtures.apply(store, stamp, batch)).isInstanceOf(BatchOutcome.Applied.class);
        if (stamp < 4) {
          store.maintenance().flush();
        }
        versions.add(List.copyOf(live.values()));
      }
      // A rollup builds on the version that was read before, which may be older or newer.
      for (int stamp : new int[] {3, 4, 2}) {
        check(store, stamp, versions.get(stamp - 1), data);
      }
    }
  }

  @Test
  void aLoadNumbersNewPatientsByRange() {
    Map<String, Integer> numbers = new HashMap<>();
    PatientNumbers registry =
        names ->
            names.stream()
                .mapToInt(name -> numbers.computeIfAbsent(name, _ -> numbers.size()))
                .toArray();
    List<Event> events =
        IntStream.range(0, 1000).mapToObj(i -> Fixtures.event("e" + i, 1, i, "A:1", i)).toList();
    try (var writer = new BulkWriter(folder.resolve("bulk"), registry, OPTIONS)) {
      events.forEach(writer::add);
      writer.finish();
    }
    try (EventStore store = EventStore.create(folder.resolve("work"), OPTIONS)) {
      Fixtures.load(store, 1, folder.resolve("bulk"));
      assertThat(Fixtures.live(store, 1)).isEqualTo(ViewCheck.byId(events));
      assertThat(IntStream.range(0, 1000).map(i -> Ranges.of(store.patients().utf8Of(i))).toArray())
          .isSorted();
    }
  }

  private static Event event(
      int number, long revision, int patient, long spacing, SplittableRandom random) {
    long time = spacing * random.nextInt(patient % 512 == 0 ? 20_000 : 40);
    return new Event(
        "e" + number,
        revision,
        false,
        RandomData.name(patient),
        code(random.nextBoolean() ? 3 : CODES, random),
        time + (spacing % 2) * random.nextInt(2),
        random.nextInt(10),
        "");
  }

  private static String code(int codes, SplittableRandom random) {
    return SYSTEMS.get(random.nextInt(SYSTEMS.size())) + random.nextInt(codes);
  }

  private static void check(EventStore store, long stamp, List<Event> live, RandomData data) {
    Selector high =
        new Selector.Valued(
            new Selector.Code("A:1"), Comparison.GREATER, 4, new Selector.Unit.Any());
    List<Selector> listed = new ArrayList<>(List.of(high, new Selector.Prefix("B:1")));
    Stream.generate(() -> new Selector.Code(code(CODES + 20, data.random)))
        .limit(250)
        .forEach(listed::add);
    listed.add(new Selector.Prefix(data.pick(List.of("A:0", "C:", "D9"))));
    try (StoreView view = store.view(stamp, List.of())) {
      // Patient 0 has a quarter of the corrected events.
      assertThat(ViewCheck.times(view, new Selector.Prefix("A:"), 0))
          .isEqualTo(
              live.stream()
                  .filter(event -> event.patient().equals(RandomData.name(0)))
                  .filter(event -> event.code().startsWith("A:"))
                  .mapToLong(Event::time)
                  .sorted()
                  .distinct()
                  .toArray());
      Stream.of(
              new Selector.Prefix(""),
              new Selector.Prefix("A:"),
              new Selector.Code("A:2"),
              high,
              new Selector.AnyOf(listed))
          .forEach(selector -> ViewCheck.checkSelector(view, live, selector, data));
    }
  }
}
