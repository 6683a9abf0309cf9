package org.halvern.cli.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** When a node stops waiting for its warm-up. */
@Timeout(60)
class AllowanceTest {
  private static final Duration LIMIT = Duration.ofSeconds(1);

  private final WarmUp warmUp = new WarmUp();
  private final CountDownLatch end = new CountDownLatch(1);

  @AfterEach
  void endPractice() {
    end.countDown();
  }

  @Test
  void aWarmUpThatSeldomGetsACoreIsAwaited() throws InterruptedException {
    warmUp.start(
        () -> {
          while (!Uninterruptibles.awaitUninterruptibly(end, Duration.ofMillis(50))) {}
        },
        LIMIT);

    Thread.sleep(LIMIT.multipliedBy(3));

    assertThat(warmUp.isOver()).as("it serves while it is cold").isFalse();
    end.countDown();
    awaitOver();
  }

  @Test
  void oneThatHangsIsGivenUp() throws InterruptedException {
    warmUp.start(() -> Uninterruptibles.awaitUninterruptibly(end), LIMIT);

    awaitOver();
  }

  @Test
  void oneThatWorksWithoutEndIsGivenUp() throws InterruptedException {
    warmUp.start(
        () -> {
          while (end.getCount() > 0) {
            Thread.onSpinWait();
          }
        },
        LIMIT);

    awaitOver();
  }

  private void awaitOver() throws InterruptedException {
    for (int looks = 0; looks < 3000 && !warmUp.isOver(); looks++) {
      Thread.sleep(10);
    }
    assertThat(warmUp.isOver()).isTrue();
  }
}
