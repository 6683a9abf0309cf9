package org.halvern.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.carrotsearch.hppc.LongArrayList;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.halvern.model.Event;
import org.halvern.model.Timelines;
import org.halvern.model.query.Selector;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Reads series that are long enough to be searched, to have bitmaps with few dead rows, and to fill
 * several steps of a read, none of which the model test's tiny segments are.
 */
final class LargeReadTest {
  private static final StoreOptions OPTIONS = new StoreOptions(700, 200_000, 8 << 20, false);

  @TempDir private Path folder;

  @ParameterizedTest
  @CsvSource({"1, 300, 330000", "2, 20000, 120000", "3, 400000, 60000"})
  void readsWhatIsLiveAfterCorrections(long seed, int patients, int events) {
    var data = new RandomData(seed, patients);
    Map<String, Event> live = new LinkedHashMap<>();
    for (int i = 0; i < events; i++) {
      int patient = (int) ((long) i * patients / events);
      boolean dense = data.random.nextInt(10) == 0;
      live.put("e" + i, data.event("e" + i, 1, dense ? patient & -128 : patient, data.random));
    }
    try (EventStore store = EventStore.create(folder.resolve("work"), OPTIONS)) {
      Fixtures.load(
          store, 1, Fixtures.bulk(folder.resolve("bulk"), List.copyOf(live.values()), OPTIONS));
      long stamp = 1;
      List<List<Event>> versions = new ArrayList<>(List.of(List.copyOf(live.values())));
      for (int corrections : new int[] {events / 2000, events / 50, events / 500}) {
        List<Event> batch = correct(live, events, corrections, ++stamp, data);
        assertThat(Fixtures.apply(store, stamp, batch)).isInstanceOf(BatchOutcome.Applied.class);
        store.maintenance().flush();
        versions.add(List.copyOf(live.values()));
        if (stamp == 3) {
          store.compact(); // The last corrections then lie over folded kills and patched births.
        }
        check(store, stamp, versions.getLast(), data);
      }
      check(store, 2, versions.get(1), data);
    }
  }

  @Test
  void densePatientsAreReadWholeOrToLittleMoreThanTheLimit() {
    int each = 90_000;
    int[] patients = {0, 1, 2, 3};
    List<Event> events =
        IntStream.range(0, patients.length * each)
            .mapToObj(i -> Fixtures.event("e" + i, 1, i / each, "X:1", i))
            .toList();
    try (EventStore store = EventStore.create(folder.resolve("work"), OPTIONS)) {
      Fixtures.load(store, 1, Fixtures.bulk(folder.resolve("bulk"), events, OPTIONS));
      try (StoreView view = store.view(1, List.of())) {
        var code = new Selector.Code("X:1");
        for (int patient : patients) {
          long first = (long) patient * each;
          assertThat(ViewCheck.times(view, code, patient))
              .isEqualTo(LongStream.range(first, first + each).toArray());
        }
        var keys = new LongArrayList();
        view.select(code)
            .read(new Timelines.Batch(patients, patients), Timelines.Extent.ALL, 100, keys);
        assertThat(keys.size()).isBetween(101, each / 10);
      }
    }
  }

  private static void check(EventStore store, long stamp, List<Event> live, RandomData data) {
    try (StoreView view = store.view(stamp, List.of())) {
      ViewCheck.checkSelector(view, live, new Selector.Prefix(""), data);
      ViewCheck.checkSelector(view, live, new Selector.Prefix("A:"), data);
      for (int i = 0; i < 9; i++) {
        ViewCheck.checkSelector(view, live, data.selector(i % 3), data);
      }
    }
  }

  /** Retracts or refiles neighbouring events, so that some patients lose all of a code. */
  private static List<Event> correct(
      Map<String, Event> live, int events, int count, long revision, RandomData data) {
    Map<String, Event> batch = new LinkedHashMap<>();
    while (batch.size() < count) {
      for (int i = data.random.nextInt(events - 5), end = i + 5; i < end; i++) {
        String id = "e" + i;
        int patient = data.random.nextInt(data.patients);
        boolean retracted = data.random.nextBoolean();
        batch.put(
            id,
            retracted
                ? Event.retraction(id, revision)
                : data.event(id, revision, patient, data.random));
      }
    }
    batch.forEach((id, event) -> live.compute(id, (_, _) -> event.deleted() ? null : event));
    return new ArrayList<>(batch.values());
  }
}
