package org.halvern.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import java.util.zip.GZIPOutputStream;
import org.halvern.cli.common.ExitCode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What each command prints and returns, on a running cluster. Each test has its own codes. */
class CommandsTest {
  private static final String HEADER = "id,patient,code,time\n";

  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--sites", "a,b", "--replicas", 1, "--ledgers", 1);

  @Test
  void statusListsEveryNode() {
    JsonNode nodes = CLUSTER.run("status", "--json").succeeded().json().path("nodes");
    assertThat(nodes.valueStream().map(node -> node.path("role").asText()))
        .containsExactly("ledger", "gateway", "gateway", "site", "site");
    JsonNode site = CLUSTER.status("a-1");
    assertThat(site.path("site").asText()).isEqualTo("a");
    assertThat(site.path("state").asText()).isEqualTo("serving");
    assertThat(site.path("leader").booleanValue()).isTrue();
    assertThat(site.path("url").asText()).startsWith("http://127.0.0.1:");
    assertThat(ProcessHandle.of(site.path("pid").longValue())).isPresent();
    assertThat(Path.of(site.path("dataDir").asText())).isAbsolute().isNotEmptyDirectory();
    assertThat(CLUSTER.run("status").succeeded().out()).contains("a-1", "All is well.");
  }

  @Test
  void aSequenceAcrossSitesIsFoundAndVerified() throws IOException {
    load("a", HEADER + "s1,007,S:a,2024-01-01\ns2,7,S:a,2024-01-01\ns3,Zoë,S:a,2024-01-01");
    load("b", HEADER + "s1,007,S:b,2024-01-05\ns2,7,S:b,2024-03-01\ns3,Zoë,S:b,2024-01-02");
    String query = "\"S:a\" THEN WITHIN 7 DAYS (\"S:b\" OR \"S:typo\")";

    assertThat(members(query)).containsExactlyInAnyOrder("007", "Zoë");
    assertThat(CLUSTER.run("query", "--members", query).succeeded().out().lines())
        .contains("2 patients", "No site has: S:typo", "007", "Zoë");
    Path file = CLUSTER.file("query.txt", "\uFEFF-- a comment\r\n" + query);
    assertThat(CLUSTER.run("query", "--json", "-f", file).json().has("members")).isFalse();
    assertThat(CLUSTER.run("verify", "-f", file).succeeded().out())
        .contains("Cluster:     2 patients", "Brute force: 2 patients", "the same");
  }

  @Test
  void anErrorInJsonIsTheHttpBody() {
    JsonNode error = CLUSTER.run("query", "--json", "\"a\" THEN").expect(2).json();
    assertThat(error.fieldNames())
        .toIterable()
        .containsExactly("error", "code", "retry", "line", "column");
  }

  @Test
  void aNodeSaysWhetherItIsWorkingOnARequest() throws Exception {
    URI gateway = CLUSTER.config().url(CLUSTER.node("gateway-1"));
    var question =
        HttpRequest.newBuilder(gateway.resolve("/health")).header("Idempotency-Key", "k").build();
    try (var http = HttpClient.newHttpClient()) {
      Supplier<List<String>> working =
          () ->
              http.sendAsync(question, BodyHandlers.discarding())
                  .join()
                  .headers()
                  .allValues("Halvern-Working");
      try (var halfSent = new Socket(gateway.getHost(), gateway.getPort())) {
        String head =
            "POST /v1/readings HTTP/1.1\r\nHost: h\r\nIdempotency-Key: k\r\nContent-Length: 9\r\n"
                + "Authorization: Bearer %s\r\n\r\n{"
                    .formatted(CLUSTER.directory().readAdminToken());
        halfSent.getOutputStream().write(head.getBytes(StandardCharsets.UTF_8));
        Browser.eventually(() -> assertThat(working.get()).containsExactly("true"));
      }
      Browser.eventually(() -> assertThat(working.get()).containsExactly("false"));
    }
  }

  @Test
  void aBadRowIsNamedAndSavesNothingOfItsFile() throws IOException {
    var rows = new StringBuilder(HEADER);
    for (int i = 0; i < 50_000; i++) {
      rows.append("bad-").append(i).append(",p").append(i).append(",BAD:x,2024-01-01\n");
    }
    Path good = CLUSTER.file("good.csv", HEADER + "good,p,GOOD:x,2024-01-01");
    Path bad = CLUSTER.file("bad.csv", rows + "last,p,BAD:x,yesterday\n");

    Run run = CLUSTER.run("load", "--site", "a", good, bad).expect(ExitCode.BAD_INPUT);

    assertThat(run.err()).contains("bad.csv", "line 50002", "column 4");
    assertThat(members("\"BAD:x\"")).isEmpty();
    assertThat(members("\"GOOD:x\"")).containsExactly("p");
  }

  @Test
  void loadingAgainChangesNothingAndAConflictIsRefused() throws IOException {
    assertThat(load("a", HEADER + "c1,p,C:x,2024-01-01").out()).contains("1 new event");
    assertThat(load("a", HEADER + "c1,p,C:x,2024-01-01T00:00:00Z").out()).contains("0 new events");

    Path conflict = CLUSTER.file("c.csv", HEADER + "c2,q,C:x,2024-01-01\nc1,p,C:x,2025-01-01");
    CLUSTER.run("load", "--site", "a", conflict).expect(ExitCode.FAILED);
    assertThat(members("\"C:x\"")).containsExactly("p");
  }

