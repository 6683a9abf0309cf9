package org.halvern.cli;

import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.cli.KeptDataSets.described;
import static org.halvern.cli.KeptDataSets.events;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.halvern.cli.KeptDataSets.Fate;
import org.halvern.cli.common.ExitCode;
import org.halvern.client.Correction;
import org.halvern.model.Event;
import org.halvern.node.config.NodeConfig;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Every release must open the folder that each earlier one has left, and give the same answers. */
class KeptFolderTest {
  private static final String OF_EARLIER_RELEASE = "were loaded by an earlier release";
  private static final Path ARCHIVES = Path.of("src/test/kept-folders");
  private static final String QUERY = "UNDER \"RX:1\" THEN WITHIN 90 DAYS \"LAB:1\" > 120";

  /** Three placeholders, a dose that was not given, an order without its end, and an end row. */
  private static final List<String> NOT_CARRIED_OVER_FROM_03 =
      List.of(
          "PERSON:death",
          "PERSON:death",
          "PERSON:death",
          "NDC:00003089421",
          "RXNORM:205323",
          "SNOMED:302497006");

  private final TestCluster cluster = new TestCluster();

  static List<Path> archives() throws IOException {
    try (Stream<Path> files = Files.list(ARCHIVES)) {
      return files.sorted().toList();
    }
  }

