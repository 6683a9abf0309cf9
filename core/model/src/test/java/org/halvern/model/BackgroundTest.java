package org.halvern.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class BackgroundTest {
  private final AtomicInteger waysGiven = new AtomicInteger();
  private final Background background = new Background(() -> waysGiven::incrementAndGet);

  @Test
  void theHelpersOfBackgroundWorkGiveWayAndThoseOfOtherWorkDoNot() {
    AtomicInteger sum = new AtomicInteger();
    Runnable work = () -> Background.current().forEach("test", 100, sum::addAndGet);
    work.run();
    assertThat(waysGiven).hasValue(0);
    background.paced(work).run();
    assertThat(waysGiven).hasValue(100);
    assertThat(sum).hasValue(2 * 4950);
  }

  @Test
  void aFailureIsThrownOnceNoPieceRuns() {
    AtomicInteger running = new AtomicInteger();
    var failure = new IllegalStateException();
    assertThatThrownBy(
            () ->
                background.forEach(
                    "test",
                    1000,
                    index -> {
                      if (index == 50) {
                        throw failure;
                      }
                      running.incrementAndGet();
                      running.decrementAndGet();
                    }))
        .isSameAs(failure);
    assertThat(running).hasValue(0);
  }

  @Test
  void workThatIsAwaitedGivesWayNoMore() {
    background
        .until(() -> waysGiven.get() == 3)
        .paced(
            () -> {
              for (int i = 0; i < 10; i++) {
                Background.giveWay();
              }
            })
        .run();
    assertThat(waysGiven).hasValue(3);
  }
}
