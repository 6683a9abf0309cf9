package org.halvern.node.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CompanyTest {
  private static final long MILLI = 1_000_000;

  private final Company company = new Company(Duration.ofMillis(90));
  private long now;

  @Test
  void batchesGrowWithTheRootOfTheRate() {
    company.noteArrival(now);
    assertThat(batchAfterCallsEvery(100)).isEqualTo(1);
    assertThat(batchAfterCallsEvery(60)).isEqualTo(2);
    assertThat(batchAfterCallsEvery(10)).isEqualTo(4);
    assertThat(batchAfterCallsEvery(1)).isEqualTo(13);
  }

  @Test
  void nobodyWaitsOnceTheTrafficHasGone() {
    company.noteArrival(now);
    assertThat(batchAfterCallsEvery(10)).isGreaterThan(1);
    company.noteLeaving(1, now);
    now += 500 * MILLI;
    company.noteArrival(now);
    assertThat(batch()).isEqualTo(1);
  }

  @Test
  void aClientInALoopDoesNotWaitForASlowFeedBesideIt() {
    for (int call = 1; call <= 1000; call++) {
      company.noteArrival(now);
      assertThat(batch()).isEqualTo(1);
      now += 5 * MILLI;
      if (call % 50 == 0) {
        company.noteArrival(now);
        company.noteLeaving(1, now);
      }
      company.noteLeaving(1, now);
    }
  }

  private int batchAfterCallsEvery(int millis) {
    for (int call = 0; call < 200; call++) {
      now += millis * MILLI;
      company.noteArrival(now);
      company.noteLeaving(1, now);
    }
    return batch();
  }

  private int batch() {
    return 1
        + (int)
            IntStream.iterate(1, size -> company.isWorthAwaiting(size, now), size -> size + 1)
                .count();
  }
}
