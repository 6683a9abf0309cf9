package org.halvern.node.rpc;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.halvern.node.Problem;
import org.halvern.node.config.ClusterConfig;
import org.halvern.node.config.Group;
import org.halvern.node.config.HostConfig;
import org.halvern.node.config.HttpProxy;
import org.halvern.node.config.NodeConfig;
import org.halvern.node.config.Role;
import org.halvern.node.work.NodeThreads;
import org.jspecify.annotations.Nullable;

/**
 * The threads and credentials that a node's RPC server and client share.
 *
 * <p>One watchdog thread keeps every deadline. It ticks each second, and a call wakes it only if it
 * falls due sooner, so most calls cost it nothing. Silence is counted in its ticks, not by the
 * clock, so a process that was itself paused does not blame its peers.
 */
public final class Transport implements AutoCloseable {
  private static final long TICK_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** One end of a connection, as the watchdog sees it. Its methods must not block. */
  interface Watched {
    void tick();

    /**
     * Ends the calls that are due, and returns the earlier of {@code next} and its next deadline.
     */
    default long expire(long now, long next) {
      return next;
    }

    void close();
  }

  final PeerSecurity security;
  final CongestionControl congestionControl;

  /**
   * For reading and writing sockets: a virtual thread would need a second wake-up for each read.
   */
  final Executor socketThreads = NodeThreads.pool("rpc-");

  final Executor virtualThreads = Thread::startVirtualThread;
  private final Set<Watched> watched = ConcurrentHashMap.newKeySet();

  /** By the peer's name. One that is no longer called drops out. */
  private final Cache<String, Problem> refusals =
      CacheBuilder.newBuilder().expireAfterWrite(Duration.ofSeconds(30)).build();

  private final Thread watchdog;
  private volatile long nextWake = System.nanoTime() + TICK_NANOS;
  private volatile boolean closed;
  private volatile @Nullable SpareConnections spares;
  private volatile Supplier<Optional<HttpProxy>> proxy = Optional::empty;

  /** It dials every node directly. */
  public Transport(PeerSecurity security) {
    this(security, CongestionControl.bbr());
  }

  Transport(PeerSecurity security, CongestionControl congestionControl) {
    this.security = security;
    this.congestionControl = congestionControl;
    this.watchdog =
        Thread.ofPlatform().name("rpc-watchdog").daemon().start(NodeThreads.vital(this::keepWatch));
  }

  /** Makes it a hub node's, which calls outbound replicas over the connections that they offer. */
  public SpareConnections takeOffers(NodeConfig self, Supplier<ClusterConfig> cluster) {
    SpareConnections taken = new SpareConnections(this, Group.of(cluster.get(), self), cluster);
    spares = taken;
    return taken;
  }

  /** Makes it a replica's, which dials the hub through whichever proxy its hospital names. */
  public void reachHubThrough(Supplier<Optional<HttpProxy>> hospitalsProxy) {
    proxy = hospitalsProxy;
  }

  @Nullable SpareConnections spares() {
    return spares;
  }

  Optional<HttpProxy> proxyTo(NodeConfig node) {
    return node.role() == Role.SITE ? Optional.empty() : proxy.get();
  }

  /** One that nobody else uses. It has yet to be greeted, and perhaps to be begun. */
  Connection connectionTo(NodeConfig node) {
    SpareConnections offered = spares;
    return offered != null && node.host().outbound()
        ? offered.take(node)
        : new Connection(this, node, new Dialler(this, node));
  }

  /** What keeps this node's connections from working, or from working at their speed. */
  public List<Problem> problems(ClusterConfig cluster) {
    List<Problem> problems = new ArrayList<>(refusals());
    if (!HostConfig.areOneMachine(cluster.hosts())) {
      congestionControl.problem().ifPresent(problems::add);
    }
    return problems;
  }

  /** Why peers that are up, and were called lately, would not connect: one of each cause. */
  private List<Problem> refusals() {
    Map<Problem.Cause, Problem> first = new EnumMap<>(Problem.Cause.class);
    new TreeMap<>(refusals.asMap())
        .values()
        .forEach(problem -> first.putIfAbsent(problem.cause(), problem));
    return List.copyOf(first.values());
  }

  void noteFailure(NodeConfig peer, Problem problem) {
    if (problem.cause() != Problem.Cause.UNREACHABLE) {
      refusals.put(peer.name(), problem);
    }
  }

  void noteAccepted(NodeConfig peer) {
    refusals.invalidate(peer.name());
  }

  void watch(Watched connection) {
    watched.add(connection);
    if (closed) {
      connection.close();
    }
  }

  /** Those that others have dialled, and those that this node has offered. */
  Stream<ServedConnection> served() {
    return watched.stream()
        .filter(ServedConnection.class::isInstance)
        .map(ServedConnection.class::cast);
  }

  void forget(Watched connection) {
    watched.remove(connection);
  }

  /** Call it after the deadline has been put where {@link Watched#expire} finds it. */
  void wakeBy(long deadlineNanos) {
    if (deadlineNanos - nextWake < 0) {
      LockSupport.unpark(watchdog);
    }
  }

  @Override
  public void close() {
    closed = true;
    LockSupport.unpark(watchdog);
    watched.forEach(Watched::close);
  }

  private void keepWatch() {
    long nextTick = nextWake;
    while (!closed) {
      long now = System.nanoTime();
      if (now - nextTick >= 0) {
        nextTick = now + TICK_NANOS;
        watched.forEach(Watched::tick);
      }
      // Published first, so that a deadline which the scan misses leaves a wake-up behind.
      nextWake = nextTick;
      long next = nextTick;
      for (Watched connection : watched) {
        next = connection.expire(now, next);
      }
      nextWake = next;
      LockSupport.parkNanos(next - System.nanoTime());
    }
  }
}
