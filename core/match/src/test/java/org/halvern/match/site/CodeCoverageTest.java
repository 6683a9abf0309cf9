package org.halvern.match.site;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.halvern.language.ParsedQuery;
import org.halvern.match.MemoryNetwork;
import org.halvern.match.plan.Plan;
import org.halvern.match.plan.Planner;
import org.halvern.match.wire.Reply;
import org.halvern.match.wire.Workers;
import org.halvern.model.Event;
import org.halvern.model.query.Probes;
import org.halvern.model.query.Selector;
import org.halvern.model.query.Threshold;
import org.halvern.testkit.ListTimelines;
import org.junit.jupiter.api.Test;

class CodeCoverageTest {
  @Test
  void theCrowdsOfOnePrefixAreCountedAtATime() {
    Plan plan =
        MemoryNetwork.plan(ParsedQuery.parse("\"A\""), false, Planner.Output.NONE)
            .plan
            .forBlurring(new Probes(List.of(), List.of(), new Threshold(11, 0, 0), List.of()));
    List<Selector> prefixes =
        List.of(new Selector.Prefix("A"), new Selector.Prefix("B"), new Selector.Prefix("AB"));
    var site =
        ListTimelines.of(List.of(List.of(new Event("e", 1, false, "p", "ABC", 0, Double.NaN, ""))));
    List<Integer> atOnce = new ArrayList<>();
    Workers workers =
        (count, task) -> {
          atOnce.add(count);
          Workers.THIS_THREAD.run(count, task);
        };

    assertThat(
            CodeCoverage.of(
                plan.with(plan.extras().covering(prefixes)), site, new long[] {1}, workers))
        .map(Reply.Covered::patients)
        .containsExactly(1L, 0L, 1L);
    assertThat(atOnce).allMatch(tasks -> tasks <= 1);
  }
}
