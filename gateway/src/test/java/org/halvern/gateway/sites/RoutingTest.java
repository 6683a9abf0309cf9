package org.halvern.gateway.sites;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.halvern.node.LoopbackLayout;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The choice among three replicas a millisecond away, from timings that the test makes up. */
class RoutingTest {
  private static final long ROUND_TRIP_NANOS = MILLISECONDS.toNanos(1);

  private final long start = System.nanoTime();
  private List<Replica> replicas;
  private Replica usual;

  @BeforeEach
  void measure() throws IOException {
    replicas =
        LoopbackLayout.plan(List.of("a"), 3, 1, 1).replicas("a").stream()
            .map(node -> new Replica(node, start))
            .toList();
    replicas.forEach(this::pong);
    usual = replicas.getFirst();
  }

  private void pong(Replica replica) {
    replica.ponged(start, start + ROUND_TRIP_NANOS, true);
  }

  private static void lag(Replica replica, int calls, long millis) {
    for (int i = 0; i < calls; i++) {
      replica.waited(ROUND_TRIP_NANOS + MILLISECONDS.toNanos(millis));
    }
  }

  private Replica first() {
    return Routing.first(replicas, 0, null);
  }

  @Test
  void theUsualReplicaIsKeptThroughAHiccupAndLeftWhileItLags() {
    lag(usual, 1, 100);
    assertThat(first()).isSameAs(usual);
    lag(usual, 30, 50);
    assertThat(first()).isNotSameAs(usual);
    lag(usual, 100, 0);
    assertThat(first()).isSameAs(usual);
  }

  @Test
  void queriesThatAskAfterAReplicaTogetherShareAPing() {
    assertThat(usual.claimRecheck(start)).isTrue();
    assertThat(usual.claimRecheck(start + MILLISECONDS.toNanos(5))).isFalse();
    assertThat(usual.claimRecheck(start + MILLISECONDS.toNanos(40))).isTrue();
  }

  @Test
  void aFurtherCallGoesToTheSiblingThatLagsLeast() {
    lag(replicas.get(1), 10, 20);
    assertThat(Routing.another(replicas, replica -> replica != usual)).isSameAs(replicas.get(2));
    lag(replicas.get(2), 10, 40);
    assertThat(Routing.another(replicas, replica -> replica != usual)).isSameAs(replicas.get(1));
  }

  @Test
  void aReplicaThatWasBrieflyOvertakenIsAvoidedOnlyUntilItIsHeard() {
    usual.overtaken(start, start + MILLISECONDS.toNanos(40));
    assertThat(first()).isNotSameAs(usual);
    pong(usual);
    assertThat(first()).isSameAs(usual);
  }
}
