package org.halvern.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.halvern.model.Refusal;
import org.halvern.node.config.ClusterConfig;
import org.halvern.node.config.ClusterDirectory;
import org.halvern.node.config.HostConfig;
import org.halvern.node.config.Layout;
import org.halvern.node.config.Role;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "layout",
    description = {
      "Writes a first cluster.yaml for a network over several machines.",
      "Nodes are dealt over the hosts in turn, so a site's replicas are on different ones. A HOST"
          + " is a DNS name or IP address, or NAME=ADDRESS. Edit the file freely, then run 'bundle'."
    },
    footer = {"%nExample:", "  halvern layout --dir net --sites north,south --hosts db1,db2,db3"})
final class LayoutCommand extends HalvernCommand {
  @Option(names = "--dir", required = true, paramLabel = "D", description = "The folder to write.")
  private Path root = Path.of("");

  @Mixin private final ShapeOptions shape = new ShapeOptions();

  @Option(
      names = "--hosts",
      required = true,
      split = ",",
      paramLabel = "HOST",
      description = "The machines for site replicas.")
  private List<String> hosts = new ArrayList<>();

  @Option(
      names = "--ledger-hosts",
      split = ",",
      paramLabel = "HOST",
      description = "The machines for the ledger (default: --hosts).")
  private @Nullable List<String> ledgerHosts;

  @Option(
      names = "--gateway-hosts",
      split = ",",
      paramLabel = "HOST",
      description = "The machines for gateways (default: --hosts).")
  private @Nullable List<String> gatewayHosts;

  @Option(
      names = "--first-port",
      paramLabel = "N",
      description = "Each node takes two ports of its host, from here up (default: 7400).")
  private int firstPort = 7400;

  @Option(
      names = "--data-dir",
      paramLabel = "PATH",
      description = "Where each host keeps its nodes' folders (default: data, in its bundle).")
  private Path dataRoot = Path.of("data");

  @Option(
      names = "--bind",
      paramLabel = "ADDRESS",
      description = "Where nodes listen, such as 0.0.0.0 (default: their host's address).")
  private @Nullable String bind;

  @Option(names = "--tls", description = "Uses TLS even if every host is a loopback address.")
  private boolean tls;

  @Override
  public Integer call() throws IOException {
    var directory = new ClusterDirectory(root);
    if (Files.exists(directory.configFile())) {
      throw new Refusal(Refusal.Kind.CONFLICT, directory.configFile() + " exists already");
    }
    Map<String, Integer> portsTaken = new HashMap<>();
    Layout.Ports ports = host -> firstPort + portsTaken.merge(host.address(), 1, Integer::sum) - 1;
    ClusterConfig config;
    try {
      config = new Layout(this::hostsFor, ports, dataRoot).cluster(shape.shape(), tls);
    } catch (IllegalArgumentException badNameOrPort) {
      throw new Refusal(Refusal.Kind.BAD_INPUT, String.valueOf(badNameOrPort.getMessage()));
    }
    directory.writeConfig(config);
    out()
        .printf(
            "Wrote %s: %s on %s. Next: halvern bundle --dir %s --out FOLDER%n",
            directory.configFile(),
            counted(config.nodes().size(), "node"),
            counted(config.hosts().size(), "host"),
            root);
    return Exit.DONE;
  }

  private List<HostConfig> hostsFor(Role role) {
    List<String> named =
        role == Role.LEDGER ? ledgerHosts : role == Role.GATEWAY ? gatewayHosts : null;
    return (named == null ? hosts : named)
        .stream().distinct().map(h -> parseHost(h, bind)).toList();
  }

  /** Reads {@code ADDRESS} or {@code NAME=ADDRESS}. */
  static HostConfig parseHost(String text, @Nullable String bind) {
    int equals = text.indexOf('=');
    String address = text.substring(equals + 1);
    String name = equals < 0 ? text : text.substring(0, equals);
    return new HostConfig(name, address, bind == null ? address : bind);
  }
}
