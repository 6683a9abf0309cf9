package org.halvern.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.halvern.client.Answer;
import org.halvern.client.QueryRequest;
import org.halvern.model.Event;
import org.halvern.testkit.Disks;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The volumes of a machine with the ledger, the gateway and site b go back, twice. */
final class RolledBackWithdrawalTest {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--sites", "a,b", "--replicas", 1, "--ledgers", 1, "--gateways", 1);

  private static final List<String> MACHINE = List.of("ledger-1", "gateway-1", "b-1");

  @Test
  @Timeout(300)
  void thePatientStaysHiddenUnlessAnAdminGivesUpTheLastCopy() throws Exception {
    for (String patient : List.of("stays", "hidden")) {
      CLUSTER.client().write("b", List.of(new Event(patient, 1, false, patient, "A", 0, 1, "")));
    }
    killAll();
    Map<String, Map<Path, byte[]>> volumes = new HashMap<>();
    for (String node : MACHINE) {
      volumes.put(node, Disks.read(folderOf(node)));
    }
    CLUSTER.run("up").succeeded();
    CLUSTER.run("withdraw", "hidden").succeeded();
    Path backup = CLUSTER.file("none", "").resolveSibling("a.zip");
    CLUSTER.run("backup", "--site", "a", backup).succeeded();

    rollBackWithoutSiteA(volumes);
    var inDoubt = (Answer.Incomplete) ask();
    assertThat(inDoubt.certainMembers()).isEmpty();
    assertThat(inDoubt.body().path("reachableCount").asInt()).isZero();

    // The backup has the withdrawal, but no mark of the ledger.
    TestCluster.delete(folderOf("a-1"));
    CLUSTER.run("restore", "--site", "a", backup).succeeded();
    assertThat(CLUSTER.run("up").expect(1).err()).contains("halvern accept-loss --site a");
    assertThat(ask()).isInstanceOf(Answer.Incomplete.class);
    assertThat(CLUSTER.run("accept-loss", "--site", "a").expect(1).err())
        .contains("--lose-withdrawals");
    CLUSTER.run("accept-loss", "--site", "a", "--lose-withdrawals").succeeded();
    CLUSTER.run("up").succeeded();
    assertThat(((Answer.Complete) ask()).members()).containsExactly("stays");

    rollBackWithoutSiteA(volumes);
    assertThat(CLUSTER.run("retire-site", "--site", "a", "--yes").err())
        .contains("may be the last to know", "--lose-withdrawals");
    CLUSTER.run("retire-site", "--site", "a", "--yes", "--lose-withdrawals").succeeded();
    assertThat(CLUSTER.run("audit").succeeded().out()).contains("that only it knew of");
    CLUSTER.run("withdraw", "hidden").succeeded();
    assertThat(((Answer.Complete) ask()).members()).containsExactly("stays");
  }

  private static void rollBackWithoutSiteA(Map<String, Map<Path, byte[]>> volumes)
      throws IOException, InterruptedException {
    killAll();
    for (String node : MACHINE) {
      Disks.rollBack(folderOf(node), volumes.get(node));
    }
    CLUSTER.run("up", "--node", String.join(",", MACHINE)).succeeded();
    while (!CLUSTER.run("status").out().contains("the sites [a] are missing")) {
      Thread.sleep(200);
    }
  }

  private static void killAll() throws IOException, InterruptedException {
    CLUSTER.kill(CLUSTER.config().nodes());
  }

  private static Answer ask() {
    return CLUSTER.client().query(QueryRequest.of("\"A\"").withMembers());
  }

  private static Path folderOf(String node) {
    return CLUSTER.directory().dataDir(CLUSTER.node(node));
  }
}
