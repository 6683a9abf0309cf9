package org.halvern.match;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.halvern.language.ParsedQuery;
import org.halvern.match.merge.Findings;
import org.halvern.match.plan.Planner;
import org.halvern.model.Details;
import org.halvern.model.Event;
import org.halvern.testkit.SiteEvent;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A patient is undetermined only if the missing site could change the verdict. */
class CertainMembersTest {
  private final List<SiteEvent> events = new ArrayList<>();

  private void add(String site, String patient, String... codes) {
    for (String code : codes) {
      String id = "e" + events.size();
      long time = 3600L * events.size();
      events.add(
          new SiteEvent(site, new Event(id, 1, false, patient, code, time, 1, "", Details.NONE)));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'S' THEN ('A' OR FIRST 'B')",
        "'S' THEN ('A' OR ('B' AND NOT 'X' BEFORE IT))",
        "'S' THEN ('A' OR LAST 'B') AND 'S' WITHIN 1 DAY BEFORE IT",
        "'S' THEN ('A' OR LAST 'B') ALL WITHIN 1 DAY",
        "('S' OR ('T' THEN 'U') OR ('U' THEN 'T')) THEN ('A' OR LAST 'B' OR ('T' THEN 'U'))",
        "('S' THEN 'A') OR ('S' THEN LAST 'B')",
        "'S' THEN ('A' OR LAST 'B') LASTING UNTIL 30 DAYS AFTER IT",
        "'S' THEN ('A' OR LAST 'B') LASTING UNTIL THE NEXT 'other' JOINED WITHIN 1 DAY"
      })
  void aMatchThatTakesOnlyBranchesWhichNothingCanUndoIsCertain(String text) {
    add("a", "sure", "S", "A");
    add("a", "open", "S", "B");
    add("b", "sure", "other");
    add("b", "open", "other");
    ParsedQuery query = ParsedQuery.parse(text.replace('\'', '"'));
    for (boolean attrition : List.of(false, true)) {
      for (Planner.Output output : Planner.Output.values()) {
        Findings findings =
            new MemoryNetwork(events)
                .run(MemoryNetwork.plan(query, attrition, output), Set.of("b"));
        assertThat(MemoryNetwork.members(findings).keySet()).containsExactly("sure");
        assertThat(findings.undetermined()).isOne();
        assertThat(findings.count()).isEqualTo(2);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'S' LASTING UNTIL IT CLIPPED TO '2020-12-31'",
        "'S' LASTING UNTIL 99999 DAYS AFTER IT JOINED WITHIN 1 DAY CLIPPED FROM '2020-12-31'",
        "('S' LASTING UNTIL IT CLIPPED TO '2020-12-31') OR ('S' THEN LAST 'B')",
        "'S' AND DURING ('S' LASTING UNTIL IT CLIPPED TO '2020-12-31')"
      })
  void aClippedPeriodThatNothingCanUndoIsCertain(String text) {
    add("a", "sure", "S");
    add("b", "sure", "other");
    var query = ParsedQuery.parse("BY DAY; " + text.replace('\'', '"'));
    for (boolean attrition : List.of(false, true)) {
      for (Planner.Output output : Planner.Output.values()) {
        var plan = MemoryNetwork.plan(query, attrition, output);
        assertThat(new MemoryNetwork(events).run(plan, Set.of("b")).certain())
            .as("with %s, attrition %s", output, attrition)
            .isOne();
      }
    }
  }
}
