package org.halvern.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import org.halvern.cli.cluster.NodeMain;
import org.halvern.cli.cluster.NodeProcesses;
import org.halvern.client.Answer;
import org.halvern.client.QueryRequest;
import org.halvern.model.Event;
import org.halvern.node.Node;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.function.Executable;

/** What a node does and says between its start and its first query. */
@Timeout(240)
class WarmUpTest {
  private static final QueryRequest QUERY =
      QueryRequest.of("\"*\"").withTimeout(Duration.ofSeconds(30));

  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--sites=a", "--replicas=1", "--ledgers=1", "--gateways=1");

  private static void await(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(50);
    }
  }

  private static boolean isReady(String node) {
    return CLUSTER.ask(node, "GET", "/ready").statusCode() == 200;
  }

  private static void write() {
    CLUSTER.client().write("a", List.of(new Event("e", 1, false, "p", "A", 0, Double.NaN, "")));
  }

  private static long count() {
    return ((Answer.Complete) CLUSTER.client().query(QUERY)).count();
  }

  /** Runs the node in this process, where the test decides when it is warm. */
  private static void whileCold(String name, Executable checks) throws Throwable {
    CLUSTER.kill(List.of(CLUSTER.node(name)));
    AtomicBoolean warm = new AtomicBoolean();
    try (Node _ = NodeMain.start(CLUSTER.directory(), name, warm::get)) {
      write();
      checks.execute();
      assertThat(isReady(name)).isFalse();
      assertThat(CLUSTER.ask(name, "GET", "/v1/status").body()).contains("\"state\":\"starting\"");
      warm.set(true);
      await(() -> isReady(name));
      assertThat(count()).isOne();
    } finally {
      CLUSTER.run("up").succeeded();
    }
  }

  @Test
  void aColdReplicaTakesWritesButNoQuery() throws Throwable {
    whileCold(
        "a-1",
        () -> {
          // Until the next ping, the gateway may go by what the last process said.
          await(() -> CLUSTER.ask("gateway-1", "GET", "/v1/sites").body().contains("down"));
          assertThat(CLUSTER.client().query(QUERY)).isInstanceOf(Answer.Incomplete.class);
        });
  }

  @Test
  void aColdGatewayRefusesAtOnce() throws Throwable {
    whileCold(
        "gateway-1",
        () ->
            assertThat(
                    CLUSTER
                        .ask("gateway-1", "POST", "/v1/queries", "{\"query\": \"\\\"A\\\"\"}")
                        .body())
                .contains("\"code\":\"unavailable\"", "has just started"));
  }

  @Test
  void aProcessWarmsUpOnPatientsOfItsOwnAndLeavesNoTrace() throws Exception {
    write();
    String trail = CLUSTER.run("audit").succeeded().out();
    String usual = System.setProperty(NodeProcesses.EXTRA_OPTIONS, "-XX:TieredStopAtLevel=1");
    try {
      CLUSTER.kill(List.of(CLUSTER.node("a-1"), CLUSTER.node("gateway-1")));
      CLUSTER.run("up").succeeded();
    } finally {
      System.setProperty(NodeProcesses.EXTRA_OPTIONS, usual);
    }
    var processes = new NodeProcesses(CLUSTER.directory(), CLUSTER.config());
    for (String name : List.of("a-1", "gateway-1")) {
      Path log = processes.logFile(CLUSTER.node(name));
      await(() -> Files.readString(log).contains("WarmUp"));
      assertThat(log).content().contains("Warmed up in");
      assertThat(CLUSTER.directory().dataDir(CLUSTER.node(name)).resolve("warm-up")).doesNotExist();
    }
    assertThat(CLUSTER.run("audit").succeeded().out()).isEqualTo(trail);
    assertThat(count()).isOne();
  }
}
