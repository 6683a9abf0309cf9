package org.halvern.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Optional;
import org.halvern.cli.cluster.NewSite;
import org.halvern.model.Refusal;
import org.halvern.node.config.ClusterConfig;
import org.halvern.node.config.Names;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "add-site",
    description = {
      "Adds a site to a running network.",
      "On one machine it also lays the site's replicas out and starts them. Over many machines, first"
          + " add them to cluster.yaml and give every host its new bundle."
    })
final class AddSiteCommand extends LedgerCommand {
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

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterConfig config = cluster.config();
    if (config.replicas(site).isEmpty()) {
      layOut(config);
    }
    admin("PUT", null, "sites", site);
    if (config.tls()) {
      out()
          .println(
              "Site "
                  + site
                  + " enters snapshots once it runs. Start its replicas for the first"
                  + " time with: halvern up --dir D --host H --bootstrap");
      return Exit.DONE;
    }
    int exitCode = Halvern.run(out(), err(), "up", "--dir", cluster.directory().root().toString());
    if (exitCode == Exit.DONE) {
      awaitFirstReport();
      out().println("Site " + site + " is in every snapshot from now on.");
    }
    return exitCode;
  }

  private void awaitFirstReport() throws IOException, InterruptedException {
    for (int polls = 0; inLedger().orElseThrow().path("joining").asBoolean(); polls++) {
      if (polls == MOST_POLLS) {
        throw new Refusal(
            Refusal.Kind.UNAVAILABLE,
            "site " + site + " has not reported to the ledger; see 'halvern status'");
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
    if (config.tls()) {
      throw new Refusal(
          Refusal.Kind.BAD_INPUT,
          "cluster.yaml has no site "
              + site
              + "; add its replicas there, run 'halvern bundle', and"
              + " give every host its new bundle first");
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
    NewSite.layOut(cluster.directory(), site, count);
  }
}
