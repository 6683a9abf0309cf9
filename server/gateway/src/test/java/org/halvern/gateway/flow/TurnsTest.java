package org.halvern.gateway.flow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.gateway.flow.SimulatedTime.MS;
import static org.halvern.gateway.flow.SimulatedTime.SECOND;
import static org.halvern.gateway.flow.SmallNetwork.B;
import static org.halvern.gateway.flow.SmallNetwork.C;
import static org.halvern.gateway.flow.SmallNetwork.PLAIN;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** As in the fault checker's seed 1152: a site returns cold to a backlog, while another hangs. */
@SuppressWarnings("FutureReturnValueIgnored") // A lost outcome shows in the results.
class TurnsTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void queriesThatAreShortOfTimeAreNotRefusedBehindThoseWithTimeToSpare(long seed) {
    var network = new SimulatedNetwork(seed, 3, 9, 2, FlowSettings.defaults(1L << 30));
    SimulatedNode gateway = network.gateways.getFirst();
    network.replicas(B).forEach(SimulatedNode::kill);
    network.replicas(B).forEach(node -> node.slowness = 300);
    network.replicas(C).forEach(SmallNetwork::hang);
    network.time.after(10 * SECOND, () -> network.replicas(B).forEach(SimulatedNode::revive));
    for (int query = 0; query < 100; query++) {
      network.submit(gateway, "t", PLAIN, (query % 2 == 0 ? 4 : 9) * SECOND);
      network.time.pass(140 * MS);
    }
    network.time.pass(10 * SECOND);
    assertThat(network.results).hasSize(100).allMatch(result -> result.refusal() == null);
    assertThat(network.going).isEmpty();
  }
}
