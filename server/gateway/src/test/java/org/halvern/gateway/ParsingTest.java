package org.halvern.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.halvern.language.ParsedQuery;
import org.halvern.language.SavedTexts;
import org.halvern.model.ErrorCode;
import org.halvern.model.Refusal;
import org.halvern.node.Deadline;
import org.halvern.node.work.Priority;
import org.halvern.node.work.Scheduler;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The one core is taken by a backlog that never ends, and uses almost no core time. */
class ParsingTest {
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  private final Scheduler scheduler = new Scheduler(1);
  private final AtomicBoolean ended = new AtomicBoolean();
  private final long backlogStart = System.nanoTime() - Duration.ofHours(1).toNanos();

  @BeforeEach
  void startBacklog() throws InterruptedException {
    CountDownLatch running = new CountDownLatch(10);
    Thread.startVirtualThread(
        () -> {
          try {
            scheduler
                .job(new Priority(backlogStart, Priority.HEAVY_COST_NANOS - 1), ended::get)
                .run(
                    1_000_000,
                    _ -> {
                      running.countDown();
                      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(5));
                    });
          } catch (CancellationException _) {
            // The test is over.
          }
        });
    running.await();
  }

  @AfterEach
  void endBacklog() {
    ended.set(true);
    scheduler.close();
  }

  @Test
  void aQueryBehindOlderWorkIsRefusedAtItsDeadline() {
    assertThat(parse(System.nanoTime(), Duration.ofMillis(100)))
        .failsWithin(PATIENCE)
        .withThrowableOfType(ExecutionException.class)
        .havingCause()
        .isInstanceOfSatisfying(
            Refusal.class, refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.OUT_OF_TIME));
  }

  @Test
  void aQueryThatWaitedForItsTokenKeepsItsPlace() {
    assertThat(parse(backlogStart - 1, Duration.ofHours(1))).succeedsWithin(PATIENCE);
  }

  private CompletableFuture<ParsedQuery> parse(long startNanos, Duration limit) {
    Deadline deadline = Deadline.after(limit);
    return CompletableFuture.supplyAsync(
        () -> Parsing.parse(scheduler, "\"a\"", SavedTexts.NONE, startNanos, deadline),
        Thread::startVirtualThread);
  }
}
