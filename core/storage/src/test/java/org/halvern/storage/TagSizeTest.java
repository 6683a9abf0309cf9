package org.halvern.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.halvern.model.Details;
import org.halvern.model.Event;
import org.halvern.storage.segment.Segment;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** However tags vary, a segment fills, and they take little more than they say. */
final class TagSizeTest {
  private static final int ROWS = 60_000;
  private static final int CODES = 1500;
  private static final StoreOptions OPTIONS = new StoreOptions(100, ROWS, 1 << 20, false);

  @TempDir private Path folder;

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void tagsThatFollowTheCodeTakeNextToNothing() {
    assertThat(bytesARow(row -> Map.of("type", "t" + row % CODES % 5))).isLessThan(0.1);
  }

  @Test
  void aConceptAndARowsOwnTagsDoNotMultiply() {
    assertThat(
            bytesARow(
                row ->
                    Map.of(
                        "standard_id", "OMOP:" + row % CODES * 977,
                        "source_id", "OMOP:" + (row % CODES * 1009 + random.nextInt(3)),
                        "care_site", "" + random.nextInt(40),
                        "specialty", "S:" + random.nextInt(12))))
        .isLessThan(3);
  }

  @ParameterizedTest
  @CsvSource({"order, 4", "source_id, 9"})
  void aNumberedValueForEachRowTakesLessThanItsText(String key, double most) {
    assertThat(bytesARow(row -> Map.of(key, "order-no-00" + 3 * row))).isLessThan(most);
  }

  /** They say 4.2 bytes. */
  @Test
  void manyIndependentTagsAreNotListedForEachRow() {
    List<String> keys = IntStream.range(0, 10).mapToObj(key -> "k" + key).toList();
    assertThat(bytesARow(_ -> Maps.toMap(keys, _ -> "" + random.nextInt(10)))).isLessThan(9);
  }

  private double bytesARow(IntFunction<Map<String, String>> tags) {
    return (double) (memory("tagged", tags) - memory("plain", _ -> Map.of())) / ROWS;
  }

  private long memory(String name, IntFunction<Map<String, String>> tags) {
    List<Event> events = new ArrayList<>();
    for (int row = 0; row < ROWS; row++) {
      events.add(
          Fixtures.event("e" + row, 1, row / 100, "C:" + row % CODES, row)
              .with(Details.NONE.withTags(ImmutableSortedMap.copyOf(tags.apply(row)))));
    }
    try (EventStore store = EventStore.create(folder.resolve(name), OPTIONS)) {
      Fixtures.load(store, 1, Fixtures.bulk(folder.resolve(name + "-load"), events, OPTIONS));
      assertThat(Fixtures.live(store, 1).equals(ViewCheck.byId(events))).isTrue();
      assertThat(store.stats().segments()).isOne();
      Segment segment = store.head().state().segmentFiles().getFirst();
      return segment.queryBytes - segment.rowTimes.bytes;
    }
  }
}
