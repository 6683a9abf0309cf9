package org.halvern.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.halvern.cli.cluster.NodeProcesses;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

@Timeout(180)
class AddSiteTest {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--sites", "a", "--replicas", 1, "--ledgers", 1, "--gateways", 1);

  @Test
  void aNewSiteIsNotMissingWhileItWarmsUp() throws Exception {
    CLUSTER.run("up").succeeded();
    String endless =
        "-XX:TieredStopAtLevel=1 -Dhalvern.warmUp.laps=1000000 -Dhalvern.warmUp.seconds=3600";
    String usual = System.setProperty(NodeProcesses.EXTRA_OPTIONS, endless);
    try {
      CLUSTER.run("add-site", "--site", "c").succeeded();
    } finally {
      System.setProperty(NodeProcesses.EXTRA_OPTIONS, usual);
    }
    Browser.eventually(() -> CLUSTER.run("query", "\"*\"").succeeded());
    CLUSTER.kill(CLUSTER.config().replicas("c"));
  }

  @Test
  void aNodeThatWasStoppedStaysStopped() throws Exception {
    CLUSTER.run("down", "--node", "a-1").succeeded();
    assertThat(CLUSTER.run("add-site", "--site", "b").expect(1).err()).contains("most other sites");
    assertThat(CLUSTER.run("status").out()).containsPattern("a-1 +site +stopped");

    CLUSTER.run("up").succeeded();
    CLUSTER.run("add-site", "--site", "b").succeeded();
  }
}
