package org.halvern.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.halvern.language.ParsedQuery;
import org.halvern.node.work.Priority;
import org.junit.jupiter.api.Test;

class CostsTest {
  private static final ParsedQuery NARROW = ParsedQuery.parse("\"LOINC:17*\"");
  private static final ParsedQuery WIDE = ParsedQuery.parse("\"LOINC:*\"");

  private final Costs costs = new Costs();

  @Test
  void aNarrowTextOverManyPatientsProvesHeavy() {
    assertThat(costs.guessNanos(NARROW)).isZero();
    assertThat(costs.measure(NARROW, 50_000_000)).isGreaterThan(Priority.HEAVY_COST_NANOS);
  }

  @Test
  void wideTextsAreExpectedToCostWhatTheyLatelyHave() {
    assertThat(costs.guessNanos(WIDE)).isEqualTo(Priority.HEAVY_COST_NANOS);
    costs.measure(WIDE, 2_000);
    assertThat(costs.guessNanos(WIDE)).isLessThan(Priority.HEAVY_COST_NANOS);
    costs.measure(WIDE, 100_000_000);
    assertThat(costs.guessNanos(WIDE)).isGreaterThan(Priority.HEAVY_COST_NANOS);
  }
}
