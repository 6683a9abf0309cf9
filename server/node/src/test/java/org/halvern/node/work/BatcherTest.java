package org.halvern.node.work;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.halvern.model.Refusal;
import org.halvern.node.Deadline;
import org.junit.jupiter.api.Test;

class BatcherTest {
  private final List<List<Integer>> batches = new CopyOnWriteArrayList<>();

  @Test
  void concurrentCallersShareBatchesAndGetTheirOwnResults() throws Exception {
    var arrivals = new CountDownLatch(500);
    Batcher<Integer, Integer> batcher =
        new Batcher<>(
            new Batcher.Limits(1, 50, 50, Duration.ofMillis(20), Batcher.UNLIMITED),
            items -> {
              Uninterruptibles.awaitUninterruptibly(arrivals);
              return negate(items);
            });

    try (ExecutorService callers = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<Integer>> results =
          IntStream.range(0, 500)
              .mapToObj(
                  i ->
                      callers.submit(
                          () -> {
                            var result = batcher.submit(i, 1);
                            arrivals.countDown();
                            return result.get();
                          }))
              .toList();
      for (int i = 0; i < results.size(); i++) {
        assertThat(results.get(i).get()).isEqualTo(-i);
      }
    }

    assertThat(batches).hasSizeLessThan(12).allMatch(batch -> batch.size() <= 50);
  }

  @Test
  void aCallerWhoGaveUpLeavesTheQueue() {
    Semaphore entered = new Semaphore(0);
    Semaphore mayFinish = new Semaphore(0);
    Batcher<Integer, Integer> batcher =
        new Batcher<>(
            new Batcher.Limits(1, 50, 50, Duration.ZERO, Batcher.UNLIMITED),
            items -> {
              entered.release();
              mayFinish.acquireUninterruptibly();
              return negate(items);
            });
    Thread.startVirtualThread(() -> call(batcher, 1));
    entered.acquireUninterruptibly();

    assertThatThrownBy(() -> batcher.call(2, 1, Deadline.after(Duration.ofMillis(10)), "late"))
        .isInstanceOf(Refusal.class)
        .hasMessage("late");
    mayFinish.release(2);
    call(batcher, 3);

    assertThat(batches).containsExactly(List.of(1), List.of(3));
  }

  @Test
  void aFailedBatchFailsItsCallersAndNoOthers() {
    Batcher<Integer, Integer> batcher =
        new Batcher<>(
            new Batcher.Limits(1, 50, 50, Duration.ZERO, Batcher.UNLIMITED),
            items -> List.of(6 / items.getFirst()));

    assertThatThrownBy(() -> call(batcher, 0)).isInstanceOf(ArithmeticException.class);
    assertThat(call(batcher, 2)).isEqualTo(3);
  }

  @Test
  void aLoneCallerNeverWaitsForCompany() {
    Batcher<Integer, Integer> batcher =
        new Batcher<>(
            new Batcher.Limits(2, 50, 50, Duration.ofHours(1), Batcher.UNLIMITED), this::negate);
    for (int i = 0; i < 1000; i++) {
      assertThat(call(batcher, i)).isEqualTo(-i);
    }
  }

  @Test
  void overlappingCallersWaitForCompanyUntilItIsWorthwhileOrTheyAreHurried() {
    Batcher<Integer, Integer> batcher =
        new Batcher<>(
            new Batcher.Limits(1, 50, 2, Duration.ofHours(1), Batcher.UNLIMITED), this::negate);
    // Holding its lock makes both items one batch, which shows that callers overlap.
    synchronized (batcher) {
      var _ = batcher.submit(1, 0);
      batcher.hurry();
      var _ = batcher.submit(2, 0);
    }
    while (batches.isEmpty()) {
      Thread.onSpinWait();
    }
    var _ = batcher.submit(3, 1);
    assertThat(call(batcher, 4)).isEqualTo(-4);
    var last = batcher.submit(5, 1);
    batcher.hurry();
    assertThat(last.join()).isEqualTo(-5);
    assertThat(batches).containsExactly(List.of(1, 2), List.of(3, 4), List.of(5));
  }

  private List<Integer> negate(List<Integer> items) {
    batches.add(items);
    return items.stream().map(item -> -item).toList();
  }

  private static int call(Batcher<Integer, Integer> batcher, int item) {
    return batcher.call(item, 1, Deadline.after(Duration.ofSeconds(30)), "late");
  }
}
