package org.halvern.site;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.halvern.ledger.server.LedgerNode;
import org.halvern.model.Refusal;
import org.halvern.node.Deadline;
import org.halvern.node.LoopbackLayout;
import org.halvern.node.Node;
import org.halvern.node.NodeRole;
import org.halvern.node.config.ClusterConfig;
import org.halvern.node.config.ClusterDirectory;
import org.halvern.node.config.NodeConfig;
import org.halvern.node.config.Role;
import org.halvern.replication.DiskSpace;
import org.halvern.replication.Replicas;
import org.halvern.storage.MemoryLimit;
import org.halvern.storage.StoreOptions;

/** A real ledger and real sites on loopback ports, all inside the test's process. */
final class TestCluster implements AutoCloseable {
  static final String LEDGER = "ledger-1";
  static final long DISK_BYTES = 1L << 40;

  /** Files of more than 64 events take the bulk path, and 1,000 events fill a segment. */
  static final SiteSettings SMALL =
      new SiteSettings(
          new StoreOptions(64, 1000, 1 << 20, true),
          MemoryLimit.ofThisMachine(),
          64 << 20,
          4,
          Duration.ofMinutes(1),
          Duration.ofHours(1));

  private static final Duration PATIENCE = Duration.ofSeconds(60);

  final ClusterDirectory directory;
  volatile ClusterConfig config;

  /** The room that the sites' replicas see on their disk. */
  final AtomicLong freeBytes = new AtomicLong(DISK_BYTES);

  /** The nodes, of any role, that see no room at all. */
  final Set<String> fullDisks = ConcurrentHashMap.newKeySet();

  /** Run whenever a site's replica looks at its disk, which a test can thus make slow. */
  volatile Runnable atDisk = () -> {};

  private final SiteSettings settings;
  private final Map<String, Node> running = new ConcurrentHashMap<>();
  private final Map<String, SiteNode> sites = new ConcurrentHashMap<>();
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  TestCluster(Path root, List<String> siteNames, int replicas, SiteSettings settings)
      throws Exception {
    this(root, siteNames, replicas, 1, settings);
  }

  TestCluster(Path root, List<String> siteNames, int replicas, int ledgers, SiteSettings settings)
      throws Exception {
    this.directory = LoopbackLayout.create(root, siteNames, replicas, ledgers, 1);
    this.config = directory.readConfig();
    this.settings = settings;
    for (NodeConfig node : config.nodes()) {
      if (node.role() != Role.GATEWAY) {
        Replicas.bootstrap(directory.dataDir(node));
        start(node.name());
      }
    }
    for (String site : siteNames) {
      leaderOf(site);
      config.replicas(site).forEach(replica -> awaitServing(replica.name()));
    }
  }

  void start(String... names) throws IOException {
    for (String name : names) {
      LongSupplier room = node(name).role() == Role.LEDGER ? () -> DISK_BYTES : this::lookAtDisk;
      DiskSpace disk =
          new DiskSpace(DISK_BYTES, () -> fullDisks.contains(name) ? 0 : room.getAsLong());
      NodeRole role =
          node(name).role() == Role.LEDGER
              ? context -> LedgerNode.start(context, disk)
              : context ->
                  sites.merge(name, new SiteNode(context, settings, disk), (_, next) -> next);
      running.put(name, Node.start(directory, name, role));
    }
  }

  private long lookAtDisk() {
    atDisk.run();
    return freeBytes.get();
  }

  /** Adds nodes to the configuration, up to five in each site and in the ledger. */
  void growToFive() throws IOException {
    List<NodeConfig> nodes = new ArrayList<>(config.nodes());
    LoopbackLayout.plan(config.sites(), 5, 5, 1).nodes().stream()
        .filter(node -> config.node(node.name()).isEmpty())
        .forEach(nodes::add);
    configure(nodes);
  }

  /** Takes nodes out of the configuration. */
  void remove(String... names) throws IOException {
    configure(
        config.nodes().stream().filter(node -> !List.of(names).contains(node.name())).toList());
  }

  void configure(List<NodeConfig> nodes) throws IOException {
    config = config.withLayout(config.hosts(), nodes);
    directory.writeConfig(config);
    running.values().forEach(node -> node.config().refresh());
  }

  void stop(String... names) {
    for (String name : names) {
      running.remove(name).close();
    }
  }

  Path dataDir(String name) {
    return directory.dataDir(node(name));
  }

  /** It is in force at that replica when this returns. */
  void setHospitalFile(String replica, String text) {
    try {
      ClusterDirectory.writePrivately(directory.hospitalFile(node(replica).requireSite()), text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    running.get(replica).hospitalFile().refresh();
  }

  SiteNode site(String name) {
    return sites.get(name);
  }

  NodeClient at(String name) {
    try {
      return new NodeClient(http, config.url(node(name)), directory.readAdminToken());
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  String leaderOf(String site) {
    Callable<Optional<String>> leader =
        () ->
            config.replicas(site).stream()
                .map(NodeConfig::name)
                .filter(name -> running.containsKey(name))
                .filter(name -> at(name).status().path("leader").asBoolean())
                .findAny();
    return found("site " + site + " has a leader", leader);
  }

  List<String> followersOf(String site) {
    String leader = leaderOf(site);
    return config.replicas(site).stream()
        .map(NodeConfig::name)
        .filter(name -> !name.equals(leader))
        .toList();
  }

  void awaitServing(String name) {
    eventually(name + " serves", () -> at(name).send("GET", "/ready", "").status() == 200);
  }

  static <T> T found(String what, Callable<Optional<T>> search) {
    List<T> results = new ArrayList<>();
    eventually(what, () -> search.call().map(results::add).isPresent());
    return results.getFirst();
  }

  static void eventually(String what, Callable<Boolean> condition) {
    Deadline deadline = Deadline.after(PATIENCE);
    try {
      while (!holds(condition)) {
        assertThat(deadline.passed()).as("gave up waiting until " + what).isFalse();
        Thread.sleep(25);
      }
    } catch (Exception e) {
      throw new AssertionError("while waiting until " + what, e);
    }
  }

  private static boolean holds(Callable<Boolean> condition) throws Exception {
    try {
      return condition.call();
    } catch (Refusal notYet) {
      return false;
    }
  }

  @Override
  public void close() {
    http.shutdownNow();
    running.values().parallelStream().forEach(Node::close);
  }

  private NodeConfig node(String name) {
    return config.node(name).orElseThrow();
  }
}
