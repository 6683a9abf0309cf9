package org.halvern.node;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.halvern.node.auth.LiveTls;
import org.halvern.node.auth.TokenFiles;
import org.halvern.node.config.ClusterDirectory;
import org.halvern.node.config.ConfigException;
import org.halvern.node.config.Group;
import org.halvern.node.config.LiveConfig;
import org.halvern.node.config.LiveHospitalFile;
import org.halvern.node.config.NodeConfig;
import org.halvern.node.config.Role;
import org.halvern.node.http.HospitalVeto;
import org.halvern.node.http.HttpServer;
import org.halvern.node.rpc.Offers;
import org.halvern.node.rpc.PeerSecurity;
import org.halvern.node.rpc.RpcClient;
import org.halvern.node.rpc.RpcServer;
import org.halvern.node.rpc.SpareConnections;
import org.halvern.node.rpc.Transport;
import org.halvern.node.work.NodeThreads;
import org.halvern.node.work.Scheduler;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One running node: a role, with its ports open. It keeps no global state, so tests run many. */
public final class Node implements NodeContext, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);

  private final ClusterDirectory directory;
  private final LiveConfig config;
  private final NodeConfig self;
  private final BooleanSupplier warm;
  private final Optional<LiveTls> tls;
  private final Transport transport;
  private final RpcServer rpcServer;
  private final RpcClient rpcClient;
  private final TokenFiles tokenFiles;
  private final Optional<LiveHospitalFile> hospitalFile;

  /** A hub node has the first, and a replica the second. */
  private final Optional<SpareConnections> spares;

  private final Optional<Offers> offers;
  private final HttpServer http;
  private final Scheduler scheduler = new Scheduler(Runtime.getRuntime().availableProcessors());
  private final PrometheusMeterRegistry metrics =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final List<Runnable> beforeScrapes = new CopyOnWriteArrayList<>();
  private final ScheduledThreadPoolExecutor timer =
      new ScheduledThreadPoolExecutor(1, Thread.ofPlatform().name("timer").daemon().factory());
  private volatile Supplier<NodeStatus> status =
      () -> NodeStatus.of(NodeStatus.State.STARTING, false);
  private @Nullable AutoCloseable role;
  private @Nullable DataFolder folder;

  private Node(ClusterDirectory directory, String name, BooleanSupplier warm) throws IOException {
    this.warm = warm;
    metrics.config().meterFilter(new LatencyBuckets());
    this.directory = directory;
    this.config = new LiveConfig(directory.configFile());
    this.self =
        config
            .current()
            .node(name)
            .orElseThrow(
                () -> new ConfigException(directory.configFile() + " has no node named " + name));
    this.tls =
        config.current().tls() ? Optional.of(new LiveTls(directory, name)) : Optional.empty();
    this.hospitalFile =
        Optional.ofNullable(self.site()).map(directory::hospitalFile).map(LiveHospitalFile::new);
    this.tokenFiles = new TokenFiles(directory);
    var veto = hospitalFile.map(file -> new HospitalVeto(self.requireSite(), file));
    this.http = new HttpServer(self, tls, tokenFiles, veto, metrics);
    PeerSecurity security =
        tls.isPresent()
            ? new PeerSecurity.MutualTls(tls.get())
            : new PeerSecurity.SharedSecret(name, directory.readClusterSecret());
    this.transport = new Transport(security);
    this.rpcServer = new RpcServer(transport, self, config::current);
    this.rpcClient = new RpcClient(transport, Group.of(config.current(), self));
    if (self.role() == Role.SITE) {
      transport.reachHubThrough(() -> hospitalFile.flatMap(file -> file.current().proxy()));
      hospitalFile.ifPresent(file -> file.onChange(() -> obeyPause(file)));
      this.spares = Optional.empty();
      this.offers = Optional.of(new Offers(transport, rpcServer, self, config::current));
    } else {
      this.spares = Optional.of(transport.takeOffers(self, config::current));
      this.offers = Optional.empty();
    }
    timer.setRemoveOnCancelPolicy(true);
  }

  /** Starts the named node of a cluster, and returns once its ports are open. */
  public static Node start(ClusterDirectory directory, String name, NodeRole role)
      throws IOException {
    return start(directory, name, role, () -> true);
  }

  /** Likewise, for a node that says that it is starting until it is {@linkplain #isWarm warm}. */
  public static Node start(
      ClusterDirectory directory, String name, NodeRole role, BooleanSupplier warm)
      throws IOException {
    Node node = new Node(directory, name, warm);
    try {
      node.run(role);
      return node;
    } catch (IOException | RuntimeException e) {
      node.close();
      throw e;
    }
  }

  private void run(NodeRole starter) throws IOException {
    folder = DataFolder.open(directory.dataDir(self), Group.of(cluster(), self));
    rpcServer.bind();
    switch (self.role()) {
      case GATEWAY -> folder.labelWithoutHistory();
      case LEDGER -> AddressCheck.serve(this);
      case SITE -> {}
    }
    new StatusRoutes(this, this::status, metrics, beforeScrapes).addTo(http);
    role = starter.start(this);
    rpcServer.start();
    offers.ifPresent(Offers::start);
    http.start();
    var _ =
        timer.scheduleWithFixedDelay(
            NodeThreads.repeatable(this::refreshConfig), 1, 1, TimeUnit.SECONDS);
    LOG.info("{} listens at {}", self.name(), cluster().url(self));
  }

  private NodeStatus status() {
    NodeStatus said =
        status
            .get()
            .with(offers.map(Offers::problems).orElse(List.of()))
            .with(transport.problems(cluster()));
    return said.state() == NodeStatus.State.SERVING && !isWarm()
        ? new NodeStatus(NodeStatus.State.STARTING, said.leader(), said.problems(), said.details())
        : said;
  }

  /** Later calls are refused by their handlers. This stops all that was let through before. */
  private void obeyPause(LiveHospitalFile file) {
    if (file.current().pause().isPresent()) {
      rpcServer.resetConnectionsOf(Role.GATEWAY);
    }
  }

  private void refreshConfig() {
    try {
      hospitalFile.ifPresent(LiveHospitalFile::refresh);
      tokenFiles.refresh();
      tls.ifPresent(LiveTls::refresh);
      config.refresh();
    } catch (RuntimeException e) {
      LOG.error("Could not act on the new configuration", e);
    }
  }

  @Override
  public NodeConfig self() {
    return self;
  }

  @Override
  public ClusterDirectory directory() {
    return directory;
  }

  @Override
  public LiveConfig config() {
    return config;
  }

  @Override
  public DataFolder dataFolder() {
    return Objects.requireNonNull(folder);
  }

  @Override
  public RpcServer rpcServer() {
    return rpcServer;
  }

  @Override
  public RpcClient rpcClient() {
    return rpcClient;
  }

  @Override
  public HttpServer http() {
    return http;
  }

  @Override
  public MeterRegistry metrics() {
    return metrics;
  }

  @Override
  public void beforeEachScrape(Runnable task) {
    beforeScrapes.add(NodeThreads.repeatable(task));
  }

  @Override
  public Scheduler scheduler() {
    return scheduler;
  }

  @Override
  public ScheduledExecutorService timer() {
    return timer;
  }

  @Override
  public Optional<LiveTls> tls() {
    return tls;
  }

  @Override
  public boolean isWarm() {
    return warm.getAsBoolean() && spares.filter(SpareConnections::areAwaited).isEmpty();
  }

  @Override
  public void awaitOutboundReplicas() {
    spares.ifPresent(SpareConnections::await);
  }

  @Override
  public LiveHospitalFile hospitalFile() {
    return hospitalFile.orElseThrow();
  }

  @Override
  public void reportStatus(Supplier<NodeStatus> source) {
    status = source;
  }

  @Override
  public synchronized void close() {
    http.close();
    offers.ifPresent(Offers::close);
    rpcServer.close();
    try {
      if (role != null) {
        role.close();
      }
    } catch (Exception e) {
      LOG.error("{} did not stop cleanly", self.name(), e);
    }
    role = null;
    scheduler.close();
    rpcClient.close();
    timer.shutdownNow();
    transport.close();
    metrics.close();
    try {
      if (folder != null) {
        folder.close();
      }
    } catch (IOException e) {
      LOG.error("{} did not release its folder", self.name(), e);
    }
  }
}
