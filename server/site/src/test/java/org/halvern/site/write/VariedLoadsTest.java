package org.halvern.site.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.google.common.collect.ImmutableSortedMap;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.halvern.model.Details;
import org.halvern.model.ErrorCode;
import org.halvern.model.Event;
import org.halvern.model.Refusal;
import org.halvern.node.work.MemoryBudget;
import org.halvern.site.Events;
import org.halvern.site.source.Difference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VariedLoadsTest {
  private static final int EVENTS = 1000;

  private final VariedLoads loads =
      new VariedLoads(1 << 20, new MemoryBudget(1L << 40, "", Optional.empty()), Duration.ZERO);

  @Test
  void onlyLoadsWithManyDistinctTagsTakeTurns() throws IOException {
    try (var first = withDistinctTags(EVENTS);
        var plain = withDistinctTags(10);
        var second = withDistinctTags(EVENTS)) {
      assertThat(count(first)).isEqualTo(EVENTS);
      assertThat(count(plain)).isEqualTo(EVENTS);
      assertThatExceptionOfType(Refusal.class)
          .isThrownBy(() -> count(second))
          .returns(ErrorCode.SHORT_OF_MEMORY, Refusal::code);
    }
    try (var later = withDistinctTags(EVENTS)) {
      assertThat(count(later)).isEqualTo(EVENTS);
    }
  }

  /** No load may wait here, so each is tried in turn, and a round in which none moves is a jam. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void loadsThatTogetherNeedMoreThanThereIsAllFinish(long seed) throws IOException {
    var random = new Random(seed);
    var resident = new AtomicLong();
    var budget = new MemoryBudget(24 << 20, "", Optional.empty()).less(resident::get);
    var crowded = new VariedLoads(64 << 20, budget, Duration.ZERO);
    List<VariedLoads.Turn> going = new ArrayList<>();
    for (int load = 0; load < 5; load++) {
      going.add(crowded.new Turn(withDistinctCodes(/* tagsFrom= */ random.nextInt(80_000))));
    }
    while (!going.isEmpty()) {
      boolean moved = false;
      for (VariedLoads.Turn load : List.copyOf(going)) {
        try {
          for (int left = 1 + random.nextInt(1000); left > 0 && going.contains(load); left--) {
            if (load.next() == null) {
              load.close();
              going.remove(load);
            }
            moved = true;
          }
        } catch (Refusal _) {
          // It would be waiting, with all that it holds.
        }
      }
      assertThat(moved).as("some load can go on").isTrue();
      // With some seeds their new patients shrink the room meanwhile.
      resident.set(Math.min(12 << 20, resident.get() + seed % 2 * (1 << 18)));
    }
    assertThat(budget.usedBytes()).isZero();
  }

  private static Difference.Events withDistinctCodes(int tagsFrom) {
    Iterator<Event> events =
        IntStream.range(0, 60_000)
            .mapToObj(
                n ->
                    new Event("e", 1, false, "p", "C" + n, 0, Double.NaN, "")
                        .with(n < tagsFrom ? Details.NONE : tagged(n)))
            .iterator();
    return () -> events.hasNext() ? events.next() : null;
  }

  private static Details tagged(int number) {
    return Details.NONE.withTags(ImmutableSortedMap.of("k", "v" + number));
  }

  private VariedLoads.Turn withDistinctTags(int distinct) {
    Iterator<Event> events =
        IntStream.range(0, EVENTS)
            .mapToObj(n -> tagged(n % distinct))
            .map(Events.event("e", 1, "p")::with)
            .iterator();
    return loads.new Turn(() -> events.hasNext() ? events.next() : null);
  }

  private static int count(VariedLoads.Turn load) throws IOException {
    int count = 0;
    while (load.next() != null) {
      count++;
    }
    return count;
  }
}
