package org.halvern.gateway.run;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.halvern.node.NodeContext;
import org.halvern.node.config.NodeConfig;
import org.halvern.node.config.Role;
import org.halvern.node.rpc.RpcClient;
import org.halvern.node.summaries.SiteCalls;

/** The other gateways, and which of them are worth giving a share to. */
public final class Peers {
  private static final Duration PING_TIMEOUT = Duration.ofMillis(400);

  private final NodeContext node;
  private final Set<String> responsive = ConcurrentHashMap.newKeySet();

  public Peers(NodeContext node) {
    this.node = node;
  }

  /** Pings them all. Call it about once a second. */
  public void beat() {
    for (NodeConfig peer : all()) {
      var _ =
          rpc()
              .callDirect(peer, SiteCalls.PING, new byte[0], PING_TIMEOUT)
              .whenComplete(
                  (_, failure) -> {
                    if (failure == null) {
                      responsive.add(peer.name());
                    } else {
                      lost(peer);
                    }
                  });
    }
  }

  /** Up to that many that answered their last ping, drawn at random to spread the load. */
  List<NodeConfig> pick(long wanted) {
    if (wanted <= 0) {
      return List.of();
    }
    List<NodeConfig> peers = new ArrayList<>(all());
    peers.removeIf(peer -> !isResponsive(peer));
    Collections.shuffle(peers);
    return peers.subList(0, (int) Math.min(wanted, peers.size()));
  }

  boolean isResponsive(NodeConfig peer) {
    return responsive.contains(peer.name());
  }

  void lost(NodeConfig peer) {
    responsive.remove(peer.name());
  }

  RpcClient rpc() {
    return node.rpcClient();
  }

  void countShare(String outcome) {
    node.metrics().counter("halvern.gateway.remote.shares", "outcome", outcome).increment();
  }

  private List<NodeConfig> all() {
    return node.cluster().nodes(Role.GATEWAY).stream()
        .filter(peer -> !peer.name().equals(node.self().name()))
        .toList();
  }
}
