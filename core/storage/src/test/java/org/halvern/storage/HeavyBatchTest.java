package org.halvern.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.halvern.model.Details;
import org.halvern.model.Event;
import org.halvern.storage.compaction.Compactor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class HeavyBatchTest {
  private static final StoreOptions OPTIONS = new StoreOptions(16_000, 100_000, 1 << 20, false);

  @Test
  void fewHeavyRowsFillTheTailAndAreJudgedAndReadLikeAnyOthers(@TempDir Path folder) {
    List<Event> events = IntStream.range(0, 5000).mapToObj(HeavyBatchTest::heavy).toList();
    try (EventStore store = EventStore.create(folder, OPTIONS)) {
      store.patients().number("p");
      EventBatch batch = store.newBatch();
      batch.addAll(events);
      assertThat(batch.entries().getLast().texts()).isNotNull();
      Event altered = events.getLast().with(heavy(0).details());

      batch.add(altered);
      assertThat(store.apply(1, batch)).isInstanceOf(BatchOutcome.Conflict.class);
      assertThat(store.apply(2, events)).isEqualTo(new BatchOutcome.Applied(events.size()));
      assertThat(store.apply(3, events)).isEqualTo(new BatchOutcome.Applied(0));
      assertThat(store.apply(4, List.of(altered))).isInstanceOf(BatchOutcome.Conflict.class);
      assertThat(eventsOf(store).containsAll(events)).isTrue();

      store.maintenance().flush();
      assertThat(store.stats().tailRows()).isZero();
      assertThat(eventsOf(store).containsAll(events)).isTrue();
    }
  }

  @Test
  void aMergeOfManyCodesTakesOnlyTheHeapThatIsSpare(@TempDir Path folder) {
    var spare = new AtomicLong(1 << 20);
    List<Event> events = ofDistinctCodes(20_000, "");
    try (EventStore store = EventStore.create(folder, OPTIONS.withMergeHeap(spare::get))) {
      Fixtures.apply(store, 1, events.subList(0, 16_000));
      store.maintenance().flush();
      Fixtures.apply(store, 2, events.subList(16_000, 20_000));

      store.compact();
      assertThat(store.head().state().segments()).allMatch(layer -> layer.rows() < 7000);
      assertThat(eventsOf(store).equals(Set.copyOf(events))).isTrue();

      spare.set(Long.MAX_VALUE);
      store.compact();
      assertThat(store.head().state().segments()).hasSize(1);
    }
  }

  @Test
  void aMergeDoesNotKeepATailThatIsFlushedMeanwhile(@TempDir Path folder) {
    List<Event> events = ofDistinctCodes(32_000, "");
    try (EventStore store = EventStore.create(folder, OPTIONS)) {
      Fixtures.apply(store, 1, events.subList(0, 16_000));
      store.maintenance().flush();
      Fixtures.apply(store, 2, events.subList(16_000, 32_000));
      var tail = new WeakReference<>(store.head().state().fullTails().getFirst().tail());
      List<Boolean> wasGone = new ArrayList<>();
      LongSupplier duringTheMerge =
          () -> {
            store.maintenance().flush();
            if (!tail.refersTo(null)) {
              System.gc();
            }
            wasGone.add(tail.refersTo(null));
            return Long.MAX_VALUE;
          };

      new Compactor(
              store.head(),
              folder,
              OPTIONS.segmentRows(),
              store.maintenance(),
              () -> false,
              () -> {},
              duringTheMerge)
          .merge(store.head().state().segments());

      assertThat(wasGone).contains(true);
    }
  }

  @Test
  void longCodesAndUnitsFillASegmentSooner(@TempDir Path folder) {
    List<Event> events = ofDistinctCodes(95_000, "x".repeat(240));
    try (EventStore store = EventStore.create(folder.resolve("work"), OPTIONS)) {
      Fixtures.register(store, events);
      Fixtures.load(store, 1, Fixtures.bulk(folder.resolve("bulk"), events, OPTIONS));

      assertThat(store.head().state().segments()).hasSizeGreaterThan(1);
    }
  }

  private static List<Event> ofDistinctCodes(int count, String padding) {
    return Lists.transform(
        ContiguousSet.closedOpen(0, count).asList(),
        n -> new Event("e" + n, 1, false, RandomData.name(n % 100), n + padding, n, n, padding));
  }

  private static Set<Event> eventsOf(EventStore store) {
    Set<Event> found = new HashSet<>();
    try (StoreView view = store.view(2, List.of())) {
      view.export(found::add);
    }
    return found;
  }

  private static Event heavy(int number) {
    ImmutableSortedMap.Builder<String, String> tags = ImmutableSortedMap.naturalOrder();
    for (int key = 0; key < 32; key++) {
      tags.put("k" + key, "é€😀".repeat(4) + number + "/" + key);
    }
    Details details =
        Details.NONE
            .withTags(tags.buildOrThrow())
            .withRowCodes(List.of("X", "Y" + number))
            .withVisit("v" + number % 9)
            .withSource("file");
    return new Event("e" + number, 1, false, "p", "X", number, number, "mg", details);
  }

  @Test
  void aLogIsReplayedOnADiskThatTakesNoSegment(@TempDir Path root) throws IOException {
    Path work = root.resolve("work");
    try (var store = EventStore.create(work, new StoreOptions(1, 256, 1 << 20, false))) {
      Files.delete(work);
      for (int stamp = 1; stamp <= 20; stamp++) {
        Fixtures.apply(store, stamp, List.of(Fixtures.event("e" + stamp, 1, 1, "A", stamp)));
      }
      assertThat(Fixtures.live(store, 20)).hasSize(20);
    }
  }

  @Test
  void aWriteReadsNoIdOfARevisionThatIsOnlyKeptForSnapshots(@TempDir Path root) throws IOException {
    try (var store = EventStore.create(root, new StoreOptions(1 << 20, 1 << 20, 1 << 20, false))) {
      IntFunction<List<Event>> revision =
          number ->
              IntStream.range(0, 10_000)
                  .mapToObj(i -> Fixtures.event("a-busy-id-" + i, number, 1, "A", i))
                  .toList();
      Fixtures.apply(store, 1, revision.apply(1));
      store.compact();
      Fixtures.apply(store, 2, revision.apply(2));
      // Any read of the first revision's ids now fails.
      Path file = store.head().state().segmentFiles().getFirst().file.path;
      Files.write(file, new byte[(int) Files.size(file)]);

      assertThat(store.apply(3, revision.apply(3))).isEqualTo(new BatchOutcome.Applied(10_000));
      try (NewestRows rows = store.newestRows();
          NewestRows.Finder finder = rows.new Finder()) {
        assertThat(revision.apply(3))
            .allMatch(event -> finder.find(event.id()).isPresent())
            .allMatch(event -> finder.findWithWaiting(event.id()).equals(List.of(event)));
      }
    }
  }
}
