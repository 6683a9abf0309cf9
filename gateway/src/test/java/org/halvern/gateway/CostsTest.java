package org.halvern.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.halvern.gateway.admission.Cost;
import org.halvern.language.ParsedQuery;
import org.halvern.node.work.Priority;
import org.junit.jupiter.api.Test;

class CostsTest {
  private static final ParsedQuery NARROW = ParsedQuery.parse("\"LOINC:17*\"");
  private static final ParsedQuery WIDE = ParsedQuery.parse("\"LOINC:*\"");

  private final Costs costs = new Costs();

  @Test
  void aNarrowTextOverManyPatientsProvesHeavy() {
    assertThat(costs.guess(NARROW).nanos()).isZero();
    assertThat(costs.measure(NARROW, 50_000_000).nanos()).isGreaterThan(Priority.HEAVY_COST_NANOS);
  }

  @Test
  void wideTextsAreExpectedToCostWhatTheyLatelyHave() {
    assertThat(costs.guess(WIDE).nanos()).isEqualTo(Priority.HEAVY_COST_NANOS);
    costs.measure(WIDE, 2_000);
    assertThat(costs.guess(WIDE).nanos()).isLessThan(Priority.HEAVY_COST_NANOS);
    costs.measure(WIDE, 100_000_000);
    assertThat(costs.guess(WIDE).nanos()).isGreaterThan(Priority.HEAVY_COST_NANOS);
  }

  @Test
  void sizesAreRelativeToWhatIsUsualHereAndNoGiantMovesThat() {
    for (int i = 0; i < 20; i++) {
      costs.measure(NARROW, 1_000_000);
    }
    assertThat(costs.measure(NARROW, 100_000_000).size()).isGreaterThan(50);
    assertThat(costs.guess(NARROW)).isEqualTo(new Cost(1_000_000_000, 1));
    assertThat(costs.measure(NARROW, 0).size()).isBetween(0.3, 0.4);
  }
}
