package org.halvern.gateway.run;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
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

  /** Those that answered their last ping, and whether they said that their cores keep up. */
  private final Map<String, Boolean> responsive = new ConcurrentHashMap<>();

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
                  (keepsUp, failure) -> {
                    if (failure == null) {
                      responsive.put(peer.name(), keepsUp);
                    } else {
                      lost(peer);
                    }
                  });
    }
  }

  /** Up to that many responsive ones: first those that keep up, and otherwise at random. */
  List<NodeConfig> pick(long wanted) {
    if (wanted <= 0) {
      return List.of();
    }
    List<NodeConfig> peers = new ArrayList<>(all());
    peers.removeIf(peer -> !isResponsive(peer));
    Collections.shuffle(peers);
    Map<String, Boolean> seen = Map.copyOf(responsive);
    peers.sort(Comparator.comparing(peer -> !seen.getOrDefault(peer.name(), false)));
    return peers.subList(0, (int) Math.min(wanted, peers.size()));
  }

  public boolean allKeepUp() {
    return !responsive.containsValue(false);
  }

  long countKeepingUp() {
    return responsive.values().stream().filter(Boolean::booleanValue).count();
  }

  boolean isResponsive(NodeConfig peer) {
    return responsive.containsKey(peer.name());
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
