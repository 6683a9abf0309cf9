package org.halvern.ledger.server;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.halvern.ledger.wire.LedgerMethods;
import org.halvern.ledger.wire.Mention;
import org.halvern.ledger.wire.Mentions;
import org.halvern.ledger.wire.Nothing;
import org.halvern.ledger.wire.Testimony;
import org.halvern.ledger.wire.TokenName;
import org.halvern.model.Refusal;
import org.halvern.node.Deadline;
import org.halvern.node.NodeContext;
import org.halvern.node.config.ClusterConfig;
import org.halvern.node.config.Names;
import org.halvern.node.config.NodeConfig;
import org.halvern.node.config.Role;
import org.halvern.node.rpc.RpcMethod;

/**
 * Who keeps the ledger from forgetting a revocation. Most sites know of the act before it is
 * acknowledged, so any half of them that has kept running has one that does. Gateways do not count:
 * they share machines with the ledger, and may be rolled back with it.
 */
record WitnessQuorum(NodeContext node, LedgerMachine machine) {
  /** Long enough for a site to elect a leader. */
  private static final Duration MOST_WAIT_TO_SPREAD = Duration.ofSeconds(4);

  private static final Duration PAUSE = Duration.ofMillis(250);

  /**
   * Makes every node in reach a witness of all that the ledger has committed.
   *
   * @return the sites of which most replicas took part
   */
  Set<String> tell(Duration timeout) {
    return tell(LedgerMethods.CALL_BACK, Nothing.getDefaultInstance(), timeout);
  }

  /** The same, for the revocation of a token. */
  Set<String> tellRevoked(String name, Duration timeout) {
    TokenName token = TokenName.newBuilder().setName(name).setEpoch(machine.epoch()).build();
    return tell(LedgerMethods.TELL_REVOKED, token, timeout);
  }

  private <Q> Set<String> tell(RpcMethod<Q, Testimony> method, Q request, Duration timeout) {
    return sitesAmong(SiteWitness.ask(node, node.cluster().nodes(), method, request, timeout));
  }

  /** Whether most of the sites in snapshots now witness all that the ledger has committed. */
  boolean tellMost() {
    return tellMembers(WitnessQuorum::areMost);
  }

  /** Whether one of them does. */
  boolean tellOne() {
    return tellMembers((told, members) -> !Collections.disjoint(told, members));
  }

  private boolean tellMembers(BiPredicate<Set<String>, Set<String>> suffice) {
    ClusterConfig cluster = node.cluster();
    Set<String> members = members();
    Predicate<Map<NodeConfig, Testimony>> enough =
        heard -> members.isEmpty() || suffice.test(sitesAmong(heard), members);
    return enough.test(
        SiteWitness.ask(
            node,
            // No election asks the ledger's own nodes, whose marks could only force a rebuild.
            cluster.nodes().stream().filter(witness -> witness.role() != Role.LEDGER).toList(),
            LedgerMethods.CALL_BACK,
            Nothing.getDefaultInstance(),
            SiteWitness.LONG_TIMEOUT,
            enough));
  }

  /** Whether most replicas of some site in snapshots are among these. */
  boolean includeSite(Map<NodeConfig, Testimony> heard) {
    return !Collections.disjoint(sitesAmong(heard), members());
  }

  private Set<String> sitesAmong(Map<NodeConfig, Testimony> heard) {
    return new HeardReplicas(node.cluster(), heard, machine::replicasOf).sitesWithQuorum();
  }

  private Set<String> members() {
    return Set.copyOf(
        Sets.filter(unretired(), site -> machine.isKnown(site) && !machine.isJoining(site)));
  }

  /** Refuses to acknowledge an act that is done, and that too few sites know of. */
  void requireEnough(Set<String> told, String done) {
    if (!areEnough(told)) {
      throw new Refusal(
          Refusal.Kind.UNAVAILABLE,
          done
              + ", but too few nodes know that to notice a ledger which forgets it; repeat this once"
              + " most sites are up");
    }
  }

  /**
   * Has most of the other sites take over from one that has retired. A ledger that forgets that it
   * was ever added would not wait for it, once it has left the configuration.
   *
   * @param told the sites that witness the retirement
   * @return the other retired sites that must leave the configuration with it, since they were not
   *     told, and would vouch for a ledger that forgot their retirement too
   */
  List<String> replace(String retired, Set<String> told) {
    Set<String> staying =
        Sets.filter(unretired(), site -> machine.isKnown(site) && !site.equals(retired));
    if (!staying.isEmpty() && !areMost(told, staying)) {
      throw new Refusal(
          Refusal.Kind.UNAVAILABLE,
          ("site %s is retired, but must stay in cluster.yaml until most other sites know which"
                  + " tokens are revoked; repeat this once they are up, or retired too")
              .formatted(retired));
    }
    return node.cluster().sites().stream()
        .filter(site -> machine.isRetired(site) && !site.equals(retired) && !told.contains(site))
        .toList();
  }

