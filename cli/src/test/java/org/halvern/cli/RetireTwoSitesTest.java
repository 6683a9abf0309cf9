package org.halvern.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.halvern.cli.common.ExitCode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class RetireTwoSitesTest {
  @RegisterExtension
  static final TestCluster CLUSTER = new TestCluster("--sites", "a,b,c", "--replicas", 1);

  @Test
  void aRetiredSiteThatMissedARevocationLeavesWithItsWitness() throws Exception {
    CLUSTER.run("token create", "ada", "--role", "members").succeeded();
    CLUSTER.kill(CLUSTER.config().replicas("a"));
    CLUSTER.run("token revoke", "ada").succeeded();
    CLUSTER.kill(CLUSTER.config().replicas("c"));
    assertThat(retire("a").expect(ExitCode.FAILED).err()).contains("must stay in cluster.yaml");

    retire("c").succeeded();

    assertThat(CLUSTER.config().sites()).containsExactly("b");
  }

  private static Run retire(String site) {
    return CLUSTER.run("retire-site", "--site", site, "--yes", "--drain", 0);
  }
}