  static List<Path> archivesWithDataSets() throws IOException {
    return archives().stream()
        .filter(archive -> !archive.getFileName().toString().matches("0\\.[12]\\..*"))
        .toList();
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
    KeptFolder.giveFreePortsAndNewSecrets(cluster);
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
    assertThat(cluster.run("status", "--json").out().contains("An earlier release loaded"))
        .as("whether it has data sets to load again")
        .isEqualTo(archivesWithDataSets().contains(archive));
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

  private String notesOfAnswer(Object... options) {
    Object[] words = ObjectArrays.concat(new Object[] {"--json", "\"*\""}, options, Object.class);
    return cluster.run("query", words).succeeded().json().required("notes").toString();
  }

  /** The upgrade's whole reload doubles nothing, revives nothing and undoes no correction. */
  @ParameterizedTest
  @MethodSource("archivesWithDataSets")
  void itsDataSetsAreLoadedAgain(Path archive) throws IOException {
    Path root = cluster.directory().root();
    KeptFolder.unpack(archive, root);
    KeptFolder.giveFreePortsAndNewSecrets(cluster);
    cluster.run("up").succeeded();
    for (String site : List.of("a", "b")) {
      Path exported = root.resolve(KeptDataSets.EXPORTS).resolve(site + ".csv");
      assertThat(cluster.run("export", "--site", site).succeeded().out().lines())
          .containsExactlyInAnyOrderElementsOf(Files.readAllLines(exported));
    }
    String old = Files.readString(root.resolve(KeptFolder.OLD_SNAPSHOT_FILE));
    List<Event> pinned = events(cluster, "--snapshot", old);
    assertThat(Fate.RETRACTED.among(pinned)).hasSameSizeAs(Fate.UNTOUCHED.among(pinned));
    List<Event> corrections = Fate.CORRECTED.among(events(cluster));
    assertThat(corrections).isNotEmpty().hasSameSizeAs(Fate.UNTOUCHED.among(pinned));

    assertThat(notesOfAnswer()).contains(OF_EARLIER_RELEASE);

    List<String> stops = new ArrayList<>();
    for (String format : KeptDataSets.SITES.keySet()) {
      Run load = KeptDataSets.load(cluster, format, "--replace", "--yes").succeeded();
      load.out()
          .lines()
          .dropWhile(line -> !line.startsWith("--yes has overridden"))
          .skip(1)
          .takeWhile(line -> line.startsWith(" "))
          .forEach(stops::add);
    }
    List<Event> reloaded = events(cluster);
    boolean isOf03 = archive.endsWith("0.3.0.zip");
    List<Event> named =
        corrections.stream().filter(event -> stops.toString().contains(event.id())).toList();
    assertThat(named)
        .map(Event::code)
        .as("the corrections that cannot be carried over")
        .containsExactlyInAnyOrderElementsOf(isOf03 ? NOT_CARRIED_OVER_FROM_03 : List.of());
    assertThat(stops).as("the stops that --yes overrode").hasSameSizeAs(named);
    assertThat(reloaded).containsAll(named);
    assertThat(described(Fate.RETRACTED.among(reloaded))).as("revived").isEmpty();
    assertThat(
            described(
                Fate.CORRECTED.among(reloaded).stream().filter(not(named::contains)).toList()))
        .as("the corrected patients' events")
        .isEqualTo(
            described(
                Fate.UNTOUCHED.among(reloaded).stream()
                    .filter(event -> !(isOf03 && event.code().equals("RXNORM:205323")))
                    .map(KeptDataSets::asOfCorrectedTwin)
                    .toList()));
    for (String format : KeptDataSets.SITES.keySet()) {
      KeptDataSets.load(cluster, format, "--add").succeeded();
    }
    assertThat(events(cluster)).containsExactlyInAnyOrderElementsOf(reloaded);
    assertThat(events(cluster, "--snapshot", old)).containsExactlyInAnyOrderElementsOf(pinned);
    assertThat(notesOfAnswer("--snapshot", old)).contains(OF_EARLIER_RELEASE);
    // Those of release 0.3.0 keep the note until an admin says that their deltas are loaded.
    if (!isOf03) {
      assertThat(notesOfAnswer()).doesNotContain(OF_EARLIER_RELEASE);
      assertThat(cluster.run("status").out()).doesNotContain("An earlier release loaded");
    }

    KeptDataSets.loadAfresh(cluster, KeptDataSets.SITES.keySet());
    assertThat(described(Fate.UNTOUCHED.among(reloaded)))
        .as("what a first load gives")
        .isEqualTo(described(Fate.UNTOUCHED.among(events(cluster))));
  }

  /** The first release's folders have no label, so their histories must show whose they are. */
  @Test
  void slipsMadeAtTheUpgradeAreRefusedAndCostNothing() throws IOException {
    Path root = cluster.directory().root();
    KeptFolder.unpack(ARCHIVES.resolve("0.1.0.zip"), root);
    KeptFolder.unpack(ARCHIVES.resolve("0.1.0-first-manifest.zip"), root.resolve("other"));
    KeptFolder.giveFreePortsAndNewSecrets(cluster);
    Path ledger = root.resolve("data/ledger-1");
    Path a = root.resolve("data/a-1");
    Path b = root.resolve("data/b-1");

    TestCluster.swap(ledger, root.resolve("other/data/ledger-1"));
    TestCluster.swap(a, b);
    startAndAwait("ledger-1,a-1,b-1,gateway-1", "holds the data of another cluster or group");
    cluster.run("down", "--node", "ledger-1").succeeded();
    TestCluster.swap(ledger, root.resolve("other/data/ledger-1"));
    startAndAwait("ledger-1", "holds the data of site b, not of site a");
    SlipsTest.assertLossIsNotAccepted(cluster, "a");
    assertThat(cluster.run("status").out()).doesNotContain("accept-loss", "restore");
    cluster.run("down").succeeded();
    TestCluster.swap(a, b);

    String layout = Files.readString(cluster.directory().configFile());
    Files.writeString(cluster.directory().configFile(), layout.replace("site: b", "site: c"));
    startAndAwait("ledger-1,b-1", "holds the data of site b, not of site c");
    assertThat(cluster.run("add-site", "--site", "c").expect(ExitCode.FAILED).err())
        .contains("holds the data of");
    cluster.run("down").succeeded();
    Files.writeString(cluster.directory().configFile(), layout);

    cluster.run("up").succeeded();
    assertThat(members()).hasSize(98).contains("p6", "p7");
    assertThat(List.of(ledger, a, b)).allMatch(folder -> Files.exists(folder.resolve("owner")));
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(a)))
        .isEqualTo("rwx------");
  }

  /**
   * Site b has B for patients p0 to p399. Site a was sent A for each hundred of them in turn, and
   * refused the second and the fourth load half way, after the ledger had numbered their patients.
   */
  @Test
  void patientsWhomOnlyTheOldLedgerNumberedSpoilNoSnapshot() throws IOException {
    Path root = cluster.directory().root();
    KeptFolder.unpack(Path.of("src/test/upgrades/0.1.0-refused-loads.zip"), root);
    KeptFolder.giveFreePortsAndNewSecrets(cluster);
    cluster.run("up").succeeded();
    String old = Files.readString(root.resolve(KeptFolder.OLD_SNAPSHOT_FILE));
    Set<String> loaded = patients(i -> i / 100 % 2 == 0);
    Set<String> refused = patients(i -> i / 100 % 2 == 1);
    assertThat(membersOf("\"A\" THEN \"B\"", "--snapshot", old)).isEqualTo(loaded);

    // They take ordinals that the old snapshot gives to other patients.
    cluster
        .client()
        .write("a", refused.stream().map(p -> new Event(p, 1, false, p, "A", 0, 1, "")).toList());

    assertThat(membersOf("\"A\" THEN \"B\"")).isEqualTo(patients(_ -> true));
    assertThat(membersOf("\"A\" THEN \"B\"", "--snapshot", old)).isEqualTo(loaded);
    assertThat(membersOf("\"B\" AND NOT \"A\"", "--snapshot", old)).isEqualTo(refused);
  }

  private static Set<String> patients(IntPredicate wanted) {
    return IntStream.range(0, 400)
        .filter(wanted)
        .mapToObj(i -> "p" + i)
        .collect(Collectors.toSet());
  }

  private void startAndAwait(String nodes, String status) {
    cluster.run("up", "--timeout", 20, "--node", nodes);
    SlipsTest.awaitStatus(cluster.directory().root(), status);
  }

  /** Site b may have logged housekeeping since its backup, though it has taken no write. */
  private void acceptLossIfAskedTo() {
    if (cluster.run("up").err().contains("accept-loss")) {
      cluster.run("accept-loss", "--site", "b").succeeded();
    }
    cluster.run("up").succeeded();
  }

  private Set<String> members(Object... options) {
    return membersOf(QUERY, options);
  }

  private Set<String> membersOf(String query, Object... options) {
    Object[] words =
        Stream.concat(Stream.of(options), Stream.of("--json", "--members", query)).toArray();
    JsonNode answer = cluster.run("query", words).succeeded().json();
    return answer
        .required("members")
        .valueStream()
        .map(JsonNode::asText)
        .collect(Collectors.toSet());
  }
}
