package org.halvern.match;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.halvern.match.merge.Refinement;
import org.halvern.match.merge.Verdicts;
import org.halvern.testkit.SiteEvent;
import org.halvern.testkit.SpecCase;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class SpecTest {
  @ParameterizedTest
  @MethodSource("org.halvern.testkit.SpecCases#all")
  void holdsAsPlacedAndRescattered(SpecCase spec) {
    for (int seed = 0; seed < 10; seed++) {
      MemoryNetwork network =
          new MemoryNetwork(
              seed == 0
                  ? spec.events()
                  : SiteEvent.rescattered(spec.events(), List.of("a", "b", "c"), seed));

      Verdicts plain =
          network.run(
              MemoryNetwork.plan(spec.parsed(), false, false), Refinement.DEFAULT, 1, Set.of());
      assertThat(network.members(plain).keySet()).isEqualTo(spec.members());

      Verdicts full =
          network.run(
              MemoryNetwork.plan(spec.parsed(), true, true), Refinement.DEFAULT, 2, Set.of());
      assertThat(network.members(full)).containsOnlyKeys(spec.members());
      spec.index()
          .forEach(
              (patient, index) -> assertThat(network.members(full)).containsEntry(patient, index));
      if (!spec.attrition().isEmpty()) {
        assertThat(full.stageCounts()).map(Long::intValue).isEqualTo(spec.attrition());
      }
    }
  }
}
