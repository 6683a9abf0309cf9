package org.halvern.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.halvern.client.HalvernClient;
import org.halvern.client.QueryRequest;
import org.halvern.model.Event;

/**
 * Writes and queries that go on while a test operates on a cluster. Each round gives a new patient
 * a sequence that spans two sites, and must then count exactly the patients so far.
 */
public final class Traffic implements AutoCloseable {
  private final CompletableFuture<Void> loop;
  private volatile boolean stopping;
  private volatile int rounds;

  /** The code is one that nothing else in the cluster uses. */
  public Traffic(Supplier<HalvernClient> client, String firstSite, String secondSite, String code) {
    loop =
        CompletableFuture.runAsync(
            () -> {
              for (int round = 1; !stopping; round++) {
                client.get().write(firstSite, List.of(event(code + ":1", round, 0)));
                client.get().write(secondSite, List.of(event(code + ":2", round, 60)));
                var query = QueryRequest.of("\"%1$s:1\" THEN \"%1$s:2\"".formatted(code));
                assertThat(client.get().query(query).requireComplete().count()).isEqualTo(round);
                rounds = round;
              }
            },
            Thread::startVirtualThread);
  }

  /** Waits for a whole round that begins after this call. */
  public void awaitRound() throws InterruptedException {
    for (int target = rounds + 2; rounds < target && !loop.isDone(); ) {
      Thread.sleep(20);
    }
  }

  /** Fails if any write or query did, or if there were hardly any. */
  @Override
  public void close() {
    stopping = true;
    loop.join();
    assertThat(rounds).as("rounds of traffic").isGreaterThan(1);
  }

  private static Event event(String code, int round, long time) {
    return new Event(code + "-" + round, 1, false, "patient-" + round, code, time, Double.NaN, "");
  }
}
