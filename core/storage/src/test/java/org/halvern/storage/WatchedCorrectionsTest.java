package org.halvern.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableSortedMap;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.halvern.model.Details;
import org.halvern.model.Event;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WatchedCorrectionsTest {
  private static final Details TAGGED = Details.NONE.withTags(ImmutableSortedMap.of("old", "yes"));

  private final AtomicInteger tests = new AtomicInteger();
  private final WatchedCorrections watched =
      new WatchedCorrections(tags -> tests.incrementAndGet() > 0 && tags.containsKey("old"));

  @Test
  void itFindsThoseThatStandAndReadsASegmentOnce(@TempDir Path folder) {
    try (EventStore store = EventStore.create(folder, new StoreOptions(2, 100, 8 << 20, false))) {
      Fixtures.apply(store, 1, List.of(tagged("first", 1), tagged("x", 2), plain("other", 2)));
      Fixtures.apply(store, 2, List.of(tagged("y", 2), tagged("z", 2)));
      store.compact();

      assertThat(ids(store, 1, _ -> true)).containsExactly("x");
      tests.set(0);
      assertThat(ids(store, 2, _ -> true)).containsExactly("x", "y", "z");
      assertThat(tests).hasValue(0);

      assertThat(ids(store, 2, event -> !event.id().equals("z"))).containsExactly("x", "y");
      Fixtures.apply(store, 3, List.of(plain("x", 3)));
      assertThat(ids(store, 2, _ -> true)).containsExactly("y");
    }
  }

  private List<String> ids(EventStore store, long throughStamp, Predicate<Event> isOpen) {
    try (NewestRows rows = store.newestRows()) {
      return watched.among(rows, throughStamp, isOpen).stream().map(Event::id).sorted().toList();
    }
  }

  private static Event plain(String id, long revision) {
    return Fixtures.event(id, revision, 1, "K", 0);
  }

  private static Event tagged(String id, long revision) {
    return plain(id, revision).with(TAGGED);
  }
}
