package org.halvern.gateway.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LaneTest {
  /**
   * In a burst the sites were the limit, the gateways' idle cores let all start, and none ended.
   */
  @ParameterizedTest
  @CsvSource({
    "0, 39, false",
    "0, 41, true",
    "1800, 500, false",
    "1800, 610, true",
    "90000, 810, true"
  })
  void costlyQueriesTakeFurtherPlacesMoreSlowly(long costMillis, long sinceMillis, boolean starts) {
    Lane lane = new Lane("light", new Admission.Limits(0, 64, 64));
    for (int run = 0; run < 100; run++) {
      lane.noteRun(1, MILLISECONDS.toNanos(costMillis));
    }
    long lastStart = -lane.nanosSinceLastStart(0);
    assertThat(lane.hasPlace(lastStart + MILLISECONDS.toNanos(sinceMillis), /* coresIdle= */ true))
        .isEqualTo(starts);
  }
}
