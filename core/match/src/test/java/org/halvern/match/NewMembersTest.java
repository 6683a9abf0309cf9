package org.halvern.match;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.halvern.language.ParsedQuery;
import org.halvern.match.merge.Cell;
import org.halvern.match.merge.Findings;
import org.halvern.match.plan.Planner;
import org.halvern.match.wire.PreparedPlan;
import org.halvern.reference.Reference;
import org.halvern.testkit.SiteEvent;
import org.halvern.testkit.StudyGenerator;
import org.halvern.testkit.TinyDomain;
import org.junit.jupiter.api.Test;

/** The sites "old a" and "old b" stand for an earlier snapshot of the sites a and b. */
class NewMembersTest {
  private static final int SEEDS = Integer.getInteger("seeds", 2500) / 10;

  @Test
  void theNewAndThoseWhoLeftAreExactAndBoundedWithoutASite() {
    int changed = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      var generator = new StudyGenerator(seed, 1);
      ParsedQuery query = TinyDomain.parse(generator.queryOfSeparateCodes());
      List<SiteEvent> then = generator.patients(12 + seed % 8, List.of("old a", "old b"));
      List<SiteEvent> now = generator.patients(16, List.of("a", "b"));
      var network = new MemoryNetwork(Stream.concat(then.stream(), now.stream()).toList());
      network.chooser = MemoryNetwork.anyStrategy(seed);
      PreparedPlan count = MemoryNetwork.plan(query, false, Planner.Output.NONE);
      PreparedPlan page = MemoryNetwork.plan(query, true, Planner.Output.BREAKDOWN);
      Set<String> fresh = Sets.difference(members(query, now, ""), members(query, then, ""));
      Set<String> left = Sets.difference(members(query, then, ""), members(query, now, ""));

      Findings exact = network.runSince("old", count, page, Set.of());
      assertThat(MemoryNetwork.members(exact).keySet()).as(query.text()).isEqualTo(fresh);
      assertThat(exact.stageCounts())
          .endsWith((long) members(query, now, "").size(), (long) fresh.size());
      assertThat(exact.cell(Cell.Table.LEFT, 0).count()).isEqualTo(left.size());
      assertThat(Breakdowns.found(exact))
          .isEqualTo(
              Breakdowns.expected(
                  query.query(),
                  now.stream()
                      .filter(placed -> fresh.contains(placed.event().patient()))
                      .toList()));

      String lost = seed % 2 == 0 ? "a" : "old a";
      Findings bounds = network.runSince("old", count, page, Set.of(lost));
      assertThat(fresh).as(query.text()).containsAll(MemoryNetwork.members(bounds).keySet());
      assertThat(bounds.certain() + bounds.undetermined()).isGreaterThanOrEqualTo(fresh.size());
      assertThat(bounds.count())
          .isEqualTo(Sets.difference(members(query, now, lost), members(query, then, lost)).size());
      changed += fresh.isEmpty() || left.isEmpty() ? 0 : 1;
    }
    assertThat(changed).isGreaterThan(SEEDS / 4);
  }

  private static Set<String> members(ParsedQuery query, List<SiteEvent> events, String lost) {
    return new Reference(query.query())
        .members(
            SiteEvent.pooled(
                events.stream().filter(placed -> !placed.site().equals(lost)).toList()))
        .keySet();
  }
}
