package org.halvern.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.halvern.model.Event;
import org.halvern.storage.compaction.Overlap;
import org.halvern.storage.state.Layer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Background merges must come to an end, even where the heap makes them end segments early. */
final class SettledMergesTest {
  private static final int SEGMENT_ROWS = 2000;
  private static final int MOST_MERGES = 60;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 6));
  }

  /** A merge would cut them again as it did, and so gain nothing. */
  @Test
  void segmentsThatTheHeapEndedWaitForMoreHeapAlsoAfterARestart(@TempDir Path folder) {
    var spare = new AtomicLong(100_000);
    var options = new StoreOptions(700, 20_000, 1 << 20, false).withMergeHeap(spare::get);
    List<Event> events =
        IntStream.range(0, 6000)
            .mapToObj(n -> Fixtures.event("e" + n, 1, n % 500, "C" + n, n))
            .toList();
    try (EventStore store = EventStore.create(folder.resolve("work"), options)) {
      Fixtures.apply(store, 1, events.subList(0, 3000));
      store.maintenance().flush();
      Fixtures.apply(store, 2, events.subList(3000, 6000));
      store.compact();
      store.checkpoint(folder.resolve("checkpoint"));
    }
    try (EventStore store =
        EventStore.open(folder.resolve("work"), folder.resolve("checkpoint"), options)) {
      List<Layer> segments = store.head().state().segments();
      assertThat(segments).hasSizeGreaterThan(8).hasSameSizeAs(Overlap.groups(segments));
      assertThat(store.maintenance().hasWork()).isFalse();

      spare.set(Long.MAX_VALUE);
      assertThat(store.maintenance().compactOnce(Duration.ofDays(1))).isTrue();
      assertThat(store.head().state().segments()).hasSize(1);
      assertThat(Fixtures.live(store, 2)).isEqualTo(ViewCheck.byId(events));
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void whateverHeapIsSpare(int seed, @TempDir Path folder) {
    var random = new Random(seed);
    var spare = new AtomicLong();
    var options = new StoreOptions(700, SEGMENT_ROWS, 1 << 20, false).withMergeHeap(spare::get);
    // Past 16 segments' worth, a merge may be halved.
    int rowsPerWrite = SEGMENT_ROWS * (1 + random.nextInt(8));
    int patientsWithOwnCodes = 500 + random.nextInt(1000);
    List<Event> events = new ArrayList<>();
    try (EventStore store = EventStore.create(folder, options)) {
      for (int write = 1; write <= 3; write++) {
        int from = events.size();
        for (int n = from; n < from + rowsPerWrite; n++) {
          int patient = random.nextInt(1000);
          String code = "C" + (patient < patientsWithOwnCodes ? n : 0);
          events.add(new Event("e" + n, 1, false, RandomData.name(patient), code, n, n, ""));
        }
        Fixtures.apply(store, write, events.subList(from, events.size()));
        store.maintenance().flush();

        spare.set(random.nextInt(300_000));
        for (int merges = 0; store.maintenance().compactOnce(Duration.ofDays(1)); merges++) {
          assertThat(merges).as("merges after %d rows", events.size()).isLessThan(MOST_MERGES);
        }
      }
      List<Event> found = new ArrayList<>();
      try (StoreView view = store.view(3, List.of())) {
        view.export(found::add);
      }
      assertThat(found).hasSameSizeAs(events);
      assertThat(Set.copyOf(found).containsAll(events)).isTrue();
    }
  }
}
