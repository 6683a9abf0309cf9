package org.halvern.ledger.server;

import java.time.Duration;
import java.util.Set;
import org.halvern.model.Refusal;
import org.halvern.node.NodeContext;
import org.halvern.node.config.ClusterConfig;
import org.halvern.node.config.NodeConfig;
import org.halvern.node.config.Role;

/**
 * Who keeps the ledger from forgetting a revocation or an added site. Each site and each gateway is
 * one witness. Half of them know of the act before it is acknowledged, so any majority has one that
 * does.
 *
 * @param sites those of which most replicas took part
 */
record WitnessQuorum(ClusterConfig cluster, Set<String> sites, Set<String> nodes) {
  /** Makes every node in reach a witness of all that the ledger has committed. */
  static WitnessQuorum tell(NodeContext node, Duration timeout) {
    Set<String> told = SiteWitness.tellAllNodes(node, timeout);
    ClusterConfig cluster = node.cluster();
    return new WitnessQuorum(cluster, SiteWitness.heardSites(cluster, told), told);
  }

  /** Refuses to acknowledge an act that is done, and that too few nodes know of. */
  void requireEnoughFor(String done) {
    if (sites.isEmpty() || 2 * present() < all()) {
      throw new Refusal(
          Refusal.Kind.UNAVAILABLE,
          done
              + ", but too few nodes know that to notice a ledger which forgets it; repeat this once"
              + " a site, and half of all sites and gateways, are up");
    }
  }

  boolean sufficesToTrust() {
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
