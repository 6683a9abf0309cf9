package org.halvern.node.work;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BackgroundShareTest {
  private static final long MS = 1_000_000;

  private long now = Long.MAX_VALUE - 500 * MS;
  private final BackgroundShare share = new BackgroundShare(8, () -> now);

  /** The milliseconds of core time that so many threads get in a second. */
  private int work(int threads, boolean queriesWait) {
    long[] pauses = new long[threads];
    int done = 0;
    for (int ms = 0; ms < 1000; ms++) {
      now += MS;
      if (queriesWait) {
        share.queryWaited();
      }
      for (int thread = 0; thread < threads; thread++) {
        done += pauses[thread] <= 0 ? 1 : 0;
        pauses[thread] = pauses[thread] <= 0 ? share.pauseAfter(MS) : pauses[thread] - MS;
      }
    }
    return done;
  }

  @Test
  void workHasAQuarterOfTheCoresWhileQueriesWaitAndAllOfThemOtherwise() {
    assertThat(work(8, false)).isEqualTo(8000);
    assertThat(work(8, true)).isBetween(1950, 2050);
    assertThat(work(8, false)).as("while the wait is remembered").isLessThan(2050);
    assertThat(work(8, false)).isEqualTo(8000);
  }

  @Test
  void workWithinItsShareNeverPauses() {
    assertThat(work(1, true)).isEqualTo(1000);
  }
}
