package org.halvern.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.site.TestCluster.eventually;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class ChoreTest {
  @Test
  void oneThatKeepsFailingIsAProblemUntilItSucceeds() {
    var broken = new AtomicBoolean(true);
    Runnable task =
        () -> {
          if (broken.get()) {
            throw new IllegalStateException("a test's fault");
          }
        };
    try (var chore = new Chore("eraser", Duration.ofMillis(20), task)) {
      eventually("it is told", () -> chore.problem().isPresent());
      assertThat(chore.problem().orElseThrow().text()).contains("eraser");
      broken.set(false);
      eventually("it is over", () -> chore.problem().isEmpty());
    }
  }
}
