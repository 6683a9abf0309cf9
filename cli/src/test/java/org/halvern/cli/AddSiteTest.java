package org.halvern.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

@Timeout(180)
class AddSiteTest {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--sites", "a", "--replicas", 1, "--ledgers", 1, "--gateways", 1);

  @Test
  void aNodeThatWasStoppedStaysStopped() throws Exception {
    CLUSTER.run("down", "--node", "a-1").succeeded();
    CLUSTER.run("add-site", "--site", "b").succeeded();
    assertThat(CLUSTER.run("status").out()).containsPattern("a-1 +site +stopped");
  }
}
