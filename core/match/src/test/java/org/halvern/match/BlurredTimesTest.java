package org.halvern.match;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.halvern.language.ParsedQuery;
import org.halvern.match.merge.Findings;
import org.halvern.match.merge.Proof;
import org.halvern.match.merge.Strategy;
import org.halvern.match.plan.Planner;
import org.halvern.match.plan.Unit;
import org.halvern.match.wire.Ask;
import org.halvern.match.wire.PreparedPlan;
import org.halvern.model.Event;
import org.halvern.model.Times;
import org.halvern.reference.Reference;
import org.halvern.testkit.SiteEvent;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Events that share cells and lie within a cell or two of a window's edge, where blurring errs. */
class BlurredTimesTest {
  private static final long WINDOW = 4 * Times.SECONDS_PER_DAY;
  private static final int CELL = 1 << 14;
  private static final List<SiteEvent> EVENTS = events();

  private static List<SiteEvent> events() {
    Random random = new Random(1);
    List<SiteEvent> events = new ArrayList<>();
    for (int patient = 0; patient < 1500; patient++) {
      long start = random.nextLong(-1_000_000_000, 1_700_000_000);
      long time = start;
      for (int left = 3 + random.nextInt(7); left > 0; left--) {
        time =
            random.nextInt(3) == 0
                ? time + random.nextInt(-2, 3)
                : start + random.nextInt(3) * WINDOW + random.nextInt(2 * CELL);
        String code = List.of("A", "B", "C").get(random.nextInt(3));
        Event event =
            new Event("e" + events.size(), 1, false, "p" + patient, code, time, Double.NaN, "");
        events.add(new SiteEvent("s" + random.nextInt(3), event));
      }
    }
    return events;
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\"A\" THEN WITHIN 4 DAYS \"B\"",
        "\"A\" THEN BEYOND 4 DAYS \"B\" AND NOT \"C\" BEFORE IT",
        "\"A\" THEN FROM 4 DAYS TO 8 DAYS \"B\" AND AT LEAST 2 \"*\" BEFORE IT",
        "\"A\" AND NOT \"B\" WITHIN 4 DAYS AFTER IT",
        "\"A\" AND NOT \"*\" WITHIN 1 SECOND AFTER IT THEN \"B\"",
        "\"A\" AND NOT \"B\" FROM 1 SECOND BEFORE TO 1 SECOND AFTER IT",
        "\"A\" AND AT MOST 1 \"*\" WITHIN 3 HOURS BEFORE IT THEN BEYOND 1 SECOND \"C\"",
        "FIRST \"A\" THEN \"B\" THEN LAST \"C\" ALL WITHIN 8 DAYS"
      })
  void giveTheMembersThatExactTimesDo(String text) {
    ParsedQuery query = ParsedQuery.parse(text);
    PreparedPlan plan = MemoryNetwork.plan(query, false, Planner.Output.NONE);
    assertThat(plan.unit(0).cellShift()).isPositive();
    Set<String> expected = new Reference(query.query()).members(SiteEvent.pooled(EVENTS)).keySet();
    MemoryNetwork network = new MemoryNetwork(EVENTS);
    for (int lead = Unit.NONE; lead < plan.unit(0).anchors().size(); lead++) {
      Strategy strategy = new Strategy(false, lead, Ask.Kind.COARSE);
      network.chooser = (_, _, _) -> strategy;
      Findings findings = network.run(plan, Set.of());
      assertThat(MemoryNetwork.members(findings).keySet()).as("%s", strategy).isEqualTo(expected);
      if (lead == Unit.NONE) {
        assertThat(findings.settled().get(Proof.COARSE.place())).isPositive();
        assertThat(findings.settled().get(Proof.FINER.place())).isPositive();
      }
    }
  }
}
