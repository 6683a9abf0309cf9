package org.halvern.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.FluentIterable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.halvern.cli.cluster.Bootstrap;
import org.halvern.cli.cluster.Inspector;
import org.halvern.cli.cluster.SiteLayout;
import org.halvern.cli.cluster.Startup;
import org.halvern.cli.common.ExitCode;
import org.halvern.cli.common.ProgressDisplay;
import org.halvern.model.Refusal;
import org.halvern.node.config.ClusterConfig;
import org.halvern.node.config.HostConfig;
import org.halvern.node.config.Names;
import org.halvern.node.config.NodeConfig;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "add-site",
    description = {
      "Adds a site to a running network.",
      "On one machine it lays the site's replicas out and starts them. Over many machines, run it"
          + " with --hosts to lay them out, hand the bundles out, and run it again without."
    })
public final class AddSiteCommand extends LedgerCommand {
  private static final int MOST_REPLICAS = 9;
  private static final int POLL_MILLIS = 200;
  private static final int MOST_POLLS = 300;

  @Option(names = "--site", required = true, paramLabel = "S", description = "The new site's name.")
  private String site = "";

  @Option(
      names = "--replicas",
      paramLabel = "N",
      description = "Nodes to lay out (default: as many as the first site has).")
  private @Nullable Integer replicas;

  @Option(
      names = "--hosts",
      split = ",",
      paramLabel = "HOST",
      description = "The site's machines: names in cluster.yaml, or new ones as for 'layout'.")
  private List<String> hosts = new ArrayList<>();

  @Mixin private final PlacementOptions placement = new PlacementOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterConfig config = cluster.config();
    if (config.replicas(site).isEmpty()) {
      layOut(config);
    } else if (!hosts.isEmpty()) {
      throw new Refusal(
          Refusal.Kind.CONFLICT, "cluster.yaml has site " + site + " already; leave --hosts out");
    }
    if (!hosts.isEmpty()) {
      out()
          .printf(
              "Laid site %1$s out in cluster.yaml. Run 'halvern bundle', give every host its new bundle, and then run:%n"
                  + "  halvern add-site --dir %2$s --site %1$s%n",
              site, cluster.directory().root());
      return ExitCode.DONE;
    }
    if (inLedger().isEmpty()) {
      Bootstrap.requireNoOtherData(cluster.directory(), config, config.replicas(site));
    }
    admin("PUT", null, "sites", site);
    if (config.tls()) {
      out().println("Site " + site + " enters snapshots once it runs. For its first start, run:");
      for (NodeConfig node : config.replicas(site)) {
        out()
            .printf(
                "  on %s: halvern up --dir BUNDLE --node %s --bootstrap%n",
                node.host().name(), node.name());
      }
      return ExitCode.DONE;
    }
    // Only its own nodes: any other that is stopped may be meant to stay so.
    List<NodeConfig> nodes = cluster.config().replicas(site);
    try (Inspector inspector = cluster.inspector();
        var progress = ProgressDisplay.of(err(), "Starting nodes", nodes.size())) {
      new Startup(inspector, nodes, Startup.usualLimit(nodes)).launch(progress::add);
    }
    awaitFirstReport();
    out().println("Site " + site + " is in every snapshot from now on.");
    return ExitCode.DONE;
  }

  private void awaitFirstReport() throws IOException, InterruptedException {
    for (int polls = 0; inLedger().orElseThrow().path("joining").asBoolean(); polls++) {
      if (polls == MOST_POLLS) {
        throw new Refusal(
            Refusal.Kind.UNAVAILABLE,
            "site "
                + site
                + " is added, and joins by itself once it and most other sites are up; see 'halvern status'");
      }
      Thread.sleep(POLL_MILLIS);
    }
  }

  private Optional<JsonNode> inLedger() throws IOException {
    return admin("GET", null, "ledger")
        .path("sites")
        .valueStream()
        .filter(known -> known.path("site").asText().equals(site))
        .findAny();
  }

  private void layOut(ClusterConfig config) throws IOException {
    try {
      Names.check("site name", site);
    } catch (IllegalArgumentException e) {
      throw new Refusal(Refusal.Kind.BAD_INPUT, printable(String.valueOf(e.getMessage())));
    }
    if (config.tls() == hosts.isEmpty()) {
      throw new Refusal(
          Refusal.Kind.BAD_INPUT,
          config.tls()
              ? "name the machines for site " + site + " with --hosts"
              : "this cluster is on one machine and has no TLS; leave --hosts out");
    }
    int count = replicas == null ? config.replicas(config.sites().getFirst()).size() : replicas;
    if (count < 1 || count > MOST_REPLICAS) {
      throw new Refusal(Refusal.Kind.BAD_INPUT, "--replicas must be from 1 to " + MOST_REPLICAS);
    }
    if (inLedger().isPresent()) {
      throw new Refusal(
          Refusal.Kind.CONFLICT,
          "the network has had a site named " + site + "; choose another name");
    }
    if (hosts.isEmpty()) {
      SiteLayout.addOnThisMachine(cluster.directory(), site, count);
      return;
    }
    try {
      List<HostConfig> machines =
          hosts.stream().map(text -> host(config, text)).distinct().toList();
      if (!HostConfig.areOneMachine(
          Stream.concat(config.hosts().stream(), machines.stream()).toList())) {
        placement.requireSpread(
            "site " + site, FluentIterable.from(machines).cycle().limit(count).toList());
      }
      SiteLayout.addOnHosts(cluster.directory(), site, count, machines);
    } catch (IllegalArgumentException badNameOrPort) {
      throw new Refusal(
          Refusal.Kind.BAD_INPUT, printable(String.valueOf(badNameOrPort.getMessage())));
    }
  }

  private static HostConfig host(ClusterConfig config, String text) {
    return config.hosts().stream()
        .filter(known -> known.name().equals(text) || known.address().equals(text))
        .findFirst()
        .orElseGet(() -> LayoutCommand.parseHost(text, null));
  }
}
