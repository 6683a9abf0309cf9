package org.halvern.ledger.wire;

import static java.util.stream.Collectors.toCollection;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.halvern.node.config.NodeConfig;

/** Finds {@link Restore}s. */
public final class Restores {
  private Restores() {}

  public static List<Restore> in(Map<NodeConfig, Testimony> heard) {
    return heard.entrySet().stream()
        .filter(said -> said.getKey().site() != null && said.getValue().getRestoreId() != 0)
        .map(said -> of(said.getKey().requireSite(), said.getValue().getRestoreId()))
        .toList();
  }

  public static Restore of(String site, long id) {
    return Restore.newBuilder().setSite(site).setId(id).build();
  }

  /** The restored sites that wait for an admin. */
  public static Set<String> waitingSites(Doubts doubts) {
    return doubts.getRestoresList().stream()
        .map(Restore::getSite)
        .collect(toCollection(TreeSet::new));
  }
}
