package org.halvern.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.halvern.cli.common.ExitCode;
import org.halvern.client.Correction;
import org.halvern.model.Event;
import org.halvern.node.Deadline;
import org.halvern.node.config.NodeConfig;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Backs a site up, destroys all of its replicas and brings it back, through the command line. */
class BackupTest {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster("--sites", "a,b");

  @TempDir Path folder;

  @Test
  void aBackupThatHoldsEverythingServesAgainByItself() throws Exception {
    CLUSTER.client().write("a", List.of(event("whole", "WHOLE")));
    Path backup = backUp();
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(backup)))
        .isEqualTo("rw-------");
    destroySite();

    CLUSTER.run("restore", "--site", "a", backup).succeeded();
    CLUSTER.run("up").succeeded();

    assertThat(members("WHOLE")).containsExactly("whole");
    CLUSTER.client().write("a", List.of(event("more", "WHOLE")));
    CLUSTER.run("accept-loss", "--site", "a").expect(ExitCode.FAILED);
  }

  @Test
  void anOlderBackupStaysMissingUntilTheLossIsAccepted() throws Exception {
    CLUSTER.client().write("a", List.of(event("kept", "OLDER")));
    String keptSnapshot = query("OLDER").succeeded().json().at("/snapshot/id").asText();
    Path backup = backUp();
    Correction correction = new Correction("c-lost", List.of("a", "b"));
    CLUSTER.client().writePart("b", List.of(event("other", "OLDER")), correction);
    CLUSTER.client().writePart("a", List.of(event("lost", "OLDER")), correction);
    JsonNode lost = query("OLDER").succeeded().json().path("snapshot");
    destroySite();

    CLUSTER.run("restore", "--site", "a", backup).succeeded();
    Deadline patience = Deadline.after(Duration.ofSeconds(60));
    assertThat(CLUSTER.run("up").expect(ExitCode.FAILED).err()).contains("halvern accept-loss");
    assertThat(patience.passed()).as("up waited for a site that cannot serve").isFalse();
    assertThat(CLUSTER.run("status").out()).contains("no replica has all");
    assertThat(query("OLDER").expect(ExitCode.INCOMPLETE).json().path("missingSites").toString())
        .isEqualTo("[\"a\"]");

    assertThat(CLUSTER.run("accept-loss", "--site", "a").succeeded().err())
        .contains("unloaded after the backup");
    CLUSTER.run("up").succeeded();

    assertThat(members("OLDER")).containsExactlyInAnyOrder("kept", "other");
    assertThat(query("OLDER").json().at("/snapshot/versions/a").asLong())
        .isGreaterThan(lost.at("/versions/a").asLong());
    assertThat(CLUSTER.client().writePart("a", List.of(event("lost", "OLDER")), correction))
        .isInstanceOf(Correction.Acknowledged.class);
    assertThat(members("OLDER")).containsExactlyInAnyOrder("kept", "other", "lost");
    assertThat(queryAt(keptSnapshot).succeeded().json().path("count").asInt()).isEqualTo(1);
    queryAt(lost.path("id").asText()).expect(ExitCode.INCOMPLETE);
  }

  @Test
  void restoreRefusesWhatWouldDoHarm() throws Exception {
    CLUSTER.client().write("a", List.of(event("safe", "SAFE")));
    Path backup = backUp();
    byte[] bytes = Files.readAllBytes(backup);
    Path cut = Files.write(folder.resolve("cut.zip"), Arrays.copyOf(bytes, bytes.length / 2));
    Path text = Files.writeString(folder.resolve("text.zip"), "id,patient");

    assertThat(CLUSTER.run("backup", "--site", "a", backup).expect(ExitCode.BAD_INPUT).err())
        .contains("never replaces");
    assertThat(restore("a", backup).expect(ExitCode.FAILED).err()).contains("is running");
    CLUSTER.run("down", "--node", "a-1,b-1").succeeded();
    assertThat(restore("a", backup).expect(ExitCode.FAILED).err()).contains("empty");
    assertThat(restore("b", backup).expect(ExitCode.BAD_INPUT).err())
        .contains("of site a, not of site b");
    assertThat(restore("a", cut).expect(ExitCode.BAD_INPUT).err()).contains("damaged or cut short");
    assertThat(restore("a", text).expect(ExitCode.BAD_INPUT).err())
        .contains("not a Halvern backup");

    CLUSTER.run("up").succeeded();
    assertThat(members("SAFE")).containsExactly("safe");
  }

  private Path backUp() {
    Path backup = folder.resolve("a.zip");
    CLUSTER.run("backup", "--site", "a", backup).succeeded();
    return backup;
  }

  private static Run restore(String site, Path backup) {
    return CLUSTER.run("restore", "--site", site, backup);
  }

  private static void destroySite() throws IOException, InterruptedException {
    List<NodeConfig> replicas = CLUSTER.config().replicas("a");
    CLUSTER.kill(replicas);
    for (NodeConfig replica : replicas) {
      TestCluster.delete(CLUSTER.directory().dataDir(replica));
    }
  }

  private static Run query(String code) {
    return CLUSTER.run("query", "--json", "--members", "\"" + code + "\"");
  }

  private static Run queryAt(String snapshot) {
    return CLUSTER.run("query", "--json", "--snapshot", snapshot, "\"OLDER\"");
  }

  private static List<String> members(String code) {
    return query(code)
        .succeeded()
        .json()
        .path("members")
        .valueStream()
        .map(JsonNode::asText)
        .toList();
  }

  private static Event event(String patient, String code) {
    return new Event(patient, 1, false, patient, code, 0, Double.NaN, "");
  }
}
