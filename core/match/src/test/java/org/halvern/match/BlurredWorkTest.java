package org.halvern.match;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.model.Times.SECONDS_PER_DAY;

import java.time.Duration;
import java.util.Set;
import java.util.stream.IntStream;
import org.halvern.language.ParsedQuery;
import org.halvern.match.plan.Plan;
import org.halvern.match.plan.Planner;
import org.halvern.match.wire.PreparedPlan;
import org.halvern.model.Event;
import org.halvern.model.query.Probes;
import org.halvern.testkit.CpuTime;
import org.halvern.testkit.KnownBug;
import org.halvern.testkit.SiteEvent;
import org.junit.jupiter.api.Test;

/** A blurred query's pause is the same for every query, but the asker chooses the work. */
class BlurredWorkTest {
  private static final Duration DEVIATION_OF_THE_PAUSE = Duration.ofMillis(20);

  @Test
  @KnownBug("the work on one patient")
  void manyGuardsOnAnOrdinaryPatientTakeLessThanThePauseHides() {
    assertThat(work("1970-01-01").minus(work("1971-01-01")))
        .as("the work on one patient")
        .isLessThan(DEVIATION_OF_THE_PAUSE);
  }

  private static Duration work(String since) {
    String guard =
        "AT LEAST 17 (\"LAB\" LASTING UNTIL %d SECONDS AFTER IT) ENDING WITHIN 1 DAY AFTER IT";
    String text =
        IntStream.rangeClosed(1, 1000)
            .mapToObj(guard::formatted)
            .collect(joining(", ", "(\"RARE\" SINCE \"" + since + "\") AND ANY OF (", ")"));
    Plan plan = MemoryNetwork.plan(ParsedQuery.parse(text), false, Planner.Output.NONE).plan;
    PreparedPlan blurred = PreparedPlan.of(plan.forBlurring(Probes.NONE));
    var network =
        new MemoryNetwork(IntStream.range(0, 1000).mapToObj(BlurredWorkTest::eventOn).toList());
    return CpuTime.onceWarm(() -> network.run(blurred, Set.of()));
  }

  private static SiteEvent eventOn(int day) {
    String code = day == 0 ? "RARE" : "LAB";
    return new SiteEvent(
        "site" + day % 3, new Event("e" + day, 1, false, "p", code, day * SECONDS_PER_DAY, 1, ""));
  }
}
