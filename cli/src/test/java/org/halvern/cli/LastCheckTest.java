package org.halvern.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.halvern.cli.cluster.Bootstrap;
import org.halvern.cli.cluster.NodeMain;
import org.halvern.client.HalvernClient;
import org.halvern.formats.PackedAnswer;
import org.halvern.model.Event;
import org.halvern.node.LoopbackLayout;
import org.halvern.node.Node;
import org.halvern.node.auth.Principal;
import org.halvern.node.auth.TokenRole;
import org.halvern.node.config.ClusterDirectory;
import org.halvern.node.http.HttpServer.Endpoint;
import org.halvern.node.http.Json;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * The check before a reply's first byte, on every route. Tokens whose own checks are slow stand for
 * any wait: the first comes before the work, and the second after all of it.
 */
@Timeout(120)
class LastCheckTest {
  /** Their list is longer than the part of a reply that is held back. */
  private static final int PATIENTS = 5000;

  private static final Duration OVER_A_SECOND = Duration.ofMillis(1100);
  private static final String STUDY =
      "\"X\"; REPORT SITE OF THE LATEST \"X\" AT ANY TIME CALLED \"Home\"";

  /** These tell of no patient, or say that an act was done. */
  private static final String UNCHECKED =
      "GET (?!/v1/).*|GET /v1/(status|sites|replicas|sign-in)(/.*)?|DELETE .*|(POST|PUT) /v1/admin/.*"
          + "|(POST|PUT) /v1/(sign-.*|vocabularies|events|loads.*|sources.*|sites/.*)";

