package org.halvern.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.halvern.model.Refusal;
import org.halvern.node.auth.Permission;
import org.halvern.node.auth.Principal;
import org.halvern.node.auth.TokenRole;
import org.halvern.node.config.ClusterConfig;
import org.halvern.node.config.ClusterDirectory;
import org.halvern.node.http.HttpServer;
import org.halvern.node.http.Json;
import org.halvern.node.http.StreamedReply;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HttpTest {
  private static final HttpClient CLIENT = HttpClient.newHttpClient();
  private static final AtomicBoolean measuresFirst = new AtomicBoolean();
  private static Node node;
  private static String token;

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    ClusterDirectory directory = LoopbackLayout.create(folder, List.of("a"), 1, 1, 1);
    token = directory.readAdminToken();
    node = Node.start(directory, "a-1", HttpTest::addRoutes);
  }

  @Test
  void theFirstRequestsMayAllComeAtOnce(@TempDir Path folder) throws IOException {
    ClusterDirectory directory = LoopbackLayout.create(folder, List.of("a"), 1, 1, 1);
    ClusterConfig config = directory.readConfig();
    HttpRequest health =
        HttpRequest.newBuilder(config.url(config.node("a-1").orElseThrow()).resolve("/health"))
            .build();
    for (int start = 0; start < 5; start++) {
      try (Node _ = Node.start(directory, "a-1", _ -> () -> {});
          HttpClient client = HttpClient.newHttpClient()) {
        var replies =
            Stream.generate(() -> client.sendAsync(health, HttpResponse.BodyHandlers.discarding()))
                .limit(32)
                .toList();
        assertThat(replies).allMatch(reply -> reply.join().statusCode() == 200);
      }
    }
  }

  private static AutoCloseable addRoutes(NodeContext context) {
    HttpServer http = context.http();
    http.post("/echo", Permission.COUNT, (r, _) -> Json.send(r, 200, Json.readObject(r, 100)));
    http.post(
        "/refuse",
        Permission.COUNT,
        (_, _) -> {
          throw new Refusal(Refusal.Kind.BAD_INPUT, "no \"unit\"", new Refusal.Place(2, 7));
        });
    http.post(
        "/half?with",
        Permission.COUNT,
        (request, _) -> {
          StreamedReply.send(
              request,
              "text/csv",
              out -> {
                try (out) {
                  writeThenFail(out, request.queryParam("with"));
                }
              });
        });
    http.get(
        "/sized?bytes",
        Permission.COUNT,
        (request, _) ->
            StreamedReply.send(
                request,
                "text/csv",
                out -> out.write(new byte[Integer.parseInt(request.queryParam("bytes"))])));
    http.alsoAccept(
        (bearer, _) -> {
          if (!List.of("slow", "stuck").contains(bearer)) {
            return Optional.empty();
          }
          Uninterruptibles.sleepUninterruptibly(
              Duration.ofMillis(bearer.equals("slow") ? 100 : 20_000));
          return Optional.of(Principal.permanent(bearer, TokenRole.ADMIN));
        });
    http.post(
        "/timed",
        Permission.COUNT,
        HttpTest::aSecondForEachByte,
        (r, _) -> Json.send(r, 200, Json.readObject(r, 100)));
    context.reportStatus(() -> NodeStatus.of(NodeStatus.State.CATCHING_UP, true));
    return () -> {};
  }

  private static Optional<Duration> aSecondForEachByte(InputStream body) {
    try {
      return Optional.of(Duration.ofSeconds(body.readAllBytes().length));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void writeThenFail(OutputStream out, String failure) throws IOException {
    out.write(new byte[200_000]);
    if (measuresFirst.getAndSet(false)) {
      out.write(new byte[100]);
      return;
    }
    switch (failure) {
      case "refusal" -> throw new Refusal(Refusal.Kind.UNAVAILABLE, "gone");
      case "error" -> throw new InternalError("a mapped file was cut short");
      default -> throw new IOException("gone");
    }
  }

  /** All that the node sends before it closes the connection. */
  private static String raw(String requestLine) throws IOException {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), node.self().httpPort())) {
      String headers = "\r\nHost: a\r\nConnection: close\r\nAuthorization: Bearer " + token;
      socket.getOutputStream().write((requestLine + headers + "\r\n\r\n").getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  private static String bodyOf(String reply) {
    return reply.split("\r\n\r\n", 2)[1];
  }

  @AfterAll
  static void stop() {
    node.close();
  }

  private static String send(String method, String path, String bearer, BodyPublisher body)
      throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(node.cluster().url(node.self()).resolve(path))
            .header("Authorization", "Bearer " + bearer)
            .method(method, body)
            .build();
    HttpResponse<String> response = CLIENT.send(request, HttpResponse.BodyHandlers.ofString());
    return response.statusCode() + " " + response.body().strip();
  }

  private static String get(String path, String bearer) throws Exception {
    return send("GET", path, bearer, BodyPublishers.noBody());
  }

  private static String post(String path, String body) throws Exception {
    return send("POST", path, token, BodyPublishers.ofString(body));
  }

  @Test
  void onlyHealthAndReadinessAreOpen() throws Exception {
    assertThat(get("/health", "x")).isEqualTo("200 ok");
    assertThat(get("/ready", "x"))
        .startsWith("503 ")
        .contains("not ready", "\"code\":\"unavailable\"");
    assertThat(get("/v1/status", "x"))
        .isEqualTo(
            "401 {\"error\":\"this token is not valid\",\"code\":\"unauthenticated\",\"retry\":\"never\"}");
    assertThat(get("/metrics", "x")).startsWith("401");
  }

  @Test
  void aTokenIsNotTakenForAnEarlierOneOfItsConnection() throws IOException {
    String request = "GET /v1/status HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\n%s\r\n";
    String lower = token.toLowerCase(Locale.ROOT);
    String wrong = lower.equals(token) ? token.toUpperCase(Locale.ROOT) : lower;
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), node.self().httpPort())) {
      String all =
          request.formatted(token, "").repeat(3)
              + request.formatted(wrong, "Connection: close\r\n");
      socket.getOutputStream().write(all.getBytes(UTF_8));
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .containsSubsequence("HTTP/1.1 200", "HTTP/1.1 200", "HTTP/1.1 200", "HTTP/1.1 401");
    }
  }

  @Test
  void statusAndMetricsDescribeTheNode() throws Exception {
    assertThat(get("/v1/status", token))
        .contains("\"site\":\"a\"", "\"state\":\"catching-up\"", "\"leader\":true");
    assertThat(get("/metrics", token)).contains("jvm_memory_used_bytes", "halvern_problems 0");
    assertThat(get("/metrics", "x")).startsWith("401");
    assertThat(get("/metrics", token))
        .contains(
            "halvern_http_denied_total{reason=\"token\"}",
            "halvern_http_requests_seconds_bucket{route=\"/v1/status\",status=\"2xx\",le=\"0.005\"}");
  }

  @Test
  void theCheckOfATokenEndsByTheRequestsOwnLimit() throws Exception {
    assertThat(send("POST", "/timed", "slow", BodyPublishers.ofString("{\"a\":12345}")))
        .isEqualTo("200 {\"a\":12345}");
    assertThat(send("POST", "/timed", "stuck", BodyPublishers.ofString("{}"))).startsWith("503");
  }

  @Test
  void everyErrorIsJson() throws Exception {
    assertThat(post("/refuse", ""))
        .isEqualTo(
            "400 {\"error\":\"no \\\"unit\\\"\",\"code\":\"bad_input\",\"retry\":\"never\",\"line\":2,\"column\":7}");
    assertThat(get("/nowhere", token)).startsWith("404 {\"error\":");
    assertThat(get("/echo", token)).startsWith("405 {\"error\":");
    for (String bad : List.of("", "[]", "{", "{} {}", "{\"a\":1,\"a\":2}")) {
      assertThat(post("/echo", bad)).as(bad).startsWith("400 {\"error\":");
    }
  }

  @Test
  void aBodyPastItsLimitIsRefusedWithOrWithoutAStatedLength() throws Exception {
    assertThat(post("/echo", "{\"a\":\"é\"}")).isEqualTo("200 {\"a\":\"é\"}");
    assertThat(post("/echo", " ".repeat(101))).startsWith("413");
    BodyPublisher chunked =
        BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(new byte[101]));
    assertThat(send("POST", "/echo", token, chunked)).startsWith("413");
  }

  @Test
  void headersPastTheirLimitAreRefused() throws Exception {
    assertThat(get("/v1/status", "x".repeat(33_000)))
        .startsWith("431")
        .contains("\"retry\":\"never\"");
  }

  @ParameterizedTest
  @ValueSource(strings = {"refusal", "error", "io"})
  void aBodyThatIsCutOffNeverLooksWhole(String failure) throws IOException {
    String path = "/half?with=" + failure;
    assertThatThrownBy(() -> post(path, "")).isInstanceOf(IOException.class);

    String closing = raw("POST " + path + " HTTP/1.1");
    assertThat(closing.contains("Transfer-Encoding: chunked")).isTrue();
    assertThat(closing.endsWith("\r\n0\r\n\r\n")).isFalse();

    measuresFirst.set(true);
    String old = raw("POST " + path + " HTTP/1.0");
    assertThat(old.contains("Content-Length: 200100")).isTrue();
    assertThat(bodyOf(old).length()).isLessThan(200_100);
  }

  @Test
  void aWholeStreamedBodySaysWhereItEnds() throws IOException {
    for (int bytes : List.of(0, 3, 300_000)) {
      assertThat(raw("GET /sized?bytes=" + bytes + " HTTP/1.1")).endsWith("\r\n0\r\n\r\n");
      String old = raw("GET /sized?bytes=" + bytes + " HTTP/1.0");
      assertThat(old).contains("Content-Length: " + bytes);
      assertThat(bodyOf(old)).hasSize(bytes);
    }
  }

  @Test
  void onlyTheParametersOfARouteAreTaken() throws Exception {
    for (String path :
        List.of(
            "/sized?bytes=1&patient=X",
            "/sized?Bytes=1",
            "/sized?bytes=1&bytes=2",
            "/v1/status?x",
            "/ready?x=1")) {
      assertThat(get(path, token)).as(path).startsWith("400").contains("unknown_parameter");
    }
    assertThat(raw("GET /sized?bytes=%zz HTTP/1.1")).startsWith("HTTP/1.1 400");
    assertThat(get("/sized?bytes=1&", token)).startsWith("200");
  }

  @Test
  void headSaysWhatGetWouldOrIsRefused() throws IOException {
    assertThat(raw("HEAD /ready HTTP/1.1")).startsWith("HTTP/1.1 503");
    assertThat(raw("HEAD /health HTTP/1.1")).startsWith("HTTP/1.1 200");
    assertThat(raw("HEAD /v1/status HTTP/1.1")).startsWith("HTTP/1.1 405").contains("Allow: GET");
    assertThat(raw("GET /echo HTTP/1.1")).contains("Allow: POST", "wrong_method");
    assertThat(raw("GET /metrics HTTP/1.1"))
        .contains("halvern_http_denied_total{reason=\"rate\"} 0");
  }
}
