package org.halvern.ledger.server;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.halvern.ledger.wire.Pact;
import org.halvern.ledger.wire.Seatings;
import org.halvern.ledger.wire.Testimony;
import org.halvern.node.config.NodeConfig;
import org.halvern.node.config.Role;

/** What the nodes that answered show of a pact. The two quorums here must always meet. */
record PactEvidence(HeardReplicas nodes) {
  /** Of nodes that were told that it is over: whether every later election will hear one. */
  boolean allowsEnding(Pact pact) {
    return silentHolders(pact).isEmpty()
        || 2 * count(pact, nodes.sitesWithQuorum()::contains) > pact.getSitesCount();
  }

  /** Of nodes that testified: whether this ledger node's log has every acknowledged entry. */
  boolean vouchesFor(NodeConfig candidate) {
    Map<NodeConfig, Testimony> ledger =
        Maps.filterKeys(nodes.heard(), node -> node.role() == Role.LEDGER);
    Testimony own = ledger.get(candidate);
    return own != null
        && ledger.values().stream()
            .allMatch(peer -> Seatings.BY_LOG.compare(own.getSeats(), peer.getSeats()) >= 0)
        && ledger.values().stream()
            .filter(peer -> peer.hasPact() && showsItsLog(peer))
            .map(Testimony::getPact)
            .anyMatch(pact -> hasUnbrokenHolder(pact) && isInForce(pact));
  }

  List<String> silentHolders(Pact pact) {
    Set<String> heard = nodes.heard().keySet().stream().map(NodeConfig::name).collect(toSet());
    return pact.getHoldersList().stream().filter(holder -> !heard.contains(holder)).toList();
  }

  private boolean hasUnbrokenHolder(Pact pact) {
    return Maps.filterKeys(nodes.heard(), node -> pact.getHoldersList().contains(node.name()))
        .values()
        .stream()
        .anyMatch(holder -> holder.getCounts() && showsItsLog(holder));
  }

  private boolean isInForce(Pact pact) {
    return 2 * count(pact, nodes::meetEveryQuorum) >= pact.getSitesCount()
        && nodes.heard().values().stream()
            .allMatch(witness -> witness.getSeen().getEndedPact() < pact.getNumber());
  }

  private static boolean showsItsLog(Testimony ledgerNode) {
    return ledgerNode.getSeats().getListsCount() > 0;
  }

  private static long count(Pact pact, Predicate<String> isHeard) {
    return pact.getSitesList().stream().filter(isHeard).count();
  }
}
