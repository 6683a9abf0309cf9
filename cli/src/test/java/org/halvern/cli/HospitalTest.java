package org.halvern.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.halvern.cli.cluster.Bootstrap;
import org.halvern.cli.cluster.NodeMain;
import org.halvern.cli.common.ExitCode;
import org.halvern.client.Answer;
import org.halvern.client.HalvernClient;
import org.halvern.client.HospitalAccess;
import org.halvern.client.QueryRequest;
import org.halvern.model.Event;
import org.halvern.model.Refusal;
import org.halvern.node.Deadline;
import org.halvern.node.LoopbackLayout;
import org.halvern.node.Node;
import org.halvern.node.auth.Authenticator;
import org.halvern.node.auth.LiveTls;
import org.halvern.node.config.ClusterConfig;
import org.halvern.node.config.ClusterDirectory;
import org.halvern.node.config.NodeConfig;
import org.halvern.node.http.Json;
import org.halvern.testkit.TunnelProxy;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/**
 * A network with bundles and TLS. Site a's two machines are outbound, and reach the hub through a
 * proxy. Site b is dialled.
 */
@EnabledOnOs(value = OS.LINUX, disabledReason = "other systems have a single loopback address")
class HospitalTest {
  private static final Duration AMPLE = Duration.ofSeconds(90);
  private static final String CHAIN_TEXT = "\"A\" THEN \"B\"";
  private static final QueryRequest CHAIN = QueryRequest.of(CHAIN_TEXT);
  private static final Path RULES = Path.of("src/main/dist/prometheus");
  private static final int MEMBERS = 30;
  private static final String REASON = "Ethics review until Friday";
  private static final String OWN_TOKEN = "a:only-the-hospital-knows";
  private static final Map<String, Node> NODES = new ConcurrentHashMap<>();

  @TempDir static Path folder;
  private static ClusterDirectory operator;
  private static ClusterConfig config;
  private static TunnelProxy proxy;
  private static HalvernClient admin;

  @BeforeAll
  static void install() throws Exception {
    operator = new ClusterDirectory(folder.resolve("operator"));
    Iterator<NodeConfig> ports = LoopbackLayout.plan(List.of("a"), 3, 1, 1).nodes().iterator();
    var layout =
        new StringBuilder(
            """
        version: 1
        cluster: hospitals
        tls: true
        hosts:
        - {name: hub, address: 127.0.0.1}
        - {name: a1, address: 127.0.0.2, outbound: true}
        - {name: a2, address: 127.0.0.3, outbound: true}
        - {name: b1, address: 127.0.0.4}
        nodes:
        """);
    for (String node :
        List.of(
            "ledger-1, role: ledger, host: hub",
            "gateway-1, role: gateway, host: hub",
            "a-1, role: site, site: a, host: a1",
            "a-2, role: site, site: a, host: a2",
            "b-1, role: site, site: b, host: b1")) {
      NodeConfig free = ports.next();
      layout.append(
          "- {name: %s, http: %d, rpc: %d}\n".formatted(node, free.httpPort(), free.rpcPort()));
    }
    ClusterDirectory.writePrivately(operator.configFile(), layout.toString());
    config = operator.readConfig();
    Run.of("bundle", "--dir", operator.root(), "--out", folder).succeeded();
    proxy = new TunnelProxy(hubPorts());
    writeFiles("");
    for (NodeConfig node : config.nodes()) {
      Bootstrap.found(host(node.host().name()), List.of(node));
      start(node.name());
    }
    Run.of("status", "--dir", operator.root(), "--wait", 90).succeeded();
    admin = client(HospitalAccess.NONE);
    admin.write("a", events("A", 0));
    admin.write("b", events("B", 100));
  }

  @AfterEach
  void leaveASoundNetwork() throws Exception {
    writeFiles("");
    Run.of("status", "--dir", operator.root(), "--wait", 90).succeeded();
    await(() -> admin.query(CHAIN) instanceof Answer.Complete);
    assertThat(admin.query(CHAIN).requireComplete().count()).isEqualTo(MEMBERS);
    assertThat(hubPorts()).containsAll(proxy.asked());
  }

  @AfterAll
  static void stop() throws IOException {
    admin.close();
    NODES.values().parallelStream().forEach(Node::close);
    proxy.close();
  }

