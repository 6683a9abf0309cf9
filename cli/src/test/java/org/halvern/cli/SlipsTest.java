package org.halvern.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.halvern.cli.cluster.Bootstrap;
import org.halvern.cli.cluster.NodeProcesses;
import org.halvern.cli.common.ExitCode;
import org.halvern.client.Endpoints;
import org.halvern.client.HalvernClient;
import org.halvern.formats.EventStream;
import org.halvern.model.Event;
import org.halvern.node.DataFolder;
import org.halvern.node.Deadline;
import org.halvern.node.LoopbackLayout;
import org.halvern.node.Problem;
import org.halvern.node.config.ClusterConfig;
import org.halvern.node.config.Group;
import org.halvern.node.config.Layout;
import org.halvern.node.config.NodeConfig;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.util.Environment;

/** An operator's mistakes with folders and names, on real processes. Only bob has HIV, at b. */
class SlipsTest {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster(KeptFolder.SHAPE);

  @BeforeAll
  static void write() throws IOException {
    CLUSTER.client().write("a", List.of(event("ann", "FLU")));
    CLUSTER.client().write("b", List.of(event("bob", "HIV")));
  }

  @AfterEach
  void nothingIsLostOrMixedUp() {
    CLUSTER.run("up").succeeded();
    assertThat(members("HIV")).isEqualTo("[\"bob\"]");
    assertThat(members("FLU")).isEqualTo("[\"ann\"]");
  }

  @Test
  void aSecondStartOnAFolderInUseTouchesNothing() throws IOException {
    Path second = secondClusterFolder("second", dataDir("b-1"));
    Path working = Files.createFile(dataDir("b-1").resolve("scratch/in-use"));

    Run start = Run.of("up", "--dir", second, "--node", "b-1").expect(ExitCode.FAILED);

    assertThat(start.err()).contains("is in use by another process");
    assertThat(Files.deleteIfExists(working)).isTrue();

    Files.copy(
        CLUSTER.directory().configFile(),
        second.resolve("cluster.yaml"),
        StandardCopyOption.REPLACE_EXISTING);
    Files.createSymbolicLink(second.resolve("data"), dataDir("b-1").getParent());
    assertThat(Run.of("up", "--dir", second, "--node", "b-1").expect(ExitCode.FAILED).err())
        .contains("is in use by another process");
  }

  @Test
  void downStopsANodeThatHasLeftTheConfiguration() throws IOException {
    NodeProcesses processes = new NodeProcesses(CLUSTER.directory(), CLUSTER.config());
    NodeConfig removed = CLUSTER.node("b-1");
    Path file = CLUSTER.directory().configFile();
    String layout = Files.readString(file);
    Files.writeString(file, layout.replaceAll("- \\{name: b-1,.*\n", ""));
    try {
      CLUSTER.run("down", "--node", "b-2").expect(ExitCode.BAD_INPUT);
      CLUSTER.run("down", "--node", "b-1").succeeded();

      assertThat(processes.isRunning(removed)).isFalse();
      assertThat(processes.isRunning(CLUSTER.node("a-1"))).isTrue();
    } finally {
      Files.writeString(file, layout);
    }
  }

