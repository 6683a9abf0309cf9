package org.halvern.cli.load;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import org.halvern.cli.common.ClusterOptions;
import org.halvern.cli.common.ExitCode;
import org.halvern.cli.common.HalvernCommand;
import org.halvern.client.HalvernClient;
import org.halvern.client.SiteSource;
import org.halvern.model.Refusal;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "unload",
    description = {
      "Retracts all that a site has from one source, in one version.",
      "Older snapshots keep the events until they expire. The site then erases them."
    })
public final class UnloadCommand extends HalvernCommand {
  @Mixin private final ClusterOptions cluster = new ClusterOptions();

  @Option(names = "--site", required = true, paramLabel = "S", description = "The site.")
  private String site = "";

  @Option(
      names = "--source",
      required = true,
      paramLabel = "NAME",
      description = "The source, as its load named or printed it.")
  private String source = "";

  @Override
  public Integer call() throws IOException {
    try (HalvernClient client = cluster.client()) {
      var atSite = new SiteSource(client, site, source);
      SiteSource.Unloaded unloaded = atSite.unload();
      KeptSource.forget(cluster.directory().sourcesDir(), atSite, err());
      out()
          .printf(
              "Removed %s of the source %s; site %s is at version %d.%n",
              counted(unloaded.removed(), "event"), source, site, unloaded.version());
      unloaded.remarks().forEach(remark -> out().println(printable(remark)));
      out()
          .println(
              "Older snapshots hold them until they expire, in 7 days or by 'halvern snapshots expire'; the site then erases them. Backups made before that keep them.");
      printPins(client);
    }
    return ExitCode.DONE;
  }

  /**
   * A site keeps all its versions from the oldest pinned one on, so every pin stands in the way.
   */
  private void printPins(HalvernClient client) {
    try {
      for (JsonNode pin : client.callLedger("GET", "/v1/admin/ledger", null).path("pins")) {
        out()
            .printf(
                "The pin on snapshot %s keeps them until it is released. %s%n",
                pin.path("snapshot").asText(), printable(pin.path("note").asText()));
      }
    } catch (Refusal refusal) {
      out()
          .printf(
              "A pinned snapshot keeps them too. An admin sees the pins with 'halvern snapshots show' (%s).%n",
              refusal.getMessage());
    }
  }
}
