package org.halvern.ledger.server;

import java.util.Set;
import org.halvern.node.config.ClusterConfig;
import org.halvern.node.config.NodeConfig;
import org.halvern.node.config.Role;

/**
 * Who keeps the ledger from forgetting a revocation. Each site and each gateway is one witness.
 * Half of them know of a revocation before it is acknowledged, so any majority has one that does.
 *
 * @param sites those of which most replicas took part
 */
record TokenWitnesses(ClusterConfig cluster, Set<String> sites, Set<String> nodes) {
  boolean sufficeToRevoke() {
    return !sites.isEmpty() && 2 * present() >= all();
  }

  boolean sufficeToTrust() {
    return !sites.isEmpty() && 2 * present() > all();
  }

  private long present() {
    return sites.size()
        + cluster.nodes(Role.GATEWAY).stream()
            .map(NodeConfig::name)
            .filter(nodes::contains)
            .count();
  }

  private int all() {
    return cluster.sites().size() + cluster.nodes(Role.GATEWAY).size();
  }
}