  private static final HttpClient HTTP = HttpClient.newHttpClient();
  private static final Map<String, Node> NODES = new LinkedHashMap<>();
  private static final Map<String, BooleanSupplier> TOKENS = new ConcurrentHashMap<>();
  private static HalvernClient admin;
  private static String snapshot;
  private static String record;

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    ClusterDirectory directory = LoopbackLayout.create(folder, List.of("a"), 1, 1, 1);
    Bootstrap.found(directory, directory.readConfig().nodes());
    for (String name : List.of("ledger-1", "gateway-1", "a-1")) {
      Node node = NodeMain.start(directory, name);
      NODES.put(name, node);
      node.http()
          .alsoAccept(
              (token, _) ->
                  Optional.of(Principal.permanent(token, TokenRole.ADMIN))
                      .filter(_ -> TOKENS.getOrDefault(token, () -> false).getAsBoolean()));
    }
    admin = HalvernClient.forCluster(directory, directory.readConfig(), directory.readAdminToken());
    admin.write(
        "a",
        IntStream.range(0, PATIENTS)
            .mapToObj(n -> new Event("e" + n, 1, false, "patient-" + n, "X", 0, Double.NaN, ""))
            .toList());
    admin.callGateway("POST", "/v1/definitions", Map.of("name", "trial", "query", STUDY));
    JsonNode kept = admin.callGateway("POST", "/v1/queries", Map.of("query", STUDY, "keep", true));
    snapshot = kept.at("/snapshot/id").asText();
    record = kept.at("/record/id").asText();
  }

  @AfterAll
  static void stop() {
    admin.close();
    NODES.values().forEach(Node::close);
  }

  @Test
  void noRouteThatReadsAnswersATokenThatWasRevokedWhileItWaited() throws IOException {
    Map<String, CompletableFuture<HttpResponse<byte[]>>> replies = new LinkedHashMap<>();
    for (Node node : NODES.values()) {
      for (Endpoint route : node.http().endpoints()) {
        String name = route.method() + " " + route.path();
        if (!name.matches(UNCHECKED)) {
          replies.put(
              name + " at " + node.self().name(),
              send(node, route, bodyFor(route), "*/*", revokedLater()));
        }
      }
    }
    var keep = Map.of("query", STUDY, "keep", true);
    replies.put("a record", ask("/v1/queries", keep, "*/*", revokedLater()));
    var unsound = Map.of("query", "THEN");
    replies.put("a refusal", ask("/v1/queries", unsound, "*/*", revokedLater()));

    assertThat(replies).hasSizeGreaterThan(20);
    assertThat(replies)
        .allSatisfy(
            (route, reply) -> {
              // What does not exist here has nothing to give away.
              boolean isAbsent = route.matches(".*(corrections|loads|audit|vocabularies)/.*");
              assertThat(reply.join().statusCode()).as(route).isIn(401, isAbsent ? 404 : 401);
              assertThat(reply.join().headers().firstValue("Halvern-Count")).as(route).isEmpty();
            });
    assertThat(admin.callGateway("GET", "/v1/records", null).get("items").findValuesAsText("who"))
        .noneMatch(who -> who.startsWith("revoked"));
  }

  @Test
  void noAnswerHasAPatientWhoWithdrewDuringItsLastWait() throws Exception {
    var waiting = new CountDownLatch(6);
    var withdrawn = new CountDownLatch(1);
    List<String> tokens = new ArrayList<>();
    for (int i = 0; i < 6; i++) {
      var isFirst = new AtomicBoolean(true);
      String token = "held-" + i;
      slow(
          token,
          () -> {
            if (isFirst.getAndSet(false)) {
              waiting.countDown();
              Uninterruptibles.sleepUninterruptibly(OVER_A_SECOND);
              Uninterruptibles.awaitUninterruptibly(withdrawn);
            }
            return true;
          });
      tokens.add(token);
    }
    var members = Map.of("query", STUDY, "members", true, "timeoutMs", 60_000);
    var listed = ask("/v1/queries", members, "*/*", tokens.get(0));
    var packed = ask("/v1/queries", members, PackedAnswer.MEDIA_TYPE, tokens.get(1));
    var keep = Map.of("query", STUDY, "keep", true, "timeoutMs", 60_000);
    var kept = ask("/v1/queries", keep, "*/*", tokens.get(2));
    var export = ask("/v1/cohorts", bodyFor("/v1/cohorts"), "*/*", tokens.get(3));
    var recruits = ask("/v1/recruits", bodyFor("/v1/recruits"), "*/*", tokens.get(4));
    var rerun = ask("/v1/reruns", bodyFor("/v1/reruns"), "*/*", tokens.get(5));

    var _ = waiting.await(20, TimeUnit.SECONDS);
    admin.callLedger("POST", "/v1/admin/withdrawals", Map.of("patients", List.of("patient-7")));
    withdrawn.countDown();

    int left = PATIENTS - 1;
    assertThat(json(listed).get("members")).hasSize(left);
    assertThat(json(recruits).get("patients")).hasSize(left);
    assertThat(json(kept).get("count").asInt()).isEqualTo(left);
    assertThat(json(rerun).toString()).contains(Integer.toString(left));
    assertThat(export.join().headers().allValues("Halvern-Count")).containsExactly("" + left);
    var packedBytes = new ByteArrayInputStream(packed.join().body());
    assertThat(packedBytes.read()).isEqualTo(PackedAnswer.FIRST_BYTE);
    assertThat(
            PackedAnswer.read(packedBytes).blocks().stream()
                .mapToInt(block -> block.names().size())
                .sum())
        .isEqualTo(left);
  }

  private static Map<String, ?> bodyFor(Endpoint route) {
    return route.method().equals("GET") ? Map.of() : bodyFor(route.path());
  }

  private static Map<String, ?> bodyFor(String path) {
    return switch (path) {
      case "/v1/queries", "/v1/cohorts" -> Map.of("query", STUDY, "timeoutMs", 60_000);
      case "/v1/readings" -> Map.of("query", STUDY);
      case "/v1/definitions" -> Map.of("name", "trial", "query", STUDY);
      case "/v1/recruits" ->
          Map.of("site", "a", "snapshot", snapshot, "definition", "trial@1", "timeoutMs", 60_000);
      case "/v1/reruns" -> Map.of("record", record, "timeoutMs", 60_000);
      case "/v1/code-names" -> Map.of("codes", List.of("X"));
      default -> throw new AssertionError("give " + path + " a body, or list it as UNCHECKED");
    };
  }

  private static String revokedLater() {
    String token = "revoked-" + TOKENS.size();
    slow(token, () -> false);
    return token;
  }

  /** The token's first check is slow, and passes. */
  private static void slow(String token, BooleanSupplier later) {
    TOKENS.put(
        token,
        () -> {
          TOKENS.put(token, later);
          Uninterruptibles.sleepUninterruptibly(OVER_A_SECOND);
          return true;
        });
  }

  private static CompletableFuture<HttpResponse<byte[]>> ask(
      String path, Map<String, ?> body, String accept, String token) throws IOException {
    return send(NODES.get("gateway-1"), new Endpoint("POST", path), body, accept, token);
  }

  private static CompletableFuture<HttpResponse<byte[]>> send(
      Node node, Endpoint route, Map<String, ?> body, String accept, String token)
      throws IOException {
    String path =
        route
            .path()
            .replace("{site}", "a")
            .replace("{record}", record)
            .replace("{definition}", "trial@1")
            .replaceAll("[{<]\\w+[}>]", "1");
    return HTTP.sendAsync(
        HttpRequest.newBuilder(node.cluster().url(node.self()).resolve(path))
            .headers("Authorization", "Bearer " + token, "Accept", accept)
            .method(
                route.method(),
                HttpRequest.BodyPublishers.ofByteArray(Json.MAPPER.writeValueAsBytes(body)))
            .build(),
        HttpResponse.BodyHandlers.ofByteArray());
  }

  private static JsonNode json(CompletableFuture<HttpResponse<byte[]>> reply) throws IOException {
    return Json.MAPPER.readTree(reply.join().body());
  }
}
