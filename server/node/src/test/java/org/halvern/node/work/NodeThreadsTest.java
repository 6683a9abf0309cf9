package org.halvern.node.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeThreadsTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  @Test
  void aTaskThatGetsNoThreadRunsOnceThereIsOne() {
    var refusals = new AtomicInteger(3);
    try (ExecutorService pool =
        NodeThreads.pool(task -> refusals.getAndDecrement() > 0 ? noThread() : new Thread(task))) {
      assertThat(CompletableFuture.supplyAsync(() -> "ran", pool))
          .succeedsWithin(PATIENCE)
          .isEqualTo("ran");
    }
  }

  @Test
  void aScheduleOutlivesAnError() throws InterruptedException {
    var turns = new CountDownLatch(2);
    Runnable failing =
        () -> {
          turns.countDown();
          throw new OutOfMemoryError("cannot allocate 1 byte off the heap");
        };
    try (var timer = Executors.newSingleThreadScheduledExecutor()) {
      var _ =
          timer.scheduleWithFixedDelay(
              NodeThreads.repeatable(failing), 0, 50, TimeUnit.MILLISECONDS);
      assertThat(turns.await(PATIENCE.toSeconds(), TimeUnit.SECONDS)).isTrue();
    }
  }

  @ParameterizedTest
  @CsvSource({"vital, 3", "starved, 3", "neverStarted, 3", "other, 0"})
  void theProcessEndsOnlyForAThreadThatItNeeds(String failure, int exitCode) throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx64m",
                "-cp",
                System.getProperty("java.class.path"),
                FailingNode.class.getName(),
                failure)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();
    try {
      assertThat(process.waitFor(PATIENCE)).isTrue();
      assertThat(process.exitValue()).isEqualTo(exitCode);
    } finally {
      process.destroyForcibly();
    }
  }

  private static Thread noThread() {
    throw new OutOfMemoryError("unable to create native thread");
  }

  static final class FailingNode {
    private FailingNode() {}

    public static void main(String[] args) throws InterruptedException {
      NodeThreads.exitOnFatalFailures();
      Runnable bug =
          () -> {
            throw new IllegalStateException("a bug");
          };
      switch (args[0]) {
        case "vital" -> Thread.startVirtualThread(NodeThreads.vital(bug)).join();
        case "starved" -> Thread.ofPlatform().start(NodeThreadsTest::noThread).join();
        case "neverStarted" -> {
          new LateStarts(Duration.ZERO).start(NodeThreadsTest::noThread);
          Thread.currentThread().join();
        }
        default -> Thread.ofPlatform().start(bug).join();
      }
    }
  }
}