  /**
   * Whether most sites have now logged the ledger's withdrawals. The others go on by themselves.
   */
  boolean spreadWithdrawals() throws InterruptedException {
    return spreadWithdrawals(this::areEnough);
  }

  /** Likewise before a retired site leaves, which may be down. */
  boolean spreadWithdrawalsOverTheRest() throws InterruptedException {
    Set<String> staying = Set.copyOf(Sets.filter(unretired(), machine::isKnown));
    return staying.isEmpty() || spreadWithdrawals(told -> areMost(told, staying));
  }

  private boolean spreadWithdrawals(Predicate<Set<String>> suffice) throws InterruptedException {
    Deadline end = Deadline.after(MOST_WAIT_TO_SPREAD);
    while (!end.passed()) {
      ClusterConfig cluster = node.cluster();
      Predicate<Map<NodeConfig, Testimony>> enough =
          heard -> suffice.test(keepersAmong(heard, cluster));
      if (enough.test(
          SiteWitness.ask(
              node,
              cluster.nodes(Role.SITE),
              LedgerMethods.KEEP_WITHDRAWALS,
              Nothing.getDefaultInstance(),
              SiteWitness.LONG_TIMEOUT,
              enough))) {
        return true;
      }
      Thread.sleep(PAUSE);
    }
    return false;
  }

  private Set<String> keepersAmong(Map<NodeConfig, Testimony> heard, ClusterConfig cluster) {
    Set<String> logged =
        Maps.filterValues(heard, Testimony::getCounts).keySet().stream()
            .map(NodeConfig::requireSite)
            .collect(Collectors.toSet());
    return Sets.intersection(
        logged, new HeardReplicas(cluster, heard, machine::replicasOf).sitesWithQuorum());
  }

  private boolean areEnough(Set<String> told) {
    Set<String> known = Sets.filter(Set.copyOf(node.cluster().sites()), machine::isKnown);
    // A ledger that forgets a retirement too counts that site, for as long as it is configured.
    return areMost(told, known) && areMost(told, Sets.filter(unretired(), machine::isKnown));
  }

  /**
   * The sites that the ledger does not know, and may have forgotten. A mistyped name leaves once
   * each of its nodes speaks for another site.
   */
  Set<Mention> expectedAfter(Map<NodeConfig, Testimony> heard) {
    Set<String> known = Set.copyOf(machine.knownSites());
    Set<Mention> named = new LinkedHashSet<>(machine.doubts().getExpectedList());
    named.addAll(Mentions.in(node.cluster(), known));
    heard.values().forEach(said -> named.addAll(said.getMentionsList()));
    Map<String, String> speaksFor =
        Maps.filterValues(heard, Testimony::getCounts).keySet().stream()
            .filter(witness -> witness.role() == Role.SITE)
            .collect(Collectors.toMap(NodeConfig::name, NodeConfig::requireSite, (one, _) -> one));
    named.removeIf(
        mention -> {
          String site = mention.getSite();
          String actual = speaksFor.getOrDefault(mention.getNode(), site);
          return !Names.isValid(site)
              || known.contains(site)
              || (known.contains(actual) && !machine.isRetired(actual));
        });
    return named;
  }

  /** It counts the sites that are only laid out too, since the ledger may have forgotten them. */
  boolean sufficesToTrust(Set<String> vouching, Set<String> expected) {
    Set<String> all = Sets.union(unretired(), expected);
    long present = vouching.stream().filter(all::contains).filter(machine::isKnown).count();
    return present > 0 && 2 * present >= all.size() + machine.sitesChangedInDoubt();
  }

  /** The sites of which most replicas cannot have forgotten anything. */
  Set<String> unbrokenAmong(Map<NodeConfig, Testimony> heard) {
    return new HeardReplicas(node.cluster(), heard, machine::replicasOf)
        .sitesThatSay(
            heard.keySet().stream().map(NodeConfig::name).collect(Collectors.toSet()),
            said -> said.getCounts() && !said.getMayHaveForgotten());
  }

  private static boolean areMost(Set<String> told, Set<String> sites) {
    return 2 * Sets.intersection(sites, told).size() > sites.size();
  }

  /** With those that have left the configuration, if the ledger does not know that they retired. */
  private Set<String> unretired() {
    return Stream.concat(node.cluster().sites().stream(), machine.knownSites().stream())
        .filter(site -> !machine.isRetired(site))
        .collect(Collectors.toSet());
  }
}
