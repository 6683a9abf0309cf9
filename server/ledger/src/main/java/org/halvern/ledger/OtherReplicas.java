package org.halvern.ledger;

import java.util.List;
import org.halvern.model.Refusal;
import org.halvern.node.NodeContext;
import org.halvern.node.config.NodeConfig;
import org.halvern.node.rpc.RpcCall;

/** The other configured replicas of a node's site. */
final class OtherReplicas {
  private OtherReplicas() {}

  static List<NodeConfig> of(NodeContext node) {
    return node.cluster().replicas(node.self().requireSite()).stream()
        .filter(replica -> !replica.name().equals(node.self().name()))
        .toList();
  }

  /** Refuses a call from any other node. */
  static void require(NodeContext node, RpcCall call) {
    if (!node.self().requireSite().equals(call.caller().site())) {
      throw new Refusal(Refusal.Kind.FORBIDDEN, "only replicas of the same site may ask this");
    }
  }
}
