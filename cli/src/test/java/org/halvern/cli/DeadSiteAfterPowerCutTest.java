package org.halvern.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.halvern.client.Answer;
import org.halvern.client.QueryRequest;
import org.halvern.model.Event;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

final class DeadSiteAfterPowerCutTest {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--sites", "a,b,c", "--replicas", 1, "--ledgers", 1, "--gateways", 1);

  @Test
  @Timeout(300)
  void anAdminEndsTheWaitAndTheSiteLaterReturnsWhole() throws Exception {
    for (String site : List.of("a", "b", "c")) {
      CLUSTER.client().write(site, List.of(new Event("e", 1, false, "p-" + site, "A", 0, 1, "")));
    }
    Path oldToken = createToken("old");
    CLUSTER.kill(CLUSTER.config().nodes());
    CLUSTER.run("up", "--node", "ledger-1,gateway-1,a-1,b-1").succeeded();
    while (!CLUSTER.run("status").out().contains("the sites [c] are missing")) {
      Thread.sleep(200);
    }
    assertThat(CLUSTER.run("status").out()).contains("stop-waiting --lose-withdrawals");
    assertThat(askAandB(createToken("new")).out()).contains("missingSites").doesNotContain("p-a");
    assertThat(CLUSTER.run("stop-waiting").err()).contains("may be the last to know");

    assertThat(CLUSTER.run("stop-waiting", "--lose-withdrawals").succeeded().out())
        .contains("Site c is still missing");

    assertThat(askAandB(oldToken).succeeded().out()).contains("p-a", "p-b");
    assertThat(ask()).isInstanceOf(Answer.Incomplete.class);
    assertThat(CLUSTER.run("audit").succeeded().out()).contains("stop-waiting");
    assertThat(CLUSTER.run("retire-site", "--site", "c", "--yes").err())
        .containsSubsequence("Waiting up to a minute", "may be the last to know");
    CLUSTER.run("withdraw", "p-a").succeeded();

    CLUSTER.run("up").succeeded();
    assertThat(((Answer.Complete) ask()).members()).containsExactlyInAnyOrder("p-b", "p-c");
  }

  private static Path createToken(String name) throws IOException {
    return CLUSTER.file(
        name,
        CLUSTER
            .run("token create", name, "--role", "members", "--role", "sites")
            .succeeded()
            .out()
            .strip());
  }

  private static Run askAandB(Path token) {
    return CLUSTER.run(
        "query", "\"A\"", "--sites", "a,b", "--members", "--json", "--token-file", token);
  }

  private static Answer ask() {
    return CLUSTER.client().query(QueryRequest.of("\"A\"").withMembers());
  }
}
