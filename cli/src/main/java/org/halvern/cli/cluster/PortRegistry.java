package org.halvern.cli.cluster;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.halvern.node.config.ClusterDirectory;
import org.halvern.node.config.ConfigException;
import org.halvern.node.config.NodeConfig;

/**
 * This user's clusters on this machine, as links to their folders. Probing shows only the ports in
 * use now; the links keep a new cluster off those of one that is stopped or still starting.
 */
record PortRegistry(Path folder) {
  /** Writes a new cluster's configuration, with none of the reserved ports. */
  interface Creation {
    void run(Set<Integer> reservedPorts) throws IOException;
  }

  static PortRegistry ofThisUser() {
    return new PortRegistry(Path.of(System.getProperty("user.home"), ".cache/halvern/clusters"));
  }

  /** Runs one creation at a time, across processes. Without a writable home, just runs it. */
  void register(ClusterDirectory cluster, Creation creation) throws IOException {
    if (!folder.toFile().mkdirs() && !Files.isWritable(folder)) {
      creation.run(Set.of());
      return;
    }
    synchronized (PortRegistry.class) {
      try (FileChannel lock = FileChannel.open(folder.resolve("lock"), CREATE, WRITE)) {
        lock.lock();
        creation.run(reservedPorts());
        Files.createSymbolicLink(folder.resolve(UUID.randomUUID().toString()), cluster.root());
      }
    }
  }

  private Set<Integer> reservedPorts() throws IOException {
    Set<Integer> ports = new HashSet<>();
    try (Stream<Path> entries = Files.list(folder)) {
      for (Path link : entries.filter(Files::isSymbolicLink).toList()) {
        try {
          for (NodeConfig node : new ClusterDirectory(link).readConfig().nodes()) {
            ports.addAll(List.of(node.httpPort(), node.rpcPort()));
          }
        } catch (ConfigException gone) {
          Files.delete(link);
        }
      }
    }
    return ports;
  }
}
