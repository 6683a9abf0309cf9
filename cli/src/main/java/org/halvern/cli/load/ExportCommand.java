package org.halvern.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Reader;
import org.halvern.cli.common.ClusterOptions;
import org.halvern.cli.common.ExitCode;
import org.halvern.cli.common.HalvernCommand;
import org.halvern.cli.common.ProgressDisplay;
import org.halvern.client.HalvernClient;
import org.halvern.model.Refusal;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "export",
    description = {
      "Prints a site's live events as an event file, with ids and revisions.",
      "It is for the site's own staff. The file is whole only if the exit code is 0."
    })
public final class ExportCommand extends HalvernCommand {
  @Mixin private final ClusterOptions cluster = new ClusterOptions();

  @Option(names = "--site", required = true, paramLabel = "S", description = "The site.")
  private String site = "";

  @Option(
      names = "--snapshot",
      paramLabel = "ID",
      description = "Exports this earlier snapshot, not the newest.")
  private @Nullable String snapshot;

  @Option(
      names = "--node",
      paramLabel = "NAME",
      description = "Exports whatever this replica holds, even if status says that it differs.")
  private @Nullable String node;

  @Override
  public Integer call() throws IOException {
    try (HalvernClient client = cluster.client();
        var export = open(client);
        var progress = ProgressDisplay.ofBytes(err(), "Exporting", ProgressDisplay.UNKNOWN)) {
      nameUnsettled(export);
      if (export.isRecovering()) {
        err()
            .printf(
                "Site %s is recovering from a restore. This export may lack the loads since its backup, and may have events of erased patients.%n",
                site);
      }
      copy(new InputStreamReader(export.body(), UTF_8), progress);
    }
    return ExitCode.DONE;
  }

  private HalvernClient.Export open(HalvernClient client) {
    if (node == null) {
      return client.export(site, snapshot, HalvernClient.ExportFormat.CSV);
    } else if (snapshot != null) {
      throw new Refusal(Refusal.Kind.BAD_INPUT, "give --snapshot or --node, and not both");
    }
    return client.exportOfNode(site, node, HalvernClient.ExportFormat.CSV);
  }

  private void nameUnsettled(HalvernClient.Export export) {
    if (export.unsettledCount() > 0) {
      long unnamed = export.unsettledCount() - export.unsettled().size();
      err()
          .printf(
              "This export leaves out %s that the site cannot settle without the ledger: %s%s%n",
              counted(export.unsettledCount(), "cross-site correction"),
              printable(String.join(", ", export.unsettled())),
              unnamed > 0 ? " and " + unnamed + " more" : "");
    }
  }

  /** Stops early if the output fails, which {@link org.halvern.cli.Halvern#run} then reports. */
  private void copy(Reader csv, ProgressDisplay progress) throws IOException {
    char[] buffer = new char[1 << 16];
    try {
      for (int n = csv.read(buffer); n >= 0 && !out().checkError(); n = csv.read(buffer)) {
        out().write(buffer, 0, n);
        progress.add(n);
      }
    } catch (IOException e) {
      throw new IOException("the export was cut off, so its output is not whole; run it again", e);
    }
  }
}
