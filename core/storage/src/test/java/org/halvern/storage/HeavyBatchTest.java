package org.halvern.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableSortedMap;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.halvern.model.Details;
import org.halvern.model.Event;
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
}