  @Test
  void outsideTheHospitalItIsSeenOnlyThroughTheHub() throws Exception {
    assertThat(admin.query(CHAIN).requireComplete().count()).isEqualTo(MEMBERS);
    cutOff();
    try {
      // Its ports are open to these commands, which must not dial them.
      await(() -> stateOf("a-1", operator).equals("unreachable"));
      assertThat(stateOf("a-1", host("hub"))).isEqualTo("unreachable");
      assertThat(Run.of("audit", "--dir", operator.root(), "--site", "a").succeeded().out())
          .contains("\"A\" THEN \"B\"");
      assertThat(((Answer.Incomplete) admin.query(CHAIN)).missingSites()).containsExactly("a");

      assertThat(stateOf("a-2", host("a1"))).isNotEqualTo("unreachable");
      assertThat(stateOf("gateway-1", host("a1"))).isEqualTo("unreachable");
      await(() -> Run.of("status", "--dir", host("a1").root()).out().contains("refuses CONNECT"));
    } finally {
      proxy.refuse(false);
    }
    await(() -> stateOf("b-1", host("a1")).equals("serving"));
  }

  @Test
  void whoeverCannotDialTheHospitalIsToldWhy() throws Exception {
    var outside = new ClusterDirectory(folder.resolve("outside"));
    ClusterDirectory.writePrivately(
        outside.configFile(),
        Files.readString(operator.configFile()).replaceAll("127.0.0.([234])", "127.0.1.$1"));
    try (var client =
        HalvernClient.forCluster(
            operator, outside.readConfig(), operator.readAdminToken(), Duration.ZERO)) {
      assertThatThrownBy(() -> client.write("a", events("A", 0)))
          .hasMessageContaining("only from inside its hospital");
      assertThatThrownBy(() -> client.write("b", events("B", 100)))
          .hasMessageContaining("cannot reach any replica of site b (");
    }
  }

  @Test
  void aRestoreSaysWhatToStartOnEachMachine() {
    Path backup = folder.resolve("a.zip");
    Path machines = folder.resolve("new-machines");
    Run.of("backup", "--dir", operator.root(), "--site", "a", backup).succeeded();
    Run.of("bundle", "--dir", operator.root(), "--out", machines).succeeded();

    Run restore =
        Run.of("restore", "--dir", machines.resolve("a1"), "--host", "a1", "--site", "a", backup);

    assertThat(restore.succeeded().out())
        .containsPattern("on a1: halvern up --dir .* --node a-1\n")
        .containsPattern("on a2: halvern up --dir .* --node a-2\n");
  }

  @Test
  void aRestartedLedgerHearsTheHospital() throws Exception {
    for (String name : List.of("ledger-1", "a-1", "a-2")) {
      NODES.remove(name).close();
    }
    for (String name : List.of("a-1", "a-2", "ledger-1")) {
      start(name);
    }
    assertThat(admin.write("a", events("AFTER", 0))).isPositive();
  }

  @Test
  void aPauseIsNamedInAnswersWhichCanBeFinishedLater() throws Exception {
    writeFiles("pause: " + REASON);
    await(() -> admin.query(CHAIN).body().at("/pausedSites/a").asText().equals(REASON));
    await(() -> status(operator).findValuesAsText("paused").equals(List.of(REASON, REASON)));

    var held = (Answer.Incomplete) admin.query(CHAIN);
    assertThat(held.missingSites()).containsExactly("a");
    assertThat(held.canBeFinished()).isTrue();
    assertThat(Run.of("query", "--dir", operator.root(), "\"A\"").expect(ExitCode.INCOMPLETE).out())
        .contains(REASON);
    assertThat(admin.write("a", events("WHILE-PAUSED", 0))).isPositive();
    Run.of("status", "--dir", operator.root(), "--wait", 90).succeeded();
    assertThat(metrics("gateway-1"))
        .contains("sites_paused{site=\"a\"} 1", "sites_up{site=\"a\"} 0", "sites_up{site=\"b\"} 1")
        .containsPattern("sites_missed_total.site=\"a\". [1-9]")
        .doesNotContain("halvern_gateway_site_");

    writeFile("a2", "");
    await(() -> status(operator).path("problems").toString().contains("hospital-a.yaml differ"));
    QueryRequest again = CHAIN.atSnapshot(held.snapshotId());
    await(() -> admin.query(again) instanceof Answer.Complete);
    assertThat(admin.query(again).requireComplete().count()).isEqualTo(MEMBERS);
  }

  @Test
  void thePausedSitesTotalsGoOnceItHasErasedAPatientAndNoSooner() throws Exception {
    admin.write("a", List.of(new Event("fell", 1, false, "leaver", "FELL", 0, Double.NaN, "")));
    admin.write("b", List.of(new Event("left", 1, false, "other", "LEFT", 0, Double.NaN, "")));
    await(() -> isFound("FELL") && isFound("LEFT"));
    writeFiles("pause: " + REASON);
    admin.write("a", events("AFTER-THE-TOTALS", 0));

    Run.of("withdraw", "--dir", operator.root(), "--erase", "other").succeeded();
    await(() -> !isFound("LEFT"));
    assertThat(isFound("FELL")).isTrue();

    Run.of("withdraw", "--dir", operator.root(), "--erase", "leaver").succeeded();
    await(() -> !isFound("FELL"));
    Path totals = host("hub").dataDir(config.node("gateway-1").orElseThrow()).resolve("totals");
    assertThat(totals).isDirectoryContaining("glob:**/b").isDirectoryNotContaining("glob:**/a");
  }

