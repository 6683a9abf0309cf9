package org.halvern.cli.cluster;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.halvern.model.Refusal;
import org.halvern.node.LoopbackLayout;
import org.halvern.node.config.ClusterConfig;
import org.halvern.node.config.ClusterDirectory;
import org.halvern.node.config.NodeConfig;
import org.halvern.node.config.Role;

/** Lays one more site out in a one-machine cluster. */
public final class NewSite {
  private NewSite() {}

  /** Only for a site that the ledger has never known: its replicas become founders. */
  public static void layOut(ClusterDirectory directory, String site, int replicas)
      throws IOException {
    PortRegistry.ofThisUser()
        .register(
            directory,
            reserved -> {
              ClusterConfig config = directory.readConfig();
              Set<Integer> taken = new HashSet<>(reserved);
              config
                  .nodes()
                  .forEach(node -> taken.addAll(List.of(node.httpPort(), node.rpcPort())));
              List<NodeConfig> added =
                  LoopbackLayout.of(null, taken).group(Role.SITE, site, replicas);
              for (NodeConfig node : added) {
                if (config.node(node.name()).isPresent()) {
                  throw new Refusal(
                      Refusal.Kind.BAD_INPUT,
                      "there is a node named "
                          + node.name()
                          + " already; give the site another name");
                }
              }
              List<NodeConfig> nodes = new ArrayList<>(config.nodes());
              nodes.addAll(added);
              Bootstrap.found(directory, added);
              directory.writeConfig(
                  new ClusterConfig(config.id(), config.tls(), config.hosts(), nodes));
            });
  }
}
