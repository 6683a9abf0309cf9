import com.google.common.primitives.Longs;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.halvern.ledger.server.LedgerCluster;
import org.halvern.node.Node;
import org.halvern.node.config.NodeConfig;
import org.halvern.node.config.Role;
import org.halvern.node.rpc.Codec;
import org.halvern.node.rpc.RpcMethod;

/**
 * No ledger. A query raises a fence at every site and reads its position there; until the query has
 * heard from all and lowers the fence, a site commits writes but does not acknowledge them.
 *
 * <p>The cut is consistent: if it has Y, then Y was sent before the fence was lowered, so any X
 * acknowledged before that was committed before the fence went up at X's site.
 *
 * <p>A write waits only for fences that were up when it committed, so overlapping queries cannot
 * starve it. A fence falls by itself after a lease, and its query then fails.
 */
final class FenceCuts implements CutMethod {
  /** The product's target for an incomplete answer, and so the longest that a fence is worth. */
  private static final Duration LEASE = Duration.ofSeconds(2);

  private static final Codec<Long> LONG = new Codec<>(Longs::toByteArray, Longs::fromByteArray);
  private static final RpcMethod<Long, Long> RAISE =
      RpcMethod.unary("fence.v1/Raise", LONG, LONG, Role.GATEWAY);
  private static final RpcMethod<Long, Long> LOWER =
      RpcMethod.unary("fence.v1/Lower", LONG, LONG, Role.GATEWAY);

  private final Node gateway;
  private final Map<String, FencedSite> sites = new HashMap<>();
  private final AtomicLong fenceIds = new AtomicLong();
  private final boolean holdsAcknowledgments;

  /** Without holding acknowledgments this just asks each site, which the checker must catch. */
  FenceCuts(LedgerCluster cluster, List<String> names, boolean holdsAcknowledgments) {
    this.holdsAcknowledgments = holdsAcknowledgments;
    gateway = cluster.node(LedgerCluster.GATEWAY);
    for (String name : names) {
      FencedSite site = new FencedSite();
      sites.put(name, site);
      var server = cluster.node(name + "-1").rpcServer();
      server.handle(RAISE, (id, _) -> CompletableFuture.completedFuture(site.raise(id)));
      server.handle(LOWER, (id, _) -> CompletableFuture.completedFuture(site.lower(id)));
    }
  }

  @Override
  public long write(String name) {
    FencedSite site = sites.get(name);
    long position;
    List<CompletableFuture<Void>> fences;
    synchronized (site) {
      position = ++site.position;
      fences = List.copyOf(site.fences.values());
    }
    if (holdsAcknowledgments) {
      fences.forEach(CompletableFuture::join);
    }
    return position;
  }

  @Override
  public Map<String, Long> cut() {
    long id = fenceIds.incrementAndGet();
    Map<String, CompletableFuture<Long>> replies = callAll(RAISE, id);
    try {
      Map<String, Long> positions = new HashMap<>();
      replies.forEach((site, reply) -> positions.put(site, reply.join()));
      return positions;
    } finally {
      callAll(LOWER, id);
    }
  }

  private Map<String, CompletableFuture<Long>> callAll(RpcMethod<Long, Long> method, long id) {
    Map<String, CompletableFuture<Long>> replies = new HashMap<>();
    for (String site : sites.keySet()) {
      NodeConfig replica = gateway.cluster().replicas(site).getFirst();
      replies.put(site, gateway.rpcClient().callDirect(replica, method, id, LEASE));
    }
    return replies;
  }

  private static final class FencedSite {
    final Map<Long, CompletableFuture<Void>> fences = new ConcurrentHashMap<>();
    long position;

    synchronized long raise(long id) {
      CompletableFuture<Void> fence = new CompletableFuture<>();
      fences.put(id, fence);
      var _ = fence
          .completeOnTimeout(null, LEASE.toMillis(), TimeUnit.MILLISECONDS)
          .thenRun(() -> fences.remove(id));
      return position;
    }

    long lower(long id) {
      CompletableFuture<Void> fence = fences.get(id);
      if (fence != null) {
        fence.complete(null);
      }
      return id;
    }
  }
}