  private static boolean isFound(String code) {
    return !admin.callGateway("GET", "/v1/codes?search=" + code, null).get("codes").isEmpty();
  }

  @Test
  void theAdminCannotPassTheVeto() throws Exception {
    writeFiles("tokens: {feed: " + Authenticator.hash(OWN_TOKEN) + "}");
    assertThat(isVetoed(admin)).isTrue();
    assertVetoed(() -> admin.write("a", events("VETOED", 0)));
    assertVetoed(() -> admin.downloadFromSite("a", "/v1/backup").close());

    try (var own = client(new HospitalAccess(Optional.empty(), Optional.of(OWN_TOKEN)));
        var guess = client(new HospitalAccess(Optional.empty(), Optional.of("a:a-guess")))) {
      assertThat(isVetoed(guess)).isTrue();
      assertThat(isVetoed(own)).isFalse();
      assertThat(own.write("a", events("ALLOWED", 0))).isPositive();
    }

    writeFiles("tokens: [");
    await(() -> admin.query(CHAIN).body().has("pausedSites"));
    assertThat(isVetoed(admin)).isTrue();
    await(() -> status(host("a1")).path("problems").toString().contains("hospital-a.yaml:"));
  }

  @Test
  void theRecordHasEachQueryUnderItsOwnAuditNumberAndEachExportWhole() throws Exception {
    // Queries that come together share one entry of the ledger.
    List<Answer> answers =
        IntStream.range(0, 12)
            .boxed()
            .gather(
                Gatherers.mapConcurrent(
                    12, n -> admin.query(QueryRequest.of(CHAIN_TEXT + " -- " + n))))
            .toList();
    long exported;
    try (var export = admin.export("b", null, HalvernClient.ExportFormat.CSV)) {
      exported = export.body().readAllBytes().length;
    }

    List<JsonNode> rows = sent("a1", "a2", "b1");
    List<JsonNode> trail =
        jsonLines(
            Run.of("audit", "--dir", operator.root(), "--json", "--act", "query", "--limit", 12));
    for (JsonNode entry : trail) {
      int asked = Integer.parseInt(entry.path("subject").asText().replaceFirst(".*-- ", ""));
      JsonNode stats = answers.get(asked).body().path("stats");
      List<JsonNode> own =
          rows.stream().filter(row -> row.path("audit").equals(entry.path("number"))).toList();
      assertThat(sum(own, "bytes")).isGreaterThanOrEqualTo(stats.required("summaryBytes").asLong());
      assertThat(sum(own, "instants"))
          .isGreaterThanOrEqualTo(stats.required("instantsRevealed").asLong());
      assertThat(sum(own, "patients")).isGreaterThanOrEqualTo(2 * MEMBERS);
      assertThat(own).allMatch(row -> row.path("to").asText().equals("gateway-1"));
    }
    assertThat(trail).hasSize(12);
    assertThat(sent("b1"))
        .filteredOn(row -> row.path("act").asText().equals("export"))
        .singleElement()
        .matches(
            row ->
                row.path("bytes").asLong() == exported && row.path("to").asText().equals("admin"));
    assertThat(rows.toString()).doesNotContain("patient-");
    assertThat(Run.of("sent", "--dir", host("b1").root()).succeeded().out()).contains("export");
    assertThat(Run.of("sent", "--dir", host("b1").root(), "--json", "--since", "2999-01-01").out())
        .isEmpty();
    Run.of("sent", "--dir", folder.resolve("mistyped")).expect(ExitCode.BAD_INPUT);
  }

  @Test
  void aStatusTokenReadsAllThatTheAlertRulesUse() throws Exception {
    for (String life : List.of("2h", "90d")) {
      Run.of(
              "token",
              "create",
              "feed-" + life,
              "--dir",
              operator.root(),
              "--role",
              "write:b",
              "--expires-in",
              life)
          .succeeded();
    }
    String served = metrics("ledger-1") + metrics("gateway-1") + metrics("b-1");
    Pattern.compile("halvern_\\w+")
        .matcher(Files.readString(RULES.resolve("alerts.yml")))
        .results()
        .forEach(name -> assertThat(served).containsPattern("\n" + name.group() + "[{ ]"));
    Matcher soonest =
        Pattern.compile("token_expiry_seconds.role=\"write:b\". (\\S+)").matcher(served);
    assertThat(soonest.find()).isTrue();
    assertThat(Double.parseDouble(soonest.group(1)) - Instant.now().getEpochSecond())
        .isBetween(3600.0, 7200.0);
  }

