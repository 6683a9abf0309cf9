package org.halvern.node;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import org.halvern.node.config.ClusterConfig;
import org.halvern.node.config.ClusterDirectory;
import org.halvern.node.config.HostConfig;
import org.halvern.node.config.NodeConfig;
import org.halvern.node.config.Role;
import org.jspecify.annotations.Nullable;

/**
 * Lays a new cluster out on this machine. Its nodes are {@code ledger-1}, {@code gateway-1} and
 * {@code SITE-1}, and so on upwards.
 */
public final class LoopbackLayout {
  // Below the range that the kernel hands to outgoing connections, which would otherwise take the
  // port of a node while it is down.
  private static final int FIRST_PORT = 10_000;
  private static final int PORT_COUNT = 22_000;

  private final List<NodeConfig> nodes = new ArrayList<>();
  private final int firstOffset = ThreadLocalRandom.current().nextInt(PORT_COUNT);
  private int portsTried;

  private LoopbackLayout() {}

  /** Writes the configuration and the secrets into a folder. */
  public static ClusterDirectory create(
      Path root, List<String> sites, int replicas, int ledgers, int gateways) throws IOException {
    ClusterDirectory directory = new ClusterDirectory(root);
    directory.writeConfig(plan(sites, replicas, ledgers, gateways));
    directory.createSecrets();
    return directory;
  }

  /** A layout on ports that are free now. */
  public static ClusterConfig plan(List<String> sites, int replicas, int ledgers, int gateways)
      throws IOException {
    LoopbackLayout layout = new LoopbackLayout();
    layout.add(Role.LEDGER, null, ledgers);
    layout.add(Role.GATEWAY, null, gateways);
    for (String site : sites) {
      layout.add(Role.SITE, site, replicas);
    }
    return new ClusterConfig(
        UUID.randomUUID().toString(), false, List.of(HostConfig.loopback()), layout.nodes);
  }

  private void add(Role role, @Nullable String site, int count) throws IOException {
    for (int number = 1; number <= count; number++) {
      String name = (site == null ? role.label() : site) + "-" + number;
      int http = freePort();
      int rpc = freePort();
      nodes.add(
          new NodeConfig(
              name, role, site, HostConfig.loopback(), http, rpc, Path.of("data", name), 0, 0));
    }
  }

  private int freePort() throws IOException {
    while (portsTried < PORT_COUNT) {
      int port = FIRST_PORT + (firstOffset + portsTried++) % PORT_COUNT;
      try (ServerSocket probe = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
        return probe.getLocalPort();
      } catch (BindException taken) {
        // Try the next one.
      }
    }
    throw new BindException("no free port is left for another node");
  }
}
