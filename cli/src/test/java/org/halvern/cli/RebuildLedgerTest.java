package org.halvern.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.halvern.cli.common.ExitCode;
import org.halvern.client.Correction;
import org.halvern.client.HalvernClient;
import org.halvern.model.Event;
import org.halvern.model.SiteVersion;
import org.halvern.node.Deadline;
import org.halvern.node.config.NodeConfig;
import org.halvern.node.config.Role;
import org.halvern.replication.Replicas;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Takes the ledger's disks away, or puts old copies back, while the sites keep theirs. */
class RebuildLedgerTest {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster("--sites", "a,b");

  private static final String LEDGER = "ledger-1,ledger-2,ledger-3";

  @TempDir Path folder;

  @Test
  void aLedgerFromLastNightsCopyNeverGivesAWrongCohort() throws Exception {
    CLUSTER.client().write("a", List.of(event("p1", "STATIN"), event("p2", "STATIN")));
    Path token =
        Files.writeString(
            folder.resolve("token"),
            CLUSTER.run("token create", "ada", "--role", "members").succeeded().out());
    String query = "\"STATIN\" AND NOT \"DEATH\"";
    JsonNode old = ask(query).succeeded().json();
    CLUSTER.kill(ledger());
    for (NodeConfig node : ledger()) {
      String from = CLUSTER.directory().dataDir(node).toString();
      assertThat(new ProcessBuilder("cp", "-a", from, from + ".copy").start().waitFor()).isZero();
    }
    CLUSTER.run("up").succeeded();
    CLUSTER.client().write("a", List.of(event("p3", "STATIN")));
    long version = CLUSTER.client().write("b", List.of(event("p2", "DEATH")));
    CLUSTER.run("token revoke", "ada").succeeded();

    CLUSTER.kill(CLUSTER.config().nodes());
    emptyLedger();
    for (NodeConfig node : ledger()) {
      Path dataDir = CLUSTER.directory().dataDir(node);
      Files.move(Path.of(dataDir + ".copy"), dataDir);
    }
    CLUSTER.run("up", "--node", LEDGER + ",a-1,a-2,a-3,gateway-1").succeeded();
    awaitStatus("halvern rebuild-ledger");
    assertThat(CLUSTER.run("rebuild-ledger").succeeded().out())
        .contains("Not heard from yet: b", "repeat every 'halvern withdraw'");

    JsonNode partial = ask(query).expect(ExitCode.INCOMPLETE).json();
    assertThat(partial.path("missingSites").toString()).isEqualTo("[\"b\"]");
    assertThat(partial.has("undeterminedCount")).isFalse();
    assertThat(partial.path("certainCount").asInt(-1)).isZero();
    CLUSTER.client().write("a", List.of(event("p4", "STATIN")));

    CLUSTER.run("up").succeeded();
    JsonNode whole = ask(query).succeeded().json();
    assertThat(members(whole)).containsExactlyInAnyOrder("p1", "p3", "p4");
    assertThat(whole.at("/snapshot/versions/b").asLong()).isGreaterThan(version);
    assertThat(members(askAt(old, query).succeeded().json())).containsExactlyInAnyOrder("p1", "p2");
    assertThat(CLUSTER.run("query", "--token-file", token, query).expect(ExitCode.FAILED).err())
        .contains("revoked");
    assertThat(CLUSTER.run("audit").succeeded().out()).contains("rebuild-ledger", "gap");
  }

  @Test
  void aStartNotesTheEpochOfARebuildThatLeftNoRecord() throws Exception {
    CLUSTER.run("rebuild-ledger").succeeded();
    Path record = CLUSTER.directory().root().resolve("ledger-epoch");
    String noted = Files.readString(record);
    Files.delete(record);

    CLUSTER.run("up").succeeded();

    assertThat(record).hasContent(noted);
  }

  @Test
  void aRebuildThatNoOtherNodeWitnessesStillStartsALaterEpoch() throws Exception {
    CLUSTER.run("rebuild-ledger").succeeded();
    long before = CLUSTER.client().write("a", List.of(event("r1", "EPOCH")));
    CLUSTER.kill(CLUSTER.config().nodes());
    emptyLedger();

    String said = CLUSTER.run("rebuild-ledger").succeeded().out();

    assertThat(said).contains("as epoch " + (before / SiteVersion.EPOCH_SPAN + 1) + ".");
    CLUSTER.run("up").succeeded();
    assertThat(members(ask("\"EPOCH\"").succeeded().json())).containsExactly("r1");
  }

