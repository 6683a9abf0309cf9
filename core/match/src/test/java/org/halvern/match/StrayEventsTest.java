package org.halvern.match;

import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.testkit.StrayEventsGenerator.AWAY;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.halvern.language.ParsedQuery;
import org.halvern.match.merge.Findings;
import org.halvern.match.merge.Member;
import org.halvern.match.plan.Planner;
import org.halvern.model.Event;
import org.halvern.model.Snapshot;
import org.halvern.model.query.Cohort;
import org.halvern.model.query.Query;
import org.halvern.reference.Reference;
import org.halvern.testkit.ListTimelines;
import org.halvern.testkit.SiteEvent;
import org.halvern.testkit.StrayEventsGenerator;
import org.junit.jupiter.api.Test;

/**
 * No event is passed over that could change what another site found. {@code -Dseeds=100000} runs
 * longer, and {@code -Dseed} says from where.
 */
class StrayEventsTest {
  private static final int FIRST_SEED = Integer.getInteger("seed", 0);
  private static final int SEEDS = Integer.getInteger("seeds", 2500);
  private static final int PATIENTS = 200;

  private record Case(int seed, ParsedQuery query, List<SiteEvent> events) {
    static Case of(int seed, boolean clipsByDay) {
      var generator = new StrayEventsGenerator(seed, clipsByDay);
      return new Case(
          seed,
          ParsedQuery.parse(generator.query())
              .underRules(seed % 11 == 10 ? 1 : Snapshot.CURRENT_RULES),
          generator.patients(PATIENTS));
    }

    SortedMap<String, Long> expected() {
      return expected(query.query().cohort());
    }

    SortedMap<String, Long> expected(Cohort cohort) {
      return new Reference(new Query(cohort, query.query().scale()))
          .members(SiteEvent.pooled(events));
    }

    Findings run(boolean attrition, Planner.Output output, Set<String> missing) {
      MemoryNetwork network = new MemoryNetwork(events);
      network.chooser = MemoryNetwork.anyStrategy(seed);
      // Only where codes are rare does a site say who has each, and give its own verdicts.
      network.stores = (_, store) -> seed % 5 == 4 ? store : ((ListTimelines) store).allRare();
      return network.run(MemoryNetwork.plan(query, attrition, output), missing);
    }

    Set<String> members(boolean attrition, Planner.Output output, Set<String> missing) {
      return MemoryNetwork.members(run(attrition, output, missing)).keySet();
    }

    @Override
    public String toString() {
      return "seed " + seed + ": " + query.text();
    }
  }

  private static Stream<Case> cases(int share) {
    return Stream.concat(cases(SEEDS / share, false), cases(SEEDS / share / 3, true));
  }

  private static Stream<Case> cases(int count, boolean clipsByDay) {
    return IntStream.range(FIRST_SEED, FIRST_SEED + count)
        .parallel()
        .mapToObj(seed -> Case.of(seed, clipsByDay));
  }

  @Test
  void theCohortIsExact() {
    cases(1)
        .forEach(
            each ->
                assertThat(each.members(false, Planner.Output.NONE, Set.of()))
                    .as("%s", each)
                    .isEqualTo(each.expected().keySet()));
  }

  @Test
  void everyRowOfAttritionIsExact() {
    cases(2)
        .forEach(
            each ->
                assertThat(each.run(true, Planner.Output.NONE, Set.of()).stageCounts())
                    .as("%s", each)
                    .isEqualTo(
                        each.query.stages().stream()
                            .map(stage -> (long) each.expected(stage.cohort()).size())
                            .toList()));
  }

  @Test
  void indexDatesAndPeriodsAreExact() {
    cases(4)
        .forEach(
            each -> {
              Map<String, Member> members =
                  MemoryNetwork.members(each.run(false, Planner.Output.DATED_INDEX, Set.of()));
              assertThat(Maps.transformValues(members, Member::index))
                  .as("%s", each)
                  .isEqualTo(each.expected());
              Reference reference = new Reference(each.query.query());
              Map<String, List<Event>> own =
                  SiteEvent.pooled(each.events).stream()
                      .collect(Collectors.groupingBy(Event::patient));
              members.forEach(
                  (patient, member) -> {
                    assertThat(reference.indexDate(own.get(patient)))
                        .as("%s", each)
                        .hasValue(member.indexDate());
                    if (each.query.query().cohort().periods().isPresent()) {
                      assertThat(member.periods())
                          .as("%s", each)
                          .isEqualTo(reference.periods(own.get(patient)));
                    }
                  });
            });
  }

  @Test
  void certainMembersAreMembersAndTheSameWhateverElseIsAsked() {
    cases(4)
        .forEach(
            each -> {
              Set<String> certain = each.members(false, Planner.Output.NONE, Set.of(AWAY));
              assertThat(each.expected().keySet()).as("%s", each).containsAll(certain);
              Planner.Output output = List.of(Planner.Output.values()).get(each.seed % 4);
              boolean attrition = output == Planner.Output.NONE || each.seed % 3 == 0;
              assertThat(each.members(attrition, output, Set.of(AWAY)))
                  .as("%s with %s, attrition %s", each, output, attrition)
                  .isEqualTo(certain);
            });
  }
}