  @Test
  void theAlertRulesPassTheirOwnTests() throws Exception {
    Assumptions.assumeTrue(
        new ProcessBuilder("/bin/sh", "-c", "command -v promtool").start().waitFor() == 0,
        "promtool is not on the path");
    Process promtool =
        new ProcessBuilder("promtool", "test", "rules", RULES.resolve("alerts-test.yml").toString())
            .redirectErrorStream(true)
            .start();
    String said = new String(promtool.getInputStream().readAllBytes(), UTF_8);
    assertThat(promtool.waitFor()).as(said).isZero();
  }

  private static void start(String name) throws IOException {
    NODES.put(name, NodeMain.start(host(config.node(name).orElseThrow().host().name()), name));
  }

  private static ClusterDirectory host(String name) {
    return new ClusterDirectory(folder.resolve(name));
  }

  private static List<String> hubPorts() {
    return config.hub().stream()
        .flatMap(node -> Stream.of(node.httpPort(), node.rpcPort()).map(node.host()::authority))
        .toList();
  }

  private static void cutOff() throws Exception {
    proxy.refuse(true);
    await(
        () -> {
          proxy.dropAll();
          return admin.query(CHAIN) instanceof Answer.Incomplete;
        });
  }

  private static void writeFiles(String line) throws IOException {
    writeFile("a1", line);
    writeFile("a2", line);
  }

  /** It is in force when this returns. */
  private static void writeFile(String host, String line) throws IOException {
    ClusterDirectory.writePrivately(
        host(host).hospitalFile("a"), "version: 1\nproxy: " + proxy.url() + "\n" + line + "\n");
    NODES.values().stream()
        .filter(node -> node.self().host().name().equals(host))
        .forEach(node -> node.hospitalFile().refresh());
  }

  private static HalvernClient client(HospitalAccess hospital) throws IOException {
    return HalvernClient.forCluster(operator, config, operator.readAdminToken(), AMPLE, hospital);
  }

  private static List<Event> events(String code, long time) {
    return IntStream.range(0, MEMBERS)
        .mapToObj(n -> new Event(code + n, 1, false, "patient-" + n, code, time, Double.NaN, ""))
        .toList();
  }

  private static boolean isVetoed(HalvernClient client) throws IOException {
    try {
      client.export("a", null, HalvernClient.ExportFormat.CSV).close();
      return false;
    } catch (Refusal refusal) {
      return refusal.kind() == Refusal.Kind.FORBIDDEN;
    }
  }

  private static void assertVetoed(ThrowingCallable act) {
    assertThatThrownBy(act).hasMessageContaining("hospital-a.yaml");
  }

  private static JsonNode status(ClusterDirectory at) {
    return Run.of("status", "--dir", at.root(), "--json").succeeded().json();
  }

  private static String stateOf(String node, ClusterDirectory at) {
    int place = config.nodes().indexOf(config.node(node).orElseThrow());
    return status(at).path("nodes").path(place).path("state").asText();
  }

  /** As a status token gets them. */
  private static String metrics(String node) throws Exception {
    String token = Files.readString(host("hub").root().resolve("status.token")).strip();
    var request =
        HttpRequest.newBuilder(config.url(config.node(node).orElseThrow()).resolve("/metrics"))
            .header("Authorization", "Bearer " + token);
    try (var http =
        HttpClient.newBuilder().sslContext(new LiveTls(operator, node).context()).build()) {
      return http.send(request.build(), HttpResponse.BodyHandlers.ofString()).body();
    }
  }

  private static List<JsonNode> sent(String... hosts) throws IOException {
    List<JsonNode> rows = new ArrayList<>();
    for (String name : hosts) {
      rows.addAll(jsonLines(Run.of("sent", "--dir", host(name).root(), "--json")));
    }
    return rows;
  }

  private static List<JsonNode> jsonLines(Run run) throws IOException {
    return Json.MAPPER
        .readerFor(JsonNode.class)
        .<JsonNode>readValues(run.succeeded().out())
        .readAll();
  }

  private static long sum(List<JsonNode> rows, String field) {
    return rows.stream().mapToLong(row -> row.required(field).asLong()).sum();
  }

  private static void await(Callable<Boolean> condition) throws Exception {
    Deadline deadline = Deadline.after(AMPLE);
    while (!condition.call()) {
      assertThat(deadline.passed()).as("gave up waiting").isFalse();
      Thread.sleep(100);
    }
  }
}