  @Test
  void aLostLedgerComesBackWithOrWithoutItsBackupAndCorrectionsStayWhole() throws Exception {
    HalvernClient client = CLUSTER.client();
    client.write("a", List.of(event("q1", "MOVED")));
    JsonNode old = ask("\"MOVED\"").succeeded().json();
    Path backup = folder.resolve("ledger.zip");
    String id = CLUSTER.run("definitions save", "moved", "\"MOVED\"").succeeded().out().strip();
    CLUSTER.run("backup", "--ledger", backup).succeeded();
    Correction move = new Correction("move", List.of("a", "b"));
    Correction withdrawn = new Correction("withdrawn", List.of("a", "b"));
    client.writePart("a", List.of(event("q9", "MOVED")), withdrawn);
    client.withdraw("a", "withdrawn");
    client.writePart("a", List.of(event("q7", "MOVED")), new Correction("waits, é", move.sites()));
    client.writePart("b", List.of(event("q2", "MOVED")), move);
    CLUSTER.kill(CLUSTER.config().replicas("b"));
    client.writePart("a", List.of(Event.retraction("q1MOVED", 2), event("q3", "MOVED")), move);

    CLUSTER.kill(ledger());
    emptyLedger();
    var saved =
        CompletableFuture.supplyAsync(
            () -> CLUSTER.run("backup", "--site", "a", folder.resolve("a.zip")));
    var export = CLUSTER.run("export", "--site", "a").succeeded();
    assertThat(export.out()).contains("q3MOVED").doesNotContain("q1MOVED", "q7MOVED", "q9MOVED");
    assertThat(export.err()).contains("leaves out 1 cross-site correction", "waits, é");
    saved.join().succeeded();

    CLUSTER.run("rebuild-ledger", "--backup", backup).succeeded();
    CLUSTER.run("up").succeeded();
    assertThat(members(ask("\"MOVED\"").succeeded().json())).containsExactlyInAnyOrder("q2", "q3");
    assertThat(members(askAt(old, "\"MOVED\"").succeeded().json())).containsExactly("q1");
    assertThat(members(askAt(old, "SAVED \"" + id + "\"").succeeded().json()))
        .containsExactly("q1");
    assertThat(CLUSTER.run("audit", "--site", "a").succeeded().out()).contains("export", "backup");
    client.withdraw("a", "waits, é");

    CLUSTER.kill(ledger());
    emptyLedger();
    CLUSTER.run("rebuild-ledger").succeeded();
    assertThat(members(ask("\"MOVED\"").succeeded().json())).containsExactlyInAnyOrder("q2", "q3");
    askAt(old, "\"MOVED\"").expect(ExitCode.FAILED);
    // The gateways have seen higher sequences than this ledger has made.
    client.write("a", List.of(event("q4", "NEWCODE")));
    assertThat(CLUSTER.run("codes", "NEWCODE").succeeded().out()).contains("NEWCODE");
    assertThatThrownBy(() -> client.writePart("b", List.of(event("q8", "MOVED")), withdrawn))
        .hasMessageContaining("withdrawn");

    // The ledger has been founded anew since the backup, so a node given that could never rejoin.
    CLUSTER.kill(List.of(ledger().getFirst()));
    TestCluster.delete(CLUSTER.directory().dataDir(ledger().getFirst()));
    assertThat(CLUSTER.run("rebuild-ledger", "--backup", backup).succeeded().err())
        .contains("still hold data (ledger-2, ledger-3)");
    CLUSTER.run("up").succeeded();

    // Founded by mistake, it can log nothing, and yet has a history of its own.
    CLUSTER.kill(ledger());
    emptyLedger();
    for (NodeConfig node : ledger()) {
      Replicas.bootstrap(CLUSTER.directory().dataDir(node));
    }
    CLUSTER.run("up", "--node", LEDGER).succeeded();
    awaitStatus("halvern rebuild-ledger");
    assertThat(CLUSTER.run("rebuild-ledger", "--backup", backup).succeeded().err())
        .contains("still hold data (ledger-1, ledger-2, ledger-3)");
    CLUSTER.run("up").succeeded();
  }

  private static void awaitStatus(String text) throws InterruptedException {
    Deadline patience = Deadline.after(Duration.ofSeconds(60));
    while (!CLUSTER.run("status").out().contains(text)) {
      assertThat(patience.passed()).as("status never said " + text).isFalse();
      Thread.sleep(200);
    }
  }

  private static List<NodeConfig> ledger() {
    return CLUSTER.config().nodes(Role.LEDGER);
  }

  private static void emptyLedger() throws IOException {
    for (NodeConfig node : ledger()) {
      TestCluster.delete(CLUSTER.directory().dataDir(node));
    }
  }

  private static Run ask(String query) {
    return CLUSTER.run("query", "--json", "--members", query);
  }

  private static Run askAt(JsonNode earlier, String query) {
    return CLUSTER.run(
        "query", "--json", "--members", "--snapshot", earlier.at("/snapshot/id").asText(), query);
  }

  private static List<String> members(JsonNode answer) {
    return answer.path("members").valueStream().map(JsonNode::asText).toList();
  }

  private static Event event(String patient, String code) {
    return new Event(patient + code, 1, false, patient, code, 0, Double.NaN, "");
  }
}
