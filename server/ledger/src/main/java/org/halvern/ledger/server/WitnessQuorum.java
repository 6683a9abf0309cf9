package org.halvern.ledger.server;

import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.Set;
import java.util.stream.Collectors;
import org.halvern.model.Refusal;
import org.halvern.node.NodeContext;

/**
 * Who keeps the ledger from forgetting a revocation. Most sites know of the act before it is
 * acknowledged, so any half of them has one that does. Gateways do not count: they share machines
 * with the ledger, and may be rolled back with it.
 */
record WitnessQuorum(NodeContext node, LedgerMachine machine) {
  /**
   * Makes every node in reach a witness of all that the ledger has committed.
   *
   * @return the sites of which most replicas took part
   */
  Set<String> tell(Duration timeout) {
    return SiteWitness.heardSites(node.cluster(), SiteWitness.tellAllNodes(node, timeout));
  }

  /** Refuses to acknowledge an act that is done, and that too few sites know of. */
  void requireEnough(Set<String> told, String done) {
    Set<String> members = Sets.filter(unretired(), machine::isKnown);

    if (2 * Sets.intersection(members, told).size() <= members.size()) {
      throw new Refusal(
          Refusal.Kind.UNAVAILABLE,
          done
              + ", but too few nodes know that to notice a ledger which forgets it; repeat this once"
              + " most sites are up");
    }
  }

  /** It counts the sites that are only laid out too, since the ledger may have forgotten them. */
  boolean sufficesToTrust(Set<String> vouching) {
    Set<String> all = unretired();
    long present = vouching.stream().filter(all::contains).filter(machine::isKnown).count();
    return present > 0 && 2 * present >= all.size();
  }

  private Set<String> unretired() {
    return node.cluster().sites().stream()
        .filter(site -> !machine.isRetired(site))
        .collect(Collectors.toSet());
  }
}
