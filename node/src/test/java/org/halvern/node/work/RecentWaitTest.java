package org.halvern.node.work;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RecentWaitTest {
  private static final long MILLI = 1_000_000;

  private final RecentWait waits = new RecentWait(100 * MILLI);

  @Test
  void onePauseIsNoQueueButTwoLongWaitsAre() {
    waits.note(5000 * MILLI, 0);
    assertThat(waits.isLong(0)).isFalse();
    waits.note(5000 * MILLI, 0);
    assertThat(waits.isLong(0)).isTrue();
  }

  /** A stalled site lets no round end, and must not leave the last word standing. */
  @Test
  void itIsForgottenWhenNothingEnds() {
    for (int i = 0; i < 20; i++) {
      waits.note(200 * MILLI, 0);
    }
    assertThat(waits.isLong(500 * MILLI)).isTrue();
    assertThat(waits.nanos(1000 * MILLI)).isZero();
  }
}
