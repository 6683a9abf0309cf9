package org.halvern.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import org.halvern.cli.install.Bundles;
import org.halvern.model.Refusal;
import org.halvern.node.config.ClusterConfig;
import org.halvern.node.config.ClusterDirectory;
import org.halvern.node.config.HostConfig;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "bundle",
    description = {
      "Turns cluster.yaml into a folder for each host, with only that host's secrets.",
      "The first run makes the admin token and the certificate authority, which stay in D. Run it"
          + " again after each change of cluster.yaml, and copy the bundles over the old ones."
    })
final class BundleCommand extends HalvernCommand {
  @Mixin private final ClusterOptions cluster = new ClusterOptions();

  @Option(
      names = "--out",
      required = true,
      paramLabel = "FOLDER",
      description = "Each bundle is written to FOLDER/HOST.")
  private Path folder = Path.of("");

  @Option(
      names = "--renew",
      description =
          "Gives every node a new key and certificate, which it uses from its next restart.")
  private boolean renew;

  @Override
  public Integer call() throws IOException, GeneralSecurityException {
    ClusterConfig config = cluster.config();
    if (config.hosts().stream().anyMatch(host -> bundleOf(host).equals(cluster.directory()))) {
      throw new Refusal(Refusal.Kind.BAD_INPUT, "a bundle would be D itself; choose another --out");
    }
    var bundles = new Bundles(cluster.directory(), config);
    if (renew) {
      bundles.renewCertificates();
    }
    for (HostConfig host : config.hosts()) {
      bundles.write(host, bundleOf(host));
    }
    out()
        .printf(
            "Wrote %s in %s. Copy each to its host, and run there:%n"
                + "  halvern up --dir BUNDLE --host NAME%n"
                + "Add --bootstrap for the first start of a new network or site, and only then.%n",
            counted(config.hosts().size(), "bundle"), folder);
    return Exit.DONE;
  }

  private ClusterDirectory bundleOf(HostConfig host) {
    return new ClusterDirectory(folder.resolve(host.name()));
  }
}
