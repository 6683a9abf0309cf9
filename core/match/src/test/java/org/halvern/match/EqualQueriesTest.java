package org.halvern.match;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.halvern.match.plan.Planner;
import org.halvern.testkit.StudyGenerator;
import org.halvern.testkit.TinyDomain;
import org.junit.jupiter.api.Test;

/** The reference reads a query after the analyzer, so only another text can judge a rewrite. */
class EqualQueriesTest {
  private static final int SEEDS = Integer.getInteger("seeds", 1500);
  private static final int PATIENTS = 16;

  @Test
  void textsThatMeanTheSameHaveTheSameMembers() {
    assertThat(
            IntStream.range(0, SEEDS)
                .parallel()
                .map(EqualQueriesTest::agreedCount)
                .filter(count -> count > 0 && count < PATIENTS)
                .count())
        .isGreaterThan(SEEDS / 3);
  }

  private static int agreedCount(int seed) {
    var generator = new StudyGenerator(seed, 1);
    List<String> texts = generator.equalQueries();
    var network = new MemoryNetwork(generator.patients(PATIENTS, List.of("a", "b")));
    List<Set<String>> cohorts =
        texts.stream().map(text -> members(text, network)).distinct().toList();
    assertThat(cohorts).as("seed %d: %s", seed, texts).hasSize(1);
    return cohorts.getFirst().size();
  }

  private static Set<String> members(String text, MemoryNetwork network) {
    var plan = MemoryNetwork.plan(TinyDomain.parse(text), false, Planner.Output.NONE);
    return MemoryNetwork.members(network.run(plan, Set.of())).keySet();
  }
}
