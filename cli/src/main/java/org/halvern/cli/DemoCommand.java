package org.halvern.cli;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.stream.Gatherers;
import org.halvern.cli.cluster.NodeProcesses;
import org.halvern.cli.common.ExitCode;
import org.halvern.cli.common.HalvernCommand;
import org.halvern.cli.warmup.WarmUp;
import org.halvern.client.HalvernClient;
import org.halvern.formats.EventStreamWriter;
import org.halvern.node.config.ClusterDirectory;
import org.halvern.synthetic.Population;
import picocli.CommandLine.Command;

@Command(
    name = "demo",
    description =
        "Starts a small cluster, loads synthetic data, runs a query, checks it by brute force, and"
            + " stops.")
final class DemoCommand extends HalvernCommand {
  static final String QUERY =
      """
      DEFINE statin_started = FIRST ("RXNORM:83367" OR "RXNORM:36567");
      DEFINE liver_spike    = ("LOINC:1742-6" OR "LOINC:1920-8") > 120;
      DEFINE discharged     = "ADT:discharge";

      statin_started, THEN WITHIN 90 DAYS liver_spike, AND NOT discharged BEFORE IT
      """;

  private static final List<String> SITES = List.of("north", "south", "west");
  private static final int PATIENTS = 1000;
  private static final long SEED = 3;

  @Override
  public Integer call() throws IOException {
    System.setProperty(NodeProcesses.END_WITH_PARENT, "true");
    // These nodes live for seconds, too short for the optimizing compiler to earn its cost.
    System.setProperty(NodeProcesses.EXTRA_OPTIONS, "-XX:TieredStopAtLevel=1 " + WarmUp.NONE);
    var directory = new ClusterDirectory(Files.createTempDirectory("halvern-demo"));
    // A hook, so that Ctrl-C leaves nothing behind either.
    Runtime.getRuntime().addShutdownHook(new Thread(() -> remove(directory)));
    String dir = directory.root().toString();
    String token = "--token-file=" + directory.adminTokenFile();

    heading("1. Starting three hospitals of three replicas, the ledger and the gateways");
    int exitCode = run("up", "--dir", dir, "--sites", String.join(",", SITES));
    if (exitCode != ExitCode.DONE) {
      return exitCode;
    }
    heading(
        "2. Loading " + PATIENTS + " synthetic patients, many of them seen at several hospitals");
    load(directory);
    heading(
        "3. Who had a liver spike within 90 days of a first statin, with no discharge between?");
    out().println(QUERY.indent(4));
    exitCode = run("query", "--dir", dir, token, QUERY);
    if (exitCode != ExitCode.DONE) {
      return exitCode;
    }
    heading("4. Checking that by brute force over all of the events");
    return run("verify", "--dir", dir, token, QUERY);
  }

  private void load(ClusterDirectory directory) throws IOException {
    var population = new Population(SEED, SITES, PATIENTS);
    try (var client =
        HalvernClient.forCluster(directory, directory.readConfig(), directory.readAdminToken())) {
      SITES.stream()
          .gather(Gatherers.mapConcurrent(SITES.size(), site -> load(client, population, site)))
          .forEach(out()::println);
    }
  }

  private static String load(HalvernClient client, Population population, String site) {
    HalvernClient.Loaded loaded =
        client.load(
            site,
            body -> {
              var events = new EventStreamWriter(body);
              population.write(site, 0, population.patients(), events);
              events.finish();
            });
    return site + ": " + counted(loaded.stored(), "event");
  }

  private void remove(ClusterDirectory directory) {
    try {
      if (Files.exists(directory.configFile())) {
        var config = directory.readConfig();
        new NodeProcesses(directory, config).kill(config.nodes());
      }
      MoreFiles.deleteRecursively(directory.root(), RecursiveDeleteOption.ALLOW_INSECURE);
    } catch (IOException | InterruptedException e) {
      err().println("halvern: could not remove " + directory.root() + ": " + e.getMessage());
    }
  }

  private void heading(String text) {
    out().println();
    out().println(text);
  }

  private int run(String... args) {
    return Halvern.run(out(), err(), args);
  }
}
