package org.halvern.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.halvern.cli.cluster.Bootstrap;
import org.halvern.cli.cluster.NodeMain;
import org.halvern.cli.common.ExitCode;
import org.halvern.cli.install.CertificateAuthority;
import org.halvern.client.HalvernClient;
import org.halvern.formats.EventFileWriter;
import org.halvern.node.LoopbackLayout;
import org.halvern.node.Node;
import org.halvern.node.config.ClusterConfig;
import org.halvern.node.config.ClusterDirectory;
import org.halvern.node.config.Layout;
import org.halvern.node.config.NodeConfig;
import org.halvern.synthetic.Population;

/**
 * The run from which the JVM makes its ahead-of-time cache: every role and the usual commands, in
 * one process, so that nodes and commands later start with those classes loaded and linked.
 */
public final class Rehearsal {
  private static final List<String> SITES = List.of("a", "b");
  private static final int PATIENTS = 60;

  private Rehearsal() {}

  public static void main(String[] args) {
    try {
      Path folder = Files.createTempDirectory("halvern-rehearsal");
      try {
        rehearse(new ClusterDirectory(folder));
      } finally {
        MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
      }
      System.exit(ExitCode.DONE);
    } catch (IOException | GeneralSecurityException | RuntimeException failure) {
      failure.printStackTrace();
      System.exit(ExitCode.FAILED);
    }
  }

  private static void rehearse(ClusterDirectory directory)
      throws IOException, GeneralSecurityException {
    // Uses TLS, which loads nearly every class that a plain cluster does, and needs no pid files.
    ClusterConfig config =
        LoopbackLayout.of(null, Set.of()).cluster(new Layout.Shape(SITES, 2, 1, 1), true);
    directory.writeConfig(config);
    directory.createSecrets();
    Bootstrap.found(directory, config.nodes());
    var authority = CertificateAuthority.openOrCreate(directory, config.id());
    List<Node> nodes = new ArrayList<>();
    try {
      for (NodeConfig node : config.nodes()) {
        authority.issue(node);
        nodes.add(NodeMain.start(directory, node.name()));
      }
      use(directory, config);
    } finally {
      nodes.parallelStream().forEach(Node::close);
    }
  }

  private static void use(ClusterDirectory directory, ClusterConfig config) throws IOException {
    String dir = directory.root().toString();
    run("status", "--dir", dir, "--json", "--wait", "120");
    var population = new Population(1, SITES, PATIENTS + 1);
    for (String site : SITES) {
      Path file = directory.root().resolve(site + ".csv.gz");
      try (var events = EventFileWriter.create(file)) {
        population.write(site, 0, PATIENTS, events);
      }
      run("load", "--dir", dir, "--site", site, file.toString());
    }
    try (var client = HalvernClient.forCluster(directory, config, directory.readAdminToken())) {
      population.fragments(PATIENTS).forEach(client::write);
    }
    String wide = "\"RXNORM:*\" THEN WITHIN 2 DAYS \"LOINC:*\" AND NOT \"ADT:*\" BEFORE IT";
    run("query", "--dir", dir, "--json", "--index", "--attrition", wide);
    run("query", "--dir", dir, "--members", DemoCommand.QUERY);
    run("verify", "--dir", dir, DemoCommand.QUERY);
    run("export", "--dir", dir, "--site", SITES.getFirst());
  }

  private static void run(String... args) {
    var err = new PrintWriter(System.err, true, UTF_8);
    if (Halvern.run(new PrintWriter(Writer.nullWriter()), err, args) != ExitCode.DONE) {
      throw new IllegalStateException("'" + args[0] + "' failed");
    }
  }
}
