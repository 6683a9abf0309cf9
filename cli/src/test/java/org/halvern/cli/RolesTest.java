package org.halvern.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.halvern.cli.cluster.Bootstrap;
import org.halvern.cli.cluster.NodeMain;
import org.halvern.client.HalvernClient;
import org.halvern.ledger.IssuedTokens;
import org.halvern.node.LoopbackLayout;
import org.halvern.node.Node;
import org.halvern.node.auth.Authenticator;
import org.halvern.node.config.ClusterDirectory;
import org.halvern.node.config.Role;
import org.halvern.node.http.HttpServer.Endpoint;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every route of every kind of node, asked with every role. */
class RolesTest {
  private static final List<String> ROLES =
      List.of(
          "counts",
          "members",
          "keep",
          "write:a",
          "write:b",
          "export:a",
          "export:b",
          "audit:a",
          "audit:b",
          "recruit:a:trial@1:1-a",
          "status",
          "admin");

  /** Who may use each route of a gateway, a ledger node or a replica of site a, besides admins. */
  private static final String ALLOWED =
      """
      GET /v1/token                            counts members keep write:a write:b export:a export:b audit:a audit:b recruit:a:trial@1:1-a status
      GET /v1/status                           status
      GET /v1/replicas/{name}/status           status
      GET /metrics                             status
      GET /v1/sites                            status
      POST /v1/queries                         counts members
      POST /v1/cohorts                         members
      POST /v1/recruits                        recruit:a:trial@1:1-a
      GET /v1/records                          members
      GET /v1/records/{record}                 members
      DELETE /v1/records/{record}              members
      POST /v1/reruns                          members
      POST /v1/readings                        counts members
      POST /v1/definitions                     counts members
      GET /v1/definitions                      counts members
      GET /v1/definitions/{definition}         counts members
      POST /v1/code-names                      counts members
      GET /v1/codes                            counts members
      GET /v1/vocabularies                     counts members write:a write:b
      GET /v1/vocabularies/{version}           counts members write:a write:b
      POST /v1/vocabularies
      POST /v1/admin/turns
      POST /v1/sites/{site}/shared-ids         write:a
      POST /v1/events                          write:a
      POST /v1/loads                           write:a
      GET /v1/sources                          write:a
      GET /v1/sources/{name}                   write:a
      GET /v1/sources/{name}/corrections       write:a
      POST /v1/sources/{name}/loads            write:a
      POST /v1/sources/{name}/loads/{held}     write:a
      POST /v1/sources/{name}/loads/{held}/pledge write:a
      PUT /v1/sources/{name}/loads/{held}      write:a
      DELETE /v1/sources/{name}/loads/{held}   write:a
      DELETE /v1/sources/{name}                write:a
      DELETE /v1/corrections/<id>              write:a
      GET /v1/export                           export:a
      GET /v1/backup                           export:a
      GET /v1/erasures                         write:a
      GET /v1/withdrawals
      GET /v1/audit                            export:a audit:a
      GET /v1/audit/{number}                   export:a audit:a
      """;

  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private static final Map<String, Node> NODES = new LinkedHashMap<>();
  private static final Map<String, String> TOKENS = new LinkedHashMap<>();

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    ClusterDirectory directory = LoopbackLayout.create(folder, List.of("a", "b"), 1, 1, 1);
    Bootstrap.found(directory, directory.readConfig().nodes());
    NODES.put("ledger-1", NodeMain.start(directory, "ledger-1"));
    NODES.put("gateway-1", NodeMain.start(directory, "gateway-1"));
    NODES.put("a-1", NodeMain.start(directory, "a-1"));
    NODES.put("b-1", NodeMain.start(directory, "b-1"));
    try (var admin =
        HalvernClient.forCluster(directory, directory.readConfig(), directory.readAdminToken())) {
      admin.callGateway("POST", "/v1/definitions", Map.of("name", "trial", "query", "\"A\""));
      for (String role : ROLES) {
        String token = IssuedTokens.PREFIX + ClusterDirectory.newSecret();
        var terms =
            Map.of(
                "hash", Authenticator.hash(token),
                "roles", List.of(role),
                "expires", Instant.now().plusSeconds(3600).toString());
        admin.callLedger("PUT", "/v1/admin/tokens/t" + TOKENS.size(), terms);
        TOKENS.put(role, token);
      }
    }
  }

  @AfterAll
  static void stop() {
    NODES.values().forEach(Node::close);
  }

  @ParameterizedTest
  @ValueSource(strings = {"ledger-1", "gateway-1", "a-1"})
  void eachRoleIsRefusedWhereverItHasNoBusiness(String name) throws Exception {
    Node node = NODES.get(name);
    List<Endpoint> guarded =
        node.http().endpoints().stream().filter(route -> !isOpen(node, route)).toList();
    assertThat(guarded).hasSizeGreaterThan(5);
    for (Endpoint route : guarded) {
      assertThat(status(node, route, "", "")).as("%s with no token", route).isEqualTo(401);
      assertThat(status(node, route, "guess", ""))
          .as("%s with a wrong token", route)
          .isEqualTo(401);
      List<String> admitted = new ArrayList<>();
      for (String role : ROLES) {
        int status = status(node, route, TOKENS.get(role), "");
        assertThat(status).as("%s as %s", route, role).isNotIn(401, 500);
        if (status != 403) {
          admitted.add(role);
        }
      }
      assertThat(admitted)
          .as("%s on %s", route, name)
          .containsExactlyInAnyOrderElementsOf(allowed(node, route));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"members", "index"})
  void aCountsTokenCannotListPatients(String option) throws Exception {
    String body = "{\"query\": \"\\\"A\\\"\", \"" + option + "\": true}";
    var queries = new Endpoint("POST", "/v1/queries");
    assertThat(status(NODES.get("gateway-1"), queries, TOKENS.get("counts"), body)).isEqualTo(403);
  }

  @Test
  void aTokenThatLooksIssuedButIsNotIsRefused() throws Exception {
    String forged = IssuedTokens.PREFIX + ClusterDirectory.newSecret();
    for (Node node : NODES.values()) {
      assertThat(status(node, new Endpoint("GET", "/v1/token"), forged, "")).isEqualTo(401);
    }
  }

  /** The health checks, and on a gateway the files of the page and the steps of signing in. */
  private static boolean isOpen(Node node, Endpoint route) {
    if (node.self().role() == Role.GATEWAY
        && route.path().matches("/v1/sign-in(/tokens|/endings)?")) {
      return true;
    }
    boolean page = node.self().role() == Role.GATEWAY && !route.path().matches("/(v1|metrics).*");
    return route.method().equals("GET") && (page || route.path().matches("/(health|ready)"));
  }

  private static List<String> allowed(Node node, Endpoint route) {
    if (node.self().role() == Role.LEDGER && route.path().matches("/v1/(admin|audit).*")) {
      return List.of("admin");
    }
    List<String> row =
        ALLOWED
            .lines()
            .map(line -> Splitter.on(' ').omitEmptyStrings().splitToList(line))
            .filter(words -> new Endpoint(words.get(0), words.get(1)).equals(route))
            .findAny()
            .orElseThrow(() -> new AssertionError("say in ALLOWED who may use " + route));
    return Stream.concat(row.stream().skip(2), Stream.of("admin")).toList();
  }

  private static int status(Node node, Endpoint route, String token, String body) throws Exception {
    String path =
        route.path().replace("/v1/sites/{site}", "/v1/sites/a").replaceAll("[{<]\\w+[}>]", "1");
    HttpRequest.Builder request =
        HttpRequest.newBuilder(node.cluster().url(node.self()).resolve(path))
            .method(route.method(), HttpRequest.BodyPublishers.ofString(body));
    if (!token.isEmpty()) {
      request.header("Authorization", "Bearer " + token);
    }
    return HTTP.send(request.build(), HttpResponse.BodyHandlers.discarding()).statusCode();
  }
}
