package org.halvern.site.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.google.common.collect.ImmutableSortedMap;
import java.io.IOException;
import java.time.Duration;
import java.util.Iterator;
import java.util.Optional;
import java.util.stream.IntStream;
import org.halvern.model.Details;
import org.halvern.model.ErrorCode;
import org.halvern.model.Event;
import org.halvern.model.Refusal;
import org.halvern.node.work.MemoryBudget;
import org.halvern.site.Events;
import org.junit.jupiter.api.Test;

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

  private VariedLoads.Turn withDistinctTags(int distinct) {
    Iterator<Event> events =
        IntStream.range(0, EVENTS)
            .mapToObj(n -> Details.NONE.withTags(ImmutableSortedMap.of("k", "v" + n % distinct)))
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
