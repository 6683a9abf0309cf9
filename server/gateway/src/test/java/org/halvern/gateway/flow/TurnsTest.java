package org.halvern.gateway.flow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.gateway.flow.SimulatedTime.MS;
import static org.halvern.gateway.flow.SimulatedTime.SECOND;
import static org.halvern.gateway.flow.SmallNetwork.B;
import static org.halvern.gateway.flow.SmallNetwork.C;
import static org.halvern.gateway.flow.SmallNetwork.PLAIN;

import java.util.function.Consumer;
import org.halvern.model.ErrorCode;
import org.halvern.model.Refusal;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * As in the fault checker's seed 1152: a site returns cold to a backlog, in which queries that are
 * short of time came after some with time to spare.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A lost outcome shows in the results.
class TurnsTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void noneIsRefusedWhenASiteRestartsWhileAnotherHangs(long seed) {
    SimulatedNetwork network = network(seed, 300);
    network.replicas(B).forEach(SimulatedNode::kill);
    network.replicas(C).forEach(SmallNetwork::hang);
    assertAllAnsweredAround(network, SimulatedNode::revive);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void noneIsRefusedWhenASiteCatchesUp(long seed) {
    SimulatedNetwork network = network(seed, 400);
    network
        .replicas(B)
        .forEach(node -> node.refusal = new Refusal(ErrorCode.UNAVAILABLE, "behind"));
    assertAllAnsweredAround(network, node -> node.refusal = null);
  }

  private static SimulatedNetwork network(long seed, int slowness) {
    var network = new SimulatedNetwork(seed, 3, 9, 2, FlowSettings.defaults(1L << 30));
    network.replicas(B).forEach(node -> node.slowness = slowness);
    return network;
  }

  private static void assertAllAnsweredAround(
      SimulatedNetwork network, Consumer<SimulatedNode> recovery) {
    network.time.after(10 * SECOND, () -> network.replicas(B).forEach(recovery));
    for (int query = 0; query < 100; query++) {
      network.submit(network.gateways.getFirst(), "t", PLAIN, (query % 2 == 0 ? 4 : 9) * SECOND);
      network.time.pass(140 * MS);
    }
    network.time.pass(10 * SECOND);
    assertThat(network.results).hasSize(100).allMatch(result -> result.refusal() == null);
    assertThat(network.going).isEmpty();
  }
}
