package org.halvern.gateway.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;

/** Three sites and two gateways in simulated time, for tests of one rule each. */
@SuppressWarnings("FutureReturnValueIgnored") // A lost outcome shows in the results.
abstract class SmallNetwork {
  static final long MS = SimulatedTime.MS;
  static final long SECOND = SimulatedTime.SECOND;
  static final long LIMIT = SimulatedNetwork.LIMIT;
  static final String A = "s0";
  static final String B = "s1";
  static final String C = "s2";
  static final int PARTS = 3;
  static final int PLACES = 2 * PARTS;
  static final int QUEUE_LENGTH = 40;

  /** It has {@link #PARTS} parts, so two such queries fill the places. */
  static final SimulatedNetwork.Query PLAIN =
      new SimulatedNetwork.Query(false, 20 * MS, 20 * MS, 10_000, 2);

  final SimulatedNetwork network =
      new SimulatedNetwork(
          1, 3, 9, 2, new FlowSettings(PLACES, QUEUE_LENGTH, 8_000_000, 1L << 30, 1 << 30));
  final SimulatedNode gateway = network.gateways.getFirst();

  @AfterEach
  void nothingIsLeftGoing() {
    network.time.pass(2 * LIMIT);
    assertThat(network.going).isEmpty();
  }

  CompletableFuture<?> submit() {
    return network.submit(gateway, "t", PLAIN);
  }

  /** Returns as soon as the query has ended. */
  SimulatedNetwork.Result ask() {
    CompletableFuture<?> outcome = submit();
    long end = network.time.nanos() + LIMIT + MS;
    while (!outcome.isDone()) {
      assertThat(network.time.nanos()).isLessThan(end);
      network.time.pass(MS);
    }
    return network.results.removeLast();
  }

  List<SimulatedNode> replicas(String site) {
    return network.replicas(site);
  }

  void each(String site, Consumer<SimulatedNode> change) {
    replicas(site).forEach(change);
  }

  void after(long nanos, String site, Consumer<SimulatedNode> change) {
    network.time.after(nanos, () -> each(site, change));
  }

  /** Returns once the gateways know. */
  void takeDown(String... sites) {
    List.of(sites).forEach(site -> each(site, SimulatedNode::kill));
    network.time.pass(2 * SECOND);
    assertThat(gateway.flow.health().downAmong(List.of(sites))).containsExactly(sites);
  }

  static void hang(SimulatedNode node) {
    node.hung = true;
  }

  static void slowDown(SimulatedNode node) {
    node.slowness = 100_000;
  }

  int requestsAt(String site) {
    return replicas(site).stream().mapToInt(node -> node.requests).sum();
  }
}
