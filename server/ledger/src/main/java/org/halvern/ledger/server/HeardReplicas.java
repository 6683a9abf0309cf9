package org.halvern.ledger.server;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Maps;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.halvern.ledger.wire.Seatings;
import org.halvern.ledger.wire.Testimony;
import org.halvern.ledger.wire.Totals;
import org.halvern.node.config.ClusterConfig;
import org.halvern.node.config.NodeConfig;
import org.halvern.node.config.Role;
import org.halvern.replication.Mark;
import org.halvern.replication.Seating;

/**
 * Whether the nodes that answered speak for their sites. They must be most of the configured
 * replicas, and enough of the seats, which removed replicas keep until a change is complete.
 *
 * @param recorded by site, the replicas that the ledger has on record, configured or not
 */
record HeardReplicas(
    ClusterConfig cluster,
    Map<NodeConfig, Testimony> heard,
    Function<String, List<String>> recorded) {
  /** The sites at which whatever these nodes were told is known to a quorum. */
  Set<String> sitesWithQuorum() {
    return cluster.sites().stream()
        .filter(site -> areMost(site, names(site)) && seatsOrAll(site).isQuorum(names(site)))
        .collect(toSet());
  }

  /** Whether one of them knows whatever a quorum of the site was told. */
  boolean meetEveryQuorum(String site) {
    return meetEveryQuorum(site, names(site));
  }

  /**
   * Whether no replica can hold a write that these overlook. See journal/hearing-every-replica.md.
   */
  boolean confirm(String site, Set<String> vouching) {
    return mostKnowFloor(site, vouching)
        || (speakFor(site, vouching) && areAllUp(site) && !awaitLeader(site));
  }

  boolean mostKnowFloor(String site, Set<String> vouching) {
    return speakFor(site, saying(of(site), vouching, Testimony::getKnowsFloor));
  }

  /** How far the site must report to cover what any replica holds, if marks cannot show that. */
  OptionalLong leadersPosition(String site) {
    return cluster.replicas(site).size() > 1 ? ledThrough(site) : OptionalLong.empty();
  }

  /** A follower may hold entries that it has yet to apply, so only a leader shows the log's end. */
  OptionalLong ledThrough(String site) {
    return of(site).values().stream()
        .filter(Testimony::hasLeadsAt)
        .mapToLong(Testimony::getLeadsAt)
        .max();
  }

  /** Of the leader that has got furthest. */
  List<Totals> leadersTotals(String site) {
    return of(site).values().stream()
        .filter(Testimony::hasLeadsAt)
        .max(Comparator.comparingLong(Testimony::getLeadsAt))
        .map(Testimony::getTotalsList)
        .orElse(List.of());
  }

  private boolean awaitLeader(String site) {
    return cluster.replicas(site).size() > 1
        && leadersPosition(site).isEmpty()
        && of(site).values().stream().anyMatch(Testimony::getNeedsLeader);
  }

  /**
   * Whether those of them that vouch meet every majority that may have acknowledged a write. Added
   * replicas need only answer, since they cannot serve before their site is confirmed and has a
   * leader.
   */
  private boolean speakFor(String site, Set<String> vouching) {
    return meetEveryQuorum(site, vouching)
        || (areMost(site, names(site))
            && seats(site).filter(all -> all.isQuorum(vouching)).isPresent());
  }

  /** The sites that are confirmed by just those vouching replicas which say so. */
  Set<String> sitesThatSay(Set<String> vouching, Predicate<Testimony> claim) {
    Set<String> saying = saying(heard, vouching, claim);
    return cluster.sites().stream().filter(site -> speakFor(site, saying)).collect(toSet());
  }

  private static Set<String> saying(
      Map<NodeConfig, Testimony> nodes, Set<String> vouching, Predicate<Testimony> claim) {
    return Maps.filterValues(nodes, claim::test).keySet().stream()
        .map(NodeConfig::name)
        .filter(vouching::contains)
        .collect(toSet());
  }

  /** What to start so that a restarted ledger, which these sites hold up, can elect. */
  String adviceOn(List<String> awaitedSites, List<String> silentLedgerNodes) {
    List<String> up = awaitedSites.stream().filter(this::areAllUp).toList();
    String need =
        up.isEmpty()
            ? "or most replicas of the sites " + awaitedSites
            : "since a former replica of the sites " + up + " may know more than the present ones";
    return needOfNodes(cluster) + ", " + need + start(silentLedgerNodes);
  }

  /** Likewise for a ledger of five, for whose nodes no site can stand in. */
  static String adviceOnLedger(ClusterConfig cluster, List<String> silentLedgerNodes) {
    return needOfNodes(cluster)
        + ", and one that has left cluster.yaml counts until it has lost its seat"
        + start(silentLedgerNodes);
  }

  private static String needOfNodes(ClusterConfig cluster) {
    return "after a restart it needs "
        + (cluster.nodes(Role.LEDGER).size() == 5 ? "four ledger nodes with their data, or " : "")
        + "every ledger node (one may start on an empty folder, which loses entries only if another's disk went back in time)";
  }

  private static String start(List<String> nodes) {
    return nodes.isEmpty() ? "" : "; start " + String.join(", ", nodes);
  }

  boolean areAllUp(String site) {
    return heard.keySet().containsAll(cluster.replicas(site));
  }

  private boolean meetEveryQuorum(String site, Set<String> nodes) {
    return areMost(site, nodes) && seatsOrAll(site).meetsEveryQuorum(nodes);
  }

  private boolean areMost(String site, Set<String> nodes) {
    long present =
        cluster.replicas(site).stream().filter(one -> nodes.contains(one.name())).count();
    return 2 * present > cluster.replicas(site).size();
  }

  private Optional<Seating> seats(String site) {
    return Seatings.newest(of(site).values());
  }

  /**
   * Replicas that are starting, distrusted or empty name no seats. If all are such, any replica on
   * record may be a quorum by itself.
   */
  private Seating seatsOrAll(String site) {
    return seats(site)
        .orElseGet(
            () ->
                new Seating(
                    recorded.apply(site).stream().map(Set::of).collect(toSet()), 0, 0, Mark.START));
  }

  private Set<String> names(String site) {
    return of(site).keySet().stream().map(NodeConfig::name).collect(toSet());
  }

  private Map<NodeConfig, Testimony> of(String site) {
    return Maps.filterKeys(heard, node -> site.equals(node.site()));
  }
}
