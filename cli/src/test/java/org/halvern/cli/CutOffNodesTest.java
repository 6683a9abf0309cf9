package org.halvern.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.cli.Browser.eventually;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.halvern.cli.cluster.Bootstrap;
import org.halvern.client.QueryRequest;
import org.halvern.model.Event;
import org.halvern.node.config.Layout;
import org.halvern.node.config.NodeConfig;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/**
 * Nodes that clients reach, but that do not reach each other. How soon they are hidden is for the
 * history checker to judge.
 */
@EnabledOnOs(value = OS.LINUX, disabledReason = "needs a second loopback address")
class CutOffNodesTest {
  private static final TestCluster CLUSTER = new TestCluster();
  private static final String QUERY = "\"A\"";
  private static final String BODY = "{\"query\": \"\\\"A\\\"\"}";
  private static final String WRITE =
      "{\"events\": [{\"patient\": \"w\", \"code\": \"W\", \"time\": \"2020-01-01\"}]}";
  private static final String SAID_AT_ONCE = "this node is cut off";

  private static CuttableLinks links;
  private static String token;

  @BeforeAll
  static void start() throws IOException {
    CLUSTER.useFreshFolder(CutOffNodesTest.class);
    Bootstrap.createOnThisMachine(
        CLUSTER.directory(), new Layout.Shape(List.of("a"), 3, 1, 2), null);
    links = new CuttableLinks(CLUSTER.directory());
    CLUSTER.run("up").succeeded();
    write("A");
    token = CLUSTER.run("token create", "ada", "--role=members").succeeded().out().strip();
  }

  @AfterEach
  void heal() {
    links.heal();
    CLUSTER.run("status", "--wait", 120).succeeded();
  }

  @AfterAll
  static void stop() throws Exception {
    CLUSTER.stop();
    links.close();
  }

  @Test
  void aGatewayWithoutTheLedgerSaysSoAndEveryClientMovesOn() throws Exception {
    cutFromLedger("gateway-1", "/v1/queries", BODY);
    var query = QueryRequest.of(QUERY).withTimeout(Duration.ofMinutes(1));
    // Of two calls, one begins at each gateway.
    for (int i = 0; i < 2; i++) {
      assertThat(CLUSTER.client().query(query).requireComplete().count()).isOne();
    }
    assertThat(CLUSTER.run("query", "--timeout-ms", 60_000, QUERY).succeeded().out())
        .startsWith("1 patient");
    assertCountsOne(
        Programs.firstThatRuns("python3", "-c", "import pandas"),
        "-Bc",
        """
        import sys; sys.path.insert(0, "../clients/python"); import halvern
        print(halvern.Gateway(sys.argv[2:], timeout=60).count(sys.argv[1]).count)""");
    assertCountsOne(
        Programs.firstThatRuns("Rscript", "-e", "library(curl); library(jsonlite)"),
        "-e",
        """
        a <- commandArgs(TRUE); for (f in list.files("../clients/r/R", full.names = TRUE)) source(f); \
        cat(count_cohort(gateway(a[-1], timeout = 60), a[1])$count)""");
  }

  @Test
  @EnabledIf(
      value = "org.halvern.cli.Browser#isInstalled",
      disabledReason = "needs chromium and chromedriver on the path")
  void soDoesItsPage(@TempDir Path downloads) {
    cutFromLedger("gateway-1", "/v1/queries", BODY);
    try (Browser browser = new Browser(downloads)) {
      browser.openInANewTab(url("gateway-1"), token);
      browser.run(QUERY);
      browser.sees(".count", "1");
    }
  }

  @Test
  void aGatewayThatDoesNotReachASiteAnswersThroughItsPeer() {
    links.cut("gateway-1", "a-");
    eventually(
        () ->
            assertThat(CLUSTER.ask("gateway-1", "GET", "/v1/status").body())
                .contains("other gateways do its work"));
    eventually(
        () ->
            assertThat(CLUSTER.ask("gateway-1", "POST", "/v1/queries", BODY).body())
                .contains("\"count\":1"));
  }

  @Test
  void aLeaderThatIsCutOffSaysSoAndItsWriterMovesOn() {
    String leader =
        CLUSTER.config().replicas("a").stream()
            .map(NodeConfig::name)
            .filter(
                name -> CLUSTER.ask(name, "GET", "/v1/status").body().contains("\"leader\":true"))
            .findFirst()
            .orElse("a-1");
    cutFromLedger(leader, "/v1/events", WRITE);
    write("without the ledger");
    links.cut(leader, "");
    write("without anyone");
  }

  private static void cutFromLedger(String node, String path, String body) {
    links.cut(node, "ledger");
    eventually(() -> assertThat(CLUSTER.ask(node, "GET", "/ready").statusCode()).isEqualTo(503));
    eventually(
        () -> assertThat(CLUSTER.ask(node, "POST", path, body).body()).contains(SAID_AT_ONCE));
  }

  private static void assertCountsOne(String program, String option, String script)
      throws Exception {
    var command =
        new ProcessBuilder(program, option, script, QUERY, url("gateway-1"), url("gateway-2"));
    command.environment().put("HALVERN_TOKEN", token);
    Process process = command.redirectError(ProcessBuilder.Redirect.INHERIT).start();
    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8).strip()).isEqualTo("1");
  }

  private static void write(String code) {
    CLUSTER.client().write("a", List.of(new Event(code, 1, false, "p", code, 0, Double.NaN, "")));
  }

  private static String url(String node) {
    return CLUSTER.config().url(CLUSTER.node(node)).resolve("/").toString();
  }
}
