package org.halvern.cli;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.halvern.cli.cluster.NodeProcesses;
import org.halvern.client.Correction;
import org.halvern.client.HalvernClient;
import org.halvern.model.Event;
import org.halvern.node.LoopbackLayout;
import org.halvern.node.config.ClusterConfig;

/**
 * Writes the small cluster folder that {@link KeptFolderTest} opens. Releases have kept the result,
 * so add to this story if a new format needs it, but change nothing in it.
 */
final class KeptFolder {
  static final Object[] SHAPE = {
    "--sites", "a,b", "--replicas", 1, "--ledgers", 1, "--gateways", 1
  };
  static final String OLD_SNAPSHOT_FILE = "old-snapshot.txt";
  static final String BACKUP_FILE = "b-backup.zip";
  static final Correction WAITING = new Correction("c-waiting", List.of("a", "b"));
  static final int LOADED_PATIENTS = 200;

  /** So that a few hundred events make segments, a bulk load and checkpoints. */
  private static final String TINY =
      "-Dhalvern.storage.tailRows=64 -Dhalvern.replication.checkpointBytes=4096";

  private static final long DAY_SECONDS = 86_400;

  private KeptFolder() {}

  static void write(TestCluster cluster, Path archive) throws IOException, InterruptedException {
    System.setProperty(NodeProcesses.EXTRA_OPTIONS, TINY);
    cluster.run("up", SHAPE).succeeded();
    Path root = cluster.directory().root();
    load(cluster);
    KeptDataSets.load(cluster);
    String old =
        cluster.run("query", "--json", "\"RX:1\"").succeeded().json().at("/snapshot/id").asText();
    cluster.run("snapshots pin", old).succeeded();
    Files.writeString(root.resolve(OLD_SNAPSHOT_FILE), old);
    cluster.run("token create", "ada", "--role", "counts").succeeded();

    KeptDataSets.correct(cluster);
    HalvernClient client = cluster.client();
    client.write("b", List.of(result("b1", 2, "p1", 50)));
    client.write("a", List.of(Event.retraction("a3", 2)));
    // Each query lengthens the ledger's log. What follows its checkpoint is only in the log.
    while (!Files.exists(root.resolve("data/ledger-1/replication/checkpoints/0/manifest"))) {
      cluster.run("query", "\"RX:2\"").succeeded();
    }
    Correction moved = new Correction("c-moved", List.of("a", "b"));
    client.writePart("b", List.of(Event.retraction("b5", 2)), moved);
    client.writePart("a", List.of(result("moved", 1, "p6", 150.5)), moved);
    client.writePart("a", List.of(Event.retraction("a7", 2)), WAITING);
    KeptDataSets.export(cluster);
    cluster.run("backup", "--site", "b", root.resolve(BACKUP_FILE)).succeeded();
    cluster.kill(cluster.config().nodes());

    Files.createDirectories(archive.getParent());
    Files.deleteIfExists(archive);
    try (FileSystem zip = FileSystems.newFileSystem(archive, Map.of("create", true))) {
      String kept =
          "cluster\\.yaml|data/[^/]*/(ledger-seen|replication/.*)|sources/.*|"
              + KeptDataSets.EXPORTS
              + "/.*|"
              + OLD_SNAPSHOT_FILE
              + "|"
              + BACKUP_FILE;
      copy(root, zip.getPath("/"), name -> name.matches(kept) && !name.endsWith(".lock"));
    }
  }

  /** Starts the cluster on an archive of {@code src/test/upgrades}. */
  static void start(TestCluster cluster, Class<?> test, String archive) throws IOException {
    cluster.useFreshFolder(test);
    unpack(Path.of("src/test/upgrades", archive), cluster.directory().root());
    giveFreePortsAndNewSecrets(cluster);
    cluster.run("up").succeeded();
  }

  /** Loads one of the inputs that an archive has into site a again. */
  static Run reload(TestCluster cluster, String source, Object... options) {
    Path input = cluster.directory().root().resolve("inputs").resolve(source);
    Stream<Object> words = Stream.of("--site", "a", input, "--source", source, "--replace");
    return cluster.run("load", Stream.concat(words, Stream.of(options)).toArray());
  }

  static void unpack(Path archive, Path root) throws IOException {
    try (FileSystem zip = FileSystems.newFileSystem(archive)) {
      copy(zip.getPath("/"), root, _ -> true);
    }
  }

  static void giveFreePortsAndNewSecrets(TestCluster cluster) throws IOException {
    ClusterConfig kept = cluster.config();
    ClusterConfig free = LoopbackLayout.plan(kept.sites(), 1, 1, 1);
    cluster
        .directory()
        .writeConfig(new ClusterConfig(kept.id(), false, free.hosts(), free.nodes()));
    cluster.directory().createSecrets();
  }

  static Event result(String id, long revision, String patient, double value) {
    return new Event(id, revision, false, patient, "LAB:1", 30 * DAY_SECONDS, value, "U/L");
  }

  /** Every patient takes a drug at a, and the odd ones have a high result at b 30 days later. */
  private static void load(TestCluster cluster) throws IOException {
    String drugs =
        IntStream.range(0, LOADED_PATIENTS)
            .mapToObj(i -> "a%d,p%d,RX:2,1970-01-01\n".formatted(i, i))
            .collect(Collectors.joining("", "id,patient,code,time\n", ""));
    cluster.run("load", "--site", "a", cluster.file("a.csv", drugs)).succeeded();
    cluster
        .client()
        .write(
            "b",
            IntStream.range(0, LOADED_PATIENTS)
                .mapToObj(i -> result("b" + i, 1, "p" + i, i % 2 == 1 ? 180 : 20))
                .toList());
    cluster.file(
        "concept.csv",
        "concept_id,concept_name,vocabulary_id,concept_code\n1,Statin,RX,1\n2,Atorvastatin,RX,2\n");
    Path ancestors =
        cluster.file("concept_ancestor.csv", "ancestor_concept_id,descendant_concept_id\n1,2\n");
    cluster.run("vocabulary", ancestors.getParent()).succeeded();
  }

  static void copy(Path from, Path to, Predicate<String> wanted) throws IOException {
    try (Stream<Path> paths = Files.walk(from)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        String name = from.relativize(file).toString();
        if (wanted.test(name)) {
          Files.createDirectories(to.resolve(name).getParent());
          Files.copy(file, to.resolve(name));
        }
      }
    }
  }
}
