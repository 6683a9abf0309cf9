package org.halvern.gateway.sites;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Iterables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import org.halvern.node.config.ClusterConfig;
import org.halvern.node.config.NodeConfig;
import org.halvern.node.rpc.RpcClient;
import org.halvern.node.rpc.RpcException;
import org.halvern.node.summaries.SiteCalls;

/**
 * Watches every site replica, through the replies to queries and a ping each second.
 *
 * <p>A replica is <em>down</em> if connections to it fail, if it says that it serves no reads, or
 * if it has answered nothing for five seconds. A site is down if all of its replicas are. A site
 * that answers late is only slow.
 */
public final class SiteHealth implements SiteWatch {
  /** How often {@link #beat} must be called. */
  public static final Duration BEAT = Duration.ofSeconds(1);

  private static final Duration PING_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration FRESH_PING_TIMEOUT = Duration.ofSeconds(3);
  private static final long PATIENCE_MARGIN_NANOS = MILLISECONDS.toNanos(40);
  private static final byte[] EMPTY = {};

  private final RpcClient rpc;
  private volatile Map<String, List<Replica>> replicasBySite = Map.of();

  public SiteHealth(RpcClient rpc, ClusterConfig cluster) {
    this.rpc = rpc;
    reconfigure(cluster);
  }

  /** Keeps what is known of the replicas that have not changed. */
  public synchronized void reconfigure(ClusterConfig cluster) {
    Map<NodeConfig, Replica> known = new HashMap<>();
    replicasBySite.values().forEach(all -> all.forEach(one -> known.put(one.node(), one)));
    long now = System.nanoTime();
    Map<String, List<Replica>> next = new LinkedHashMap<>();
    for (String site : cluster.sites()) {
      next.put(
          site,
          cluster.replicas(site).stream()
              .map(node -> known.getOrDefault(node, new Replica(node, now)))
              .toList());
    }
    replicasBySite = next;
  }

  /** Pings every replica, which also keeps its connection open for the next query. */
  public void beat() {
    for (List<Replica> replicas : replicasBySite.values()) {
      for (Replica replica : replicas) {
        replica.beat();
        ping(replica);
        if (replica.isAboutToBeGivenUp()) {
          pingAfresh(replica);
        }
      }
    }
  }

  /** A site that the configuration does not name is down. */
  @Override
  public ImmutableSortedSet<String> downAmong(Collection<String> sites) {
    return whereEveryReplica(Replica::isDown, sites);
  }

  @Override
  public ImmutableSortedSet<String> quietAmong(Collection<String> sites) {
    return whereEveryReplica(Replica::isQuiet, sites);
  }

  @Override
  public void recheck(Collection<String> sites) {
    long now = System.nanoTime();
    for (String site : sites) {
      replicas(site).stream().filter(replica -> replica.claimRecheck(now)).forEach(this::ping);
    }
  }

  @Override
  public void recheckDown() {
    recheck(downAmong(replicasBySite.keySet()));
  }

  @Override
  public boolean unreachableSince(Collection<String> sites, long sinceNanos) {
    return sites.stream()
        .flatMap(site -> replicas(site).stream())
        .allMatch(replica -> replica.wasUnreachableSince(sinceNanos));
  }

  /** For operators: each site's replicas, with how they stand and how far away they are. */
  public Map<String, List<ReplicaReport>> report() {
    long now = System.nanoTime();
    Map<String, List<ReplicaReport>> report = new LinkedHashMap<>();
    replicasBySite.forEach(
        (site, replicas) -> {
          List<ReplicaReport> rows = new ArrayList<>();
          for (Replica replica : replicas) {
            String standing = replica.standing(now, patienceNanos(replicas)).name();
            rows.add(
                new ReplicaReport(
                    replica.node().name(),
                    standing.toLowerCase(Locale.ROOT),
                    Math.round(replica.roundTripNanos() / 1e3) / 1e3));
          }
          report.put(site, rows);
        });
    return report;
  }

  /** A replica's standing is good, avoided, silent or down. */
  public record ReplicaReport(String name, String standing, double roundTripMillis) {}

  /** In the order of the configuration. */
  List<Replica> replicas(String site) {
    return replicasBySite.getOrDefault(site, List.of());
  }

  /** How long a healthy one of these replicas may take to answer a ping, going by the nearest. */
  static long patienceNanos(List<Replica> siblings) {
    long nearest = nearestNanos(siblings);
    return nearest + nearest / 2 + PATIENCE_MARGIN_NANOS;
  }

  /** The shortest round trip to any of them that is up. */
  static long nearestNanos(List<Replica> siblings) {
    long nearest = PING_TIMEOUT.toNanos();
    for (Replica replica : siblings) {
      if (!replica.isDown()) {
        nearest = Math.min(nearest, replica.roundTripNanos());
      }
    }
    return nearest;
  }

  void pingIfQuiet(Replica replica, long now, long quietNanos) {
    if (replica.claimPing(now, quietNanos)) {
      ping(replica);
    }
  }

  private void ping(Replica replica) {
    long sent = System.nanoTime();
    replica.pinged(sent);
    var _ =
        rpc.callDirect(replica.node(), SiteCalls.PING, EMPTY, PING_TIMEOUT)
            .whenComplete(
                (serving, failure) -> {
                  if (failure == null) {
                    replica.ponged(sent, System.nanoTime(), serving);
                  } else if (!(failure instanceof RpcException rpcFailure
                      && rpcFailure.kind() == RpcException.Kind.TIMED_OUT)) {
                    replica.unreachable(sent);
                  }
                });
  }

  /** It may be only the connection that is dead, as when a firewall has forgotten it. */
  private void pingAfresh(Replica replica) {
    var _ =
        rpc.callAfresh(replica.node(), SiteCalls.PING, EMPTY, FRESH_PING_TIMEOUT)
            .thenRun(
                () -> {
                  replica.heard(System.nanoTime());
                  rpc.dropSilentConnections(replica.node());
                });
  }

  private ImmutableSortedSet<String> whereEveryReplica(
      Predicate<Replica> test, Collection<String> sites) {
    ImmutableSortedSet.Builder<String> found = ImmutableSortedSet.naturalOrder();
    for (String site : sites) {
      if (Iterables.all(replicas(site), test::test)) {
        found.add(site);
      }
    }
    return found.build();
  }
}
