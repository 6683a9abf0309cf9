package org.halvern.gateway.run;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShareQueueTest {
  @ParameterizedTest
  @CsvSource({"0, 9, 1", "5, 9, 5", "30, 9, 9", "80, 9, 20", "80, 1, 20", "5000, 9, 64"})
  void sharesFillTheGatewaysAndThenGrow(long smallestShares, int gateways, int expected) {
    assertThat(ShareQueue.shareCount(smallestShares, gateways, 10_000_000, 250_000))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"64000, 250000, 64", "20000, 250000, 20", "2400, 100, 6", "50, 250000, 2"})
  void fewHeavyPatientsAreNotCutIntoTinyShares(long patients, int sharePatients, int expected) {
    assertThat(ShareQueue.shareCount(5000, 2, patients, sharePatients)).isEqualTo(expected);
  }
}
