package org.halvern.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.halvern.node.http.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class WithdrawnWhileWaitingTest {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--sites=a,b,c", "--replicas=1", "--ledgers=1", "--gateways=1");

  @Test
  void aWaitThatRunsOutNeitherCountsNorListsThoseWhoWithdrewMeanwhile() throws Exception {
    String rows = "patient,code,time\nstays,X,2020-01-01\nleaves,X,2020-01-01\n";
    CLUSTER.run("load", "--site=a", CLUSTER.file("a.csv", rows)).succeeded();
    CLUSTER.kill(List.of(CLUSTER.node("c-1")));
    String body =
        Json.MAPPER.writeValueAsString(Map.of("query", "\"X\"", "members", true, "waitMs", 15_000));
    var waiting =
        CompletableFuture.supplyAsync(
            () -> CLUSTER.ask("gateway-1", "POST", "/v1/queries", body),
            Thread::startVirtualThread);
    Browser.eventually(() -> assertThat(CLUSTER.run("audit").out()).contains("\"X\""));

    CLUSTER.run("withdraw", "leaves").succeeded();

    JsonNode answer = Json.MAPPER.readTree(waiting.get().body());
    assertThat(answer.path("certainMembers").toString()).isEqualTo("[\"stays\"]");
    assertThat(answer.path("certainCount").asInt()).isEqualTo(1);
  }
}
