package org.halvern.gateway.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CostTest {
  /** Too short, and a whole burst starts; too long, and a stalled site makes queries queue. */
  @ParameterizedTest
  @CsvSource({"0, 0.5, 40", "0, 1, 40", "0, 5, 200", "1600, 1, 200", "90000, 60, 800"})
  void theNextPlaceComesLaterAfterACostlierQuery(long costMillis, double size, long gapMillis) {
    assertThat(new Cost(MILLISECONDS.toNanos(costMillis), size).gapNanos())
        .isEqualTo(MILLISECONDS.toNanos(gapMillis));
  }

  @ParameterizedTest
  @CsvSource({"0.5, -1000", "1, 0", "2, 1000", "1000000, 4500"})
  void eachDoublingOfSizeCostsASecondInTheQueueUpToALimit(double size, long millis) {
    assertThat(new Cost(0, size).handicapNanos()).isEqualTo(MILLISECONDS.toNanos(millis));
  }
}
