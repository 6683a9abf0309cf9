package org.halvern.ledger.wire;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.halvern.node.config.ClusterConfig;
import org.halvern.node.config.Role;

/** Makes and reads {@link Mention}s. */
public final class Mentions {
  private Mentions() {}

  /** One for each replica of the configured sites, other than the known ones. */
  public static List<Mention> in(ClusterConfig cluster, Set<String> known) {
    return cluster.nodes(Role.SITE).stream()
        .filter(node -> !known.contains(node.requireSite()))
        .map(node -> Mention.newBuilder().setSite(node.requireSite()).setNode(node.name()).build())
        .toList();
  }

  public static Set<String> sites(Collection<Mention> mentions) {
    return mentions.stream().map(Mention::getSite).collect(Collectors.toCollection(TreeSet::new));
  }
}
