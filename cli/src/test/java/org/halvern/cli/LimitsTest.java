package org.halvern.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Oversized input, many at once, at nodes with small heaps. A node that runs out of memory ends.
 */
class LimitsTest {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--sites=a", "--replicas=1", "--ledgers=1", "--gateways=1");

  private static final int AT_ONCE = 24;
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  @BeforeAll
  static void shrinkHeaps() throws IOException {
    Path file = CLUSTER.directory().configFile();
    Files.writeString(file, Files.readString(file).replace("dataDir:", "heap: 256m, dataDir:"));
    CLUSTER.run("down").succeeded();
    CLUSTER.run("up").succeeded();
  }

  static Stream<Arguments> oversized() {
    StringBuilder doubling = new StringBuilder("DEFINE n0 = \\\"A\\\";");
    for (int i = 1; i <= 40; i++) {
      doubling.append("DEFINE n%d = n%d THEN n%2$d;".formatted(i, i - 1));
    }
    return Stream.of(
        query("many values", 413, "[" + "{},".repeat(2_500_000) + "{}]"),
        query("deep JSON", 413, "[".repeat(100_000)),
        query("a long body", 413, '"' + "x".repeat(9 << 20) + '"'),
        query("a long text", 400, '"' + "x".repeat(7 << 20) + '"'),
        query("deep parentheses", 400, '"' + "(".repeat(100_000) + '"'),
        query("names that double", 400, "\"" + doubling + "n40\""),
        write("a long field", 413, "{\"patient\": \"" + "x".repeat(15 << 20) + "\"}"),
        write(
            "many events",
            413,
            "{\"id\":\"e\",\"revision\":2,\"deleted\":true},".repeat(150_000) + "{}"));
  }

  @ParameterizedTest
  @MethodSource("oversized")
  void itIsRefusedAndTheNodeLives(HttpRequest request, int status) {
    // Alone it gets its final refusal. In a crowd it may be told to come back.
    assertThat(send(request).join()).isEqualTo(status);
    var crowd = Stream.generate(() -> send(request)).limit(AT_ONCE).toList();
    assertThat(crowd).allSatisfy(reply -> assertThat(reply.join()).isIn(status, 503));
    CLUSTER.run("status", "--wait=10").succeeded();
    CLUSTER.run("query", "\"A\"").succeeded();
  }

  private static CompletableFuture<Integer> send(HttpRequest request) {
    return HTTP.sendAsync(request, HttpResponse.BodyHandlers.discarding())
        .thenApply(HttpResponse::statusCode);
  }

  private static Arguments query(String name, int status, String value) {
    return post(name, status, "gateway-1", "/v1/queries", "{\"query\": " + value + "}");
  }

  private static Arguments write(String name, int status, String events) {
    return post(name, status, "a-1", "/v1/events", "{\"events\": [" + events + "]}");
  }

  private static Arguments post(String name, int status, String node, String path, String body) {
    try {
      HttpRequest request =
          HttpRequest.newBuilder(CLUSTER.config().url(CLUSTER.node(node)).resolve(path))
              .header("Authorization", "Bearer " + CLUSTER.directory().readAdminToken())
              .timeout(Duration.ofSeconds(30))
              .POST(HttpRequest.BodyPublishers.ofString(body))
              .build();
      return Arguments.argumentSet(name, request, status);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