  @Test
  void aCopyOfAReplicaCannotTakeItsSiteOver() throws IOException {
    Path copy = CLUSTER.directory().root().resolve("copied-data");
    CLUSTER.run("down", "--node", "b-1").succeeded();
    KeptFolder.copy(dataDir("b-1"), copy, _ -> true);
    Path second = secondClusterFolder("copy", copy);
    try {
      Run.of("up", "--dir", second, "--node", "b-1").succeeded();
      awaitStatus(second, "the ledger does not reach this process as b-1");
      CLUSTER.run("up").succeeded();
      awaitStatus(second, "is a copy; stop it");

      CLUSTER.client().write("b", List.of(event("dora", "COPY")));
      assertThat(members("COPY")).isEqualTo("[\"dora\"]");
    } finally {
      Run.of("down", "--dir", second, "--node", "b-1").succeeded();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "c"})
  void anEditedSiteNameIsRefusedByName(String site) throws IOException {
    CLUSTER.run("down", "--node", "b-1").succeeded();
    Path file = CLUSTER.directory().configFile();
    String layout = Files.readString(file);
    Files.writeString(file, layout.replace("site: b", "site: " + site));
    String refusal = "holds the data of site b, not of site " + site;
    try {
      assertThat(CLUSTER.run("up").expect(ExitCode.FAILED).err()).contains(refusal);
      assertThat(
              new NodeProcesses(CLUSTER.directory(), CLUSTER.config()).refusal(CLUSTER.node("b-1")))
          .map(Problem::cause)
          .contains(Problem.Cause.MISMATCH);
      if (site.equals("c")) {
        assertThat(CLUSTER.run("add-site", "--site", "c").expect(ExitCode.FAILED).err())
            .contains(refusal);
      }
    } finally {
      Files.writeString(file, layout);
    }
  }

  @Test
  void swappedFoldersAreRefusedByEveryCommand() throws IOException {
    Path backup = CLUSTER.directory().root().resolve("a.zip");
    CLUSTER.run("backup", "--site", "a", backup).succeeded();
    CLUSTER.run("down", "--node", "a-1,b-1").succeeded();
    TestCluster.swap(dataDir("a-1"), dataDir("b-1"));
    String refusal = "holds the data of site b, not of site a";
    try {
      assertThat(CLUSTER.run("up").expect(ExitCode.FAILED).err()).contains(refusal);
      assertThat(CLUSTER.run("restore", "--site", "a", backup).expect(ExitCode.FAILED).err())
          .contains(refusal);
      assertLossIsNotAccepted(CLUSTER, "a");
      assertThat(CLUSTER.run("status").out()).doesNotContain("accept-loss", "restore");
    } finally {
      TestCluster.swap(dataDir("a-1"), dataDir("b-1"));
    }
  }

  @Test
  void anotherClustersLedgerFolderIsRefusedByName() throws IOException {
    Path foreign = CLUSTER.directory().root().resolve("foreign");
    try (DataFolder folder = DataFolder.open(foreign, new Group("older", "the ledger"))) {
      folder.label();
    }
    CLUSTER.run("down", "--node", "ledger-1").succeeded();
    TestCluster.swap(dataDir("ledger-1"), foreign);
    try {
      assertThat(CLUSTER.run("up").expect(ExitCode.FAILED).err())
          .contains("the ledger of cluster older");
      assertThat(dataDir("ledger-1").toFile().list()).containsExactlyInAnyOrder("owner", "lock");
    } finally {
      TestCluster.swap(dataDir("ledger-1"), foreign);
    }
  }

  /** As when the temporary folder is mounted noexec, which only root could arrange here. */
  @Test
  void aLibraryThatDoesNotLoadIsNamedAndNoDiskIsBlamed() throws IOException {
    Path broken = CLUSTER.file(Environment.getJniLibraryFileName("rocksdb"), "no library");
    CLUSTER.run("down", "--node", "ledger-1").succeeded();
    String usual = System.getProperty(NodeProcesses.EXTRA_OPTIONS);
    System.setProperty(
        NodeProcesses.EXTRA_OPTIONS, usual + " -Xbootclasspath/a:" + broken.getParent());
    try {
      CLUSTER.run("up", "--node", "ledger-1").succeeded();
      awaitStatus(CLUSTER.directory().root(), "a library does not load");
      assertThat(CLUSTER.run("status").out()).doesNotContain("rejoining", "restore", "accept-loss");
    } finally {
      System.setProperty(NodeProcesses.EXTRA_OPTIONS, usual);
      CLUSTER.run("down", "--node", "ledger-1").succeeded();
    }
  }

