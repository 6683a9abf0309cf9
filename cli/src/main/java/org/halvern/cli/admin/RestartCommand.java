package org.halvern.cli.admin;

import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import org.halvern.cli.cluster.ClusterHealth;
import org.halvern.cli.cluster.Inspector;
import org.halvern.cli.cluster.NodeProcesses;
import org.halvern.cli.cluster.Startup;
import org.halvern.cli.common.ClusterOptions;
import org.halvern.cli.common.ExitCode;
import org.halvern.cli.common.HalvernCommand;
import org.halvern.model.Refusal;
import org.halvern.node.config.ClusterConfig;
import org.halvern.node.config.NodeConfig;
import org.halvern.node.config.Role;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "restart",
    description = {
      "Restarts this machine's nodes in turn, while queries and writes go on.",
      "A node is stopped only while all that can stand in for it are serving. Nodes come back on"
          + " the release that runs this command, so it also upgrades from 0.6.0: sites go first, then gateways, and then the ledger."
    })
public final class RestartCommand extends HalvernCommand {
  /** A node can serve the earlier release's nodes of the roles after its own. */
  private static final List<Role> UPGRADE_ORDER = List.of(Role.SITE, Role.GATEWAY, Role.LEDGER);

  @Mixin private final ClusterOptions cluster = new ClusterOptions();
  @Mixin private final NodeSelection selection = new NodeSelection();

  @Option(
      names = "--allow-outage",
      description = "Also restarts nodes whose group is too small to do without them.")
  private boolean allowOutage;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long to wait for each node (default: ${DEFAULT-VALUE}).")
  private int timeoutSeconds = 120;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (Inspector inspector = cluster.inspector()) {
      List<NodeConfig> nodes =
          selection.onThisMachine(inspector.config()).stream()
              .sorted(Comparator.comparingInt(node -> UPGRADE_ORDER.indexOf(node.role())))
              .toList();
      if (!allowOutage) {
        nodes.forEach(node -> requireSpare(inspector.config(), node));
      }
      var processes = new NodeProcesses(inspector.directory(), inspector.config());
      Duration limit = Duration.ofSeconds(timeoutSeconds);
      for (int i = 0; i < nodes.size(); i++) {
        NodeConfig node = nodes.get(i);
        awaitGroup(inspector, node, limit, "was left running");
        processes.stop(List.of(node));
        new Startup(inspector, List.of(node), limit).launch(_ -> {});
        awaitGroup(inspector, node, limit, "was restarted");
        out().printf("Restarted %s (%d of %d)%n", node.name(), i + 1, nodes.size());
      }
    }
    return ExitCode.DONE;
  }

  private static void requireSpare(ClusterConfig config, NodeConfig node) {
    int size = config.groupOf(node).size();
    if (size < node.role().fewestToSpareOne()) {
      throw new Refusal(
          Refusal.Kind.CONFLICT,
          "with only %s, %s cannot work without %s; add --allow-outage to restart it all the same"
              .formatted(counted(size, "node"), node.group(), node.name()));
    }
  }

  private static void awaitGroup(
      Inspector inspector, NodeConfig node, Duration limit, String consequence)
      throws InterruptedException {
    ClusterHealth health =
        inspector.await(inspector.config().groupOf(node), group -> group.canSpare(node), limit);
    if (!health.canSpare(node)) {
      throw new Refusal(
          Refusal.Kind.UNAVAILABLE,
          "stopping here: %s %s, and not all of %s serves:%n  %s"
              .formatted(
                  node.name(),
                  consequence,
                  node.group(),
                  String.join(System.lineSeparator() + "  ", health.problems())));
    }
  }
}
