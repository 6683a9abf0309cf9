package org.halvern.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.storage.Fixtures.event;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.halvern.model.Event;
import org.halvern.storage.ids.EventId;
import org.halvern.storage.ids.IdGroup;
import org.halvern.storage.ids.IdLookup;
import org.halvern.storage.segment.Segment;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class IdGroupsTest {
  private static final StoreOptions OPTIONS = new StoreOptions(50, 200, 1 << 20, false);
  private static final int EVENTS = 30_000;

  @TempDir private Path folder;
  private EventStore store;

  @BeforeEach
  void loadMoreSegmentsThanTwoGroupsHold() {
    store = EventStore.create(folder.resolve("work"), OPTIONS);
    Fixtures.load(store, 1, bulk("all", events(0, EVENTS, 1)));
    store.maintenance().groupIds();
  }

  @AfterEach
  void close() {
    store.close();
  }

  @Test
  void anIdIsLookedUpInFewSegmentsAndAlwaysFound() {
    List<Segment> segments = store.head().state().segmentFiles();
    assertThat(segments).hasSize(150);
    List<Segment> asked = new ArrayList<>();
    try (var lookup = new IdLookup(segments)) {
      for (int i = 0; i < 1000; i++) {
        lookup.forEachWith(new EventId("new" + i).key, asked::add);
      }
    }
    assertThat(asked).isEmpty();
    assertThat(store.apply(store.head().state().stamp() + 1, events(0, EVENTS, 1)))
        .isEqualTo(new BatchOutcome.Applied(0));
  }

  @Test
  void aStoreOpensAndJudgesWritesWithoutWaitingForGroups() {
    try (EventStore opened = reopened()) {
      assertThat(opened.apply(2, events(0, 500, 1))).isEqualTo(new BatchOutcome.Applied(0));
      assertThat(opened.apply(3, events(0, 10, 2))).isEqualTo(new BatchOutcome.Applied(10));
      assertThat(opened.head().state().segmentFiles()).noneMatch(Segment::isGrouped);
    }
  }

  @Test
  void writesAreJudgedAlikeWhileAnOpenedStoreIsGrouped() {
    try (EventStore opened = reopened()) {
      CompletableFuture<Void> grouping = CompletableFuture.runAsync(opened.maintenance()::groupIds);
      for (int i = 0; !grouping.isDone(); i = (i + 37) % EVENTS) {
        assertThat(opened.apply(2, events(i, i + 1, 1))).isEqualTo(new BatchOutcome.Applied(0));
      }
      grouping.join();
      assertThat(opened.head().state().segmentFiles()).allMatch(Segment::isGrouped);
      assertThat(opened.apply(2, events(0, EVENTS, 1))).isEqualTo(new BatchOutcome.Applied(0));
    }
  }

  @Test
  void manySmallLoadsLeaveFewGroupsAndALookupOutlivesTheirMerging() {
    Fixtures.load(store, 2, bulk("first", events(EVENTS, EVENTS + 5, 1)));
    store.maintenance().groupIds();
    List<Segment> before = store.head().state().segmentFiles();
    IdGroup first = before.getLast().place.group();
    try (var lookup = new IdLookup(before)) {
      for (int load = 1; load < 40; load++) {
        int from = EVENTS + 5 * load;
        Fixtures.load(store, 2 + load, bulk("load" + load, events(from, from + 5, 1)));
        store.maintenance().groupIds();
      }
      List<Segment> asked = new ArrayList<>();
      lookup.forEachWith(new EventId("e" + EVENTS).key, asked::add);
      assertThat(asked).containsExactly(before.getLast());
    }
    assertThat(
            store.head().state().segmentFiles().stream().map(one -> one.place.group()).distinct())
        .hasSizeLessThan(7)
        .doesNotContain(first);
    assertThat(store.apply(50, events(0, EVENTS + 200, 1))).isEqualTo(new BatchOutcome.Applied(0));
  }

  @Test
  void aLookupOutlivesTheGroupsThatCompactionEmptied() {
    List<Segment> segments = store.head().state().segmentFiles();
    IdGroup first = segments.getFirst().place.group();
    assertThat(segments.getFirst().tryRetain()).isTrue();
    try (var lookup = new IdLookup(List.of(segments.getFirst()))) {
      assertThat(store.apply(2, events(0, EVENTS, 2))).isEqualTo(new BatchOutcome.Applied(EVENTS));
      store.expireBefore(2);
      store.compact();
      store.maintenance().groupIds();
      assertThat(segments.getFirst().place.group()).isNotSameAs(first);
      List<Segment> asked = new ArrayList<>();
      lookup.forEachWith(new EventId("e0").key, asked::add);
      assertThat(asked).containsExactly(segments.getFirst());
    } finally {
      segments.getFirst().release();
    }
    assertThat(store.head().state().segmentFiles()).allMatch(Segment::isGrouped);
    assertThat(store.apply(3, events(0, EVENTS, 1))).isEqualTo(new BatchOutcome.Applied(0));
  }

  @Test
  void loadsPreparedTogetherStillSeeEachOther() {
    try (PreparedBulk first = store.prepare(bulk("first", events(EVENTS, EVENTS + 600, 1)));
        PreparedBulk second =
            store.prepare(bulk("second", events(EVENTS + 500, EVENTS + 900, 1)))) {
      assertThat(store.adopt(2, second)).isEqualTo(new BatchOutcome.Applied(400));
      assertThat(store.adopt(3, first)).isEqualTo(new BatchOutcome.Applied(500));
    }
    assertThat(store.head().state().segmentFiles().getLast().sharingNoId).hasSize(1);
  }

  private EventStore reopened() {
    store.checkpoint(folder.resolve("saved"));
    return EventStore.open(folder.resolve("again"), folder.resolve("saved"), OPTIONS);
  }

  private Path bulk(String name, List<Event> events) {
    return Fixtures.bulk(folder.resolve(name), events, OPTIONS);
  }

  private static List<Event> events(int from, int to, int revision) {
    return IntStream.range(from, to).mapToObj(i -> event("e" + i, revision, i, "A", i)).toList();
  }
}