  @Test
  void exportShowsASnapshotAndLoadsBack() throws IOException {
    Path plain = CLUSTER.file("z.csv", HEADER + "z1,p,Z:x,2024-07-01T08:00:00");
    Path gzipped = Path.of(plain + ".gz");
    try (var out = new GZIPOutputStream(Files.newOutputStream(gzipped))) {
      Files.copy(plain, out);
    }
    CLUSTER.run("load", "--site", "b", "--zone", "America/Chicago", gzipped).succeeded();
    String before = CLUSTER.run("query", "--json", "\"Z:x\"").json().at("/snapshot/id").asText();
    load("b", "id,revision,deleted,patient,code,time\nz1,2,true,,,");

    assertThat(CLUSTER.run("export", "--site", "b").succeeded().out()).doesNotContain("Z:x");
    String earlier = CLUSTER.run("export", "--site", "b", "--snapshot", before).succeeded().out();
    assertThat(earlier).contains("p,Z:x,2024-07-01T08:00:00-05:00");
    assertThat(load("b", earlier).out()).contains("0 new events");
    assertThat(CLUSTER.run("verify", "--snapshot", before, "\"Z:x\"").succeeded().out())
        .contains("Brute force: 1 patient,");
  }

  @Test
  void aMissingSiteGivesAnIncompleteAnswerThatCanBeFinished() throws Exception {
    load("a", HEADER + "m1,here,M:x,2024-01-01");
    load("b", HEADER + "m1,there,M:x,2024-01-01");
    CLUSTER.kill(CLUSTER.config().replicas("b"));
    JsonNode answer;
    try {
      answer =
          CLUSTER.run("query", "--json", "--members", "\"M:x\"").expect(ExitCode.INCOMPLETE).json();
      assertThat(CLUSTER.run("verify", "\"M:x\"").expect(ExitCode.INCOMPLETE).out())
          .contains("INCOMPLETE: no answer from b");
      assertThat(CLUSTER.status("b-1").path("state").asText()).isEqualTo("stopped");
      assertThat(CLUSTER.run("status", "--wait", 0).expect(ExitCode.FAILED).out())
          .contains("Site b has 0 of 1 nodes serving", "b-1: not running");
    } finally {
      assertThat(CLUSTER.run("up").succeeded().out()).contains("1 just started");
    }
    assertThat(answer.has("count")).isFalse();
    assertThat(answer.path("missingSites").toString()).isEqualTo("[\"b\"]");
    assertThat(answer.path("certainMembers").toString()).isEqualTo("[\"here\"]");
    String snapshot = answer.at("/snapshot/id").asText();
    assertThat(CLUSTER.run("query", "--snapshot", snapshot, "\"M:x\"").succeeded().out())
        .startsWith("2 patients");
  }

  @Test
  void mistakesHaveTheirExitCodes() throws IOException {
    assertThat(
            CLUSTER
                .run("query", "\"A\" THEN WITHIN 3 MONTHS \"B\"")
                .expect(ExitCode.BAD_INPUT)
                .err())
        .contains("line 1, column", "^");
    CLUSTER.run("verify", "\"A\" THEN").expect(ExitCode.BAD_INPUT);
    CLUSTER.run("query").expect(ExitCode.BAD_INPUT);
    CLUSTER.run("query", "-f", "no-such-file").expect(ExitCode.BAD_INPUT);
    CLUSTER.run("query", "--snapshot", "no-such-snapshot", "\"A\"").expect(ExitCode.FAILED);
    CLUSTER.run("load", "--site", "a", "no-such-file").expect(ExitCode.BAD_INPUT);
    CLUSTER.run("load", "--site", "a", "--zone", "Mars/Base", "x").expect(ExitCode.BAD_INPUT);
    assertThat(CLUSTER.run("export", "--site", "z").expect(ExitCode.BAD_INPUT).err())
        .contains("the sites are a, b");
    Path token = CLUSTER.file("wrong.token", "wrong");
    CLUSTER.run("query", "--token-file", token, "\"A\"").expect(ExitCode.FAILED);
    Path events = CLUSTER.file("t.csv", HEADER + "t,p,T:x,2024-01-01");
    CLUSTER.run("load", "--token-file", token, "--site", "a", events).expect(ExitCode.FAILED);
    CLUSTER.run("up", "--sites", "a,b,c").expect(ExitCode.BAD_INPUT);
    assertThat(CLUSTER.run("restart").expect(ExitCode.FAILED).err()).contains("--allow-outage");
  }

  @Test
  void aTokenFileMayComeFromWindows() throws IOException {
    String token = CLUSTER.directory().readAdminToken();
    Path file = CLUSTER.file("windows.token", "\uFEFF" + token + "\r\n");
    CLUSTER.run("query", "--token-file", file, "\"A\"").succeeded();
    Files.writeString(file, token, StandardCharsets.UTF_16);
    assertThat(CLUSTER.run("query", "--token-file", file, "\"A\"").expect(ExitCode.BAD_INPUT).err())
        .contains("windows.token is not UTF-8 text");
  }

  private static Run load(String site, String csv) throws IOException {
    return CLUSTER.run("load", "--site", site, CLUSTER.file("events.csv", csv)).succeeded();
  }

  private static List<String> members(String query) {
    JsonNode answer = CLUSTER.run("query", "--json", "--members", query).succeeded().json();
    return answer.required("members").valueStream().map(JsonNode::asText).toList();
  }
}