  @Test
  void aClientThatTakesOneSiteForAnotherIsRefused() throws IOException {
    Endpoints real = Endpoints.of(CLUSTER.config());
    var traded = new Endpoints(real.gateways(), real.ledger(), Map.of("a", real.sites().get("b")));
    String token = CLUSTER.directory().readAdminToken();
    List<Event> events = List.of(event("ann", "HIV"));
    try (var client = new HalvernClient(traded, token, null, Duration.ofSeconds(1))) {
      List<ThrowingCallable> requests =
          List.of(
              () -> client.write("a", events),
              () -> client.load("a", out -> out.write(EventStream.encode(events))),
              () -> client.export("a", null, HalvernClient.ExportFormat.CSV),
              () -> client.downloadFromSite("a", "/v1/backup"));
      for (ThrowingCallable request : requests) {
        assertThatThrownBy(request).hasMessageContaining("b-1 belongs to site b, not to site a");
      }
    }
  }

  @Test
  void upMakesNothingThatAnotherUserCanRead() throws IOException {
    for (String folder : List.of("data", "logs", "run", "secrets")) {
      try (Stream<Path> paths = Files.walk(CLUSTER.directory().root().resolve(folder))) {
        for (Path path : paths.toList()) {
          assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
              .as(path.toString())
              .endsWith("------");
        }
      }
    }
  }

  @Test
  void theSecondOfTwoCreationsAtOnceUsesTheFirstsCluster() throws IOException {
    ClusterConfig first = CLUSTER.config();

    Bootstrap.createOnThisMachine(
        CLUSTER.directory(), new Layout.Shape(List.of("a", "b"), 1, 1, 1), null);

    assertThat(CLUSTER.config()).isEqualTo(first);
  }

  /** Over HTTP, since the command would go on trying for a minute. */
  static void assertLossIsNotAccepted(TestCluster cluster, String site) throws IOException {
    URI ledger = cluster.config().url(cluster.node("ledger-1"));
    HttpRequest request =
        HttpRequest.newBuilder(ledger.resolve("/v1/admin/sites/" + site + "/accept-loss"))
            .header("Authorization", "Bearer " + cluster.directory().readAdminToken())
            .POST(HttpRequest.BodyPublishers.noBody())
            .build();
    try (HttpClient http = HttpClient.newHttpClient()) {
      assertThat(http.sendAsync(request, HttpResponse.BodyHandlers.ofString()).join().body())
          .contains("cannot say what it holds");
    }
  }

  static void awaitStatus(Path cluster, String words) {
    Deadline patience = Deadline.after(Duration.ofSeconds(60));
    String said;
    do {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(200));
      said = Run.of("status", "--dir", cluster).out();
    } while (!said.contains(words) && !patience.passed());
    assertThat(said).contains(words);
  }

  /** The same cluster, but with b-1 on other ports and in the given data folder. */
  private static Path secondClusterFolder(String name, Path dataDir) throws IOException {
    Path root = CLUSTER.directory().root();
    Path second = root.resolve(name);
    KeptFolder.copy(root, second, file -> file.matches("admin.token|secrets/.*"));
    NodeConfig old = CLUSTER.node("b-1");
    NodeConfig free = LoopbackLayout.plan(List.of("b"), 1, 1, 1).node("b-1").orElseThrow();
    Files.writeString(
        second.resolve("cluster.yaml"),
        Files.readString(CLUSTER.directory().configFile())
            .replace("http: " + old.httpPort(), "http: " + free.httpPort())
            .replace("rpc: " + old.rpcPort(), "rpc: " + free.rpcPort())
            .replace("data/b-1", dataDir.toString()));
    return second;
  }

  private static Path dataDir(String node) {
    return CLUSTER.directory().dataDir(CLUSTER.node(node));
  }

  private static String members(String code) {
    return CLUSTER
        .run("query", "--json", "--members", '"' + code + '"')
        .succeeded()
        .json()
        .path("members")
        .toString();
  }

  private static Event event(String patient, String code) {
    return new Event(patient, 1, false, patient, code, 0, Double.NaN, "");
  }
}
