package org.halvern.match;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.model.Times.SECONDS_PER_DAY;

import java.time.LocalDate;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.halvern.language.ParsedQuery;
import org.halvern.match.plan.Planner;
import org.halvern.match.wire.PreparedPlan;
import org.halvern.model.Cancellation;
import org.halvern.model.Details;
import org.halvern.model.Event;
import org.halvern.testkit.KnownBug;
import org.halvern.testkit.SiteEvent;
import org.junit.jupiter.api.Test;

/** An OR of spans that are each clipped to other dates costs in proportion to their number. */
class ManyClipsTest {
  private final MemoryNetwork network =
      new MemoryNetwork(List.of(event("S"), event("A"), event("B")));

  private static SiteEvent event(String code) {
    Details dateAlone = Details.NONE.withDating(0, true, 0);
    return new SiteEvent(
        "site", new Event(code, 1, false, "p", code, SECONDS_PER_DAY, Double.NaN, "", dateAlone));
  }

  private static String clipped(String spans, int clips) {
    return IntStream.range(0, clips)
        .mapToObj(
            clip ->
                "(%s CLIPPED FROM '%s' TO '%s')"
                    .formatted(
                        spans, LocalDate.ofEpochDay(3L * clip), LocalDate.ofEpochDay(3L * clip + 1)))
        .collect(joining(" OR ", "(", ")"));
  }

  /** Every sweep checks for cancellation, so the checks count work alike on any machine. */
  private long workInSameSpanOf(String spans) {
    String text = "'A' AND 'B' IN THE SAME SPAN OF " + spans;
    PreparedPlan plan =
        MemoryNetwork.plan(ParsedQuery.parse(text.replace('\'', '"')), false, Planner.Output.NONE);
    AtomicLong checks = new AtomicLong();
    Cancellation.run(
        () -> checks.incrementAndGet() < 0,
        () -> assertThat(network.run(plan, Set.of()).count()).isEqualTo(1));
    return checks.get();
  }

  @Test
  void fourTimesTheClipsTakeAboutFourTimesTheWork() {
    assertThat(workInSameSpanOf(clipped("'S'", 240)))
        .isLessThan(5 * workInSameSpanOf(clipped("'S'", 60)));
  }

  @Test
  @KnownBug("too many ways to match")
  void clipsInsideManyWrappersAreAnswered() {
    String spans = clipped("'S'", 250);
    for (int level = 0; level < 55; level++) {
      spans = "(%s JOINED WITHIN 1 DAY CLIPPED FROM '1960-01-01')".formatted(spans);
    }
    assertThat(workInSameSpanOf(spans)).isPositive();
  }
}
