package org.halvern.node;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.halvern.node.config.ClusterConfig;
import org.halvern.node.config.ClusterDirectory;
import org.halvern.node.config.HostConfig;
import org.halvern.node.config.Layout;
import org.jspecify.annotations.Nullable;

/** Lays nodes out on this machine, on ports that are free now. */
public final class LoopbackLayout {
  // Below the range that the kernel hands to outgoing connections, which would otherwise take the
  // port of a node while it is down.
  private static final int FIRST_PORT = 10_000;
  private static final int PORT_COUNT = 22_000;

  /** Shared, since a port that one layout was just given looks free until its node starts. */
  private static final AtomicInteger NEXT_OFFSET =
      new AtomicInteger(ThreadLocalRandom.current().nextInt(PORT_COUNT));

  private LoopbackLayout() {}

  /** Writes the configuration and the secrets into a folder. */
  public static ClusterDirectory create(
      Path root, List<String> sites, int replicas, int ledgers, int gateways) throws IOException {
    ClusterDirectory directory = new ClusterDirectory(root);
    directory.writeConfig(plan(sites, replicas, ledgers, gateways));
    directory.createSecrets();
    return directory;
  }

  public static ClusterConfig plan(List<String> sites, int replicas, int ledgers, int gateways)
      throws IOException {
    return of(null, Set.of()).cluster(new Layout.Shape(sites, replicas, ledgers, gateways), false);
  }

  /**
   * A layout that avoids some ports, even if nothing listens on them now.
   *
   * @param firstPort where to start looking; null for a random place
   */
  public static Layout of(@Nullable Integer firstPort, Set<Integer> reserved) {
    IntStream all =
        firstPort == null
            ? IntStream.range(0, PORT_COUNT)
                .map(_ -> FIRST_PORT + NEXT_OFFSET.getAndIncrement() % PORT_COUNT)
            : IntStream.rangeClosed(firstPort, 65_535);
    PrimitiveIterator.OfInt ports = all.filter(port -> !reserved.contains(port)).iterator();
    return new Layout(_ -> List.of(HostConfig.loopback()), _ -> nextFree(ports), Path.of("data"));
  }

  private static int nextFree(PrimitiveIterator.OfInt ports) throws IOException {
    while (ports.hasNext()) {
      try (var probe = new ServerSocket(ports.nextInt(), 1, InetAddress.getLoopbackAddress())) {
        return probe.getLocalPort();
      } catch (BindException taken) {
        // Try the next one.
      }
    }
    throw new BindException("no free port is left for another node");
  }
}
