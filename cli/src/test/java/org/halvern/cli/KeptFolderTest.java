package org.halvern.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.halvern.client.Correction;
import org.halvern.model.Event;
import org.halvern.node.LoopbackLayout;
import org.halvern.node.config.ClusterConfig;
import org.halvern.node.config.NodeConfig;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Every release must open the folder that each earlier one has left, and give the same answers. */
class KeptFolderTest {
  private static final Path ARCHIVES = Path.of("src/test/kept-folders");
  private static final String QUERY = "UNDER \"RX:1\" THEN WITHIN 90 DAYS \"LAB:1\" > 120";

  private final TestCluster cluster = new TestCluster();

  static List<Path> archives() throws IOException {
    try (Stream<Path> files = Files.list(ARCHIVES)) {
      return files.sorted().toList();
    }
  }

  @BeforeEach
  void makeFolder() throws IOException {
    cluster.useFreshFolder(KeptFolderTest.class);
  }

  @AfterEach
  void stop() throws InterruptedException {
    cluster.stop();
  }

  @Test
  @EnabledIfSystemProperty(
      named = "keepAs",
      matches = ".+",
      disabledReason = "run once for each release")
  void keepThisRelease() throws IOException, InterruptedException {
    Path archive = ARCHIVES.resolve(System.getProperty("keepAs") + ".zip");
    KeptFolder.write(cluster, archive);
    assertThat(Files.size(archive)).isLessThan(200_000);
  }

  @ParameterizedTest
  @MethodSource("archives")
  void opensWithItsAnswersAndGoesOn(Path archive) throws IOException, InterruptedException {
    Path root = cluster.directory().root();
    KeptFolder.unpack(archive, root);
    giveFreePortsAndNewSecrets();
    cluster.run("up").succeeded();

    Set<String> expected =
        IntStream.range(0, KeptFolder.LOADED_PATIENTS)
            .filter(i -> i % 2 == 1)
            .mapToObj(i -> "p" + i)
            .collect(Collectors.toSet());
    String old = Files.readString(root.resolve(KeptFolder.OLD_SNAPSHOT_FILE));
    assertThat(members("--snapshot", old)).isEqualTo(expected);
    expected.removeAll(Set.of("p1", "p3", "p5")); // revised, retracted, and moved to p6
    expected.add("p6");
    assertThat(members()).isEqualTo(expected);
    assertThat(cluster.run("snapshots show").succeeded().out()).contains(old);
    assertThat(cluster.run("token list").succeeded().out()).contains("ada");
    assertThat(cluster.run("audit").succeeded().out()).contains("create-token");

    NodeConfig b = cluster.node("b-1");
    cluster.kill(List.of(b));
    TestCluster.delete(cluster.directory().dataDir(b));
    cluster.run("restore", "--site", "b", root.resolve(KeptFolder.BACKUP_FILE)).succeeded();
    acceptLossIfAskedTo();
    assertThat(members()).isEqualTo(expected);

    // Ids are remembered, and the waiting part is still held.
    cluster.client().write("b", List.of(KeptFolder.result("b1", 1, "p1", 180)));
    List<Event> lastPart = List.of(KeptFolder.result("last", 1, "p8", 130));
    assertThat(cluster.client().writePart("b", lastPart, KeptFolder.WAITING))
        .isInstanceOf(Correction.Acknowledged.class);
    expected.remove("p7");
    expected.add("p8");
    assertThat(members()).isEqualTo(expected);
  }

  /** Site b may have logged housekeeping since its backup, though it has taken no write. */
  private void acceptLossIfAskedTo() {
    if (cluster.run("up").err().contains("accept-loss")) {
      cluster.run("accept-loss", "--site", "b").succeeded();
    }
    cluster.run("up").succeeded();
  }

  private void giveFreePortsAndNewSecrets() throws IOException {
    ClusterConfig kept = cluster.config();
    ClusterConfig free = LoopbackLayout.plan(kept.sites(), 1, 1, 1);
    cluster
        .directory()
        .writeConfig(new ClusterConfig(kept.id(), false, free.hosts(), free.nodes()));
    cluster.directory().createSecrets();
  }

  private Set<String> members(Object... options) {
    Object[] words =
        Stream.concat(Stream.of(options), Stream.of("--json", "--members", QUERY)).toArray();
    JsonNode answer = cluster.run("query", words).succeeded().json();
    return answer
        .required("members")
        .valueStream()
        .map(JsonNode::asText)
        .collect(Collectors.toSet());
  }
}
