package org.halvern.storage.read;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.halvern.model.query.Comparison;
import org.halvern.model.query.Selector;
import org.halvern.storage.state.Stamps;
import org.halvern.storage.state.Visibility;
import org.junit.jupiter.api.Test;

class ReadCacheTest {
  private static final int CODES = 20_000;

  @Test
  void filtersOfOneListShareItsRanges() {
    var cache = new ReadCache(64 << 20);
    Set<CodeRange> kept = Sets.newIdentityHashSet();
    for (Selector selector :
        List.of(
            list(),
            above(list(), 1),
            above(list(), 2),
            new Selector.AnyOf(List.of(above(list(), 3), new Selector.Code("other"))),
            new Selector.Except(above(list(), 4), above(list(), 5)))) {
      CodeFilter filter = cache.flatten(selector);
      assertThat(filter.filterOf("C77")).isNotEqualTo(EventFilter.Constant.NONE);
      Collections.addAll(kept, filter.ranges);
    }

    assertThat(kept.size()).isEqualTo(CODES + 1);
  }

  @Test
  void selectionsShrinkToTheHeapThatIsSpareButKeepAQuarter() {
    var cache = new ReadCache(128L * ReadCache.BYTES_PER_SELECTION);
    assertThat(keepsSelections(cache, 90)).isTrue();
    cache.limitTo(0);
    assertThat(keepsSelections(cache, 30)).isFalse();
    assertThat(keepsSelections(cache, 20)).isTrue();
    cache.limitTo(Long.MAX_VALUE);
    assertThat(keepsSelections(cache, 90)).isTrue();
  }

  private static boolean keepsSelections(ReadCache cache, int count) {
    cache.clear();
    List<CodeFilter> filters =
        IntStream.range(0, count).mapToObj(n -> CodeFilter.of(new Selector.Code("C" + n))).toList();
    List<SharedSelection> asked =
        Lists.transform(
            filters, each -> cache.selection(each, new Visibility(0, Stamps.NONE, Stamps.NONE)));
    return List.copyOf(asked).equals(List.copyOf(asked));
  }

  @Test
  void aStackOfFiltersOnAListTakesTimeInProportionToItsHeight() {
    Selector stack = list();
    for (int height = 0; height < 500; height++) {
      stack = above(stack, height);
    }
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long start = threads.getCurrentThreadCpuTime();

    assertThat(CodeFilter.of(stack).ranges).hasSize(CODES);

    // Of this thread alone, which a busy machine hardly changes. It was over ten times this.
    assertThat(Duration.ofNanos(threads.getCurrentThreadCpuTime() - start))
        .isLessThan(Duration.ofSeconds(3));
  }

  /** A copy each time, as in plans that were read apart. */
  private static Selector list() {
    return new Selector.AnyOf(
        IntStream.range(0, CODES).<Selector>mapToObj(n -> new Selector.Code("C" + n)).toList());
  }

  private static Selector above(Selector of, double threshold) {
    return new Selector.Valued(of, Comparison.GREATER, threshold, new Selector.Unit.Any());
  }
}
