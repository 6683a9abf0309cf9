package org.halvern.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import org.halvern.formats.EventStream;
import org.halvern.model.Details;
import org.halvern.model.Event;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A copy of a request that got 409 arrives after the conflict has gone. */
class LateCopiesTest {
  /** More than a site logs as one write. */
  private static final int LARGE = 20_000;

  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--sites=a", "--replicas=1", "--ledgers=1", "--gateways=1");

  @ParameterizedTest
  @CsvSource({
    "write, ''",
    "write, k1",
    "small file, ''",
    "small file, k2",
    "large file, ''",
    "large file, k3"
  })
  void itSavesNothingButANewKeyDoes(String kind, String key) throws Exception {
    String name = kind.charAt(0) + "-" + key;
    CLUSTER.client().write("a", List.of(event(name, 1, "FIRST")));
    assertThat(send(kind, name, key).statusCode()).isEqualTo(409);
    CLUSTER.client().write("a", List.of(event(name, 2, "FIRST")));

    HttpResponse<String> late = send(kind, name, key);

    assertThat(late.statusCode()).isEqualTo(409);
    assertThat(late.body()).contains("Idempotency-Key");
    assertThat(countOf(name)).isZero();
    assertThat(send(kind, name, "new " + name).statusCode()).isEqualTo(200);
    assertThat(countOf(name)).isEqualTo(1);
  }

  @Test
  void anUploadThatBreaksOffIsNoRefusal() throws Exception {
    byte[] file = file("broken", LARGE);
    URI replica = CLUSTER.config().url(CLUSTER.node("a-1"));
    try (var socket = new Socket(replica.getHost(), replica.getPort())) {
      String head =
          """
          POST /v1/loads HTTP/1.1\r
          Host: a\r
          Authorization: Bearer %s\r
          Idempotency-Key: k4\r
          Content-Type: %s\r
          Content-Length: %d\r
          \r
          """
              .formatted(CLUSTER.directory().readAdminToken(), EventStream.MEDIA_TYPE, file.length);
      socket.getOutputStream().write(head.getBytes(UTF_8));
      socket.getOutputStream().write(file, 0, file.length / 2);
      socket.shutdownOutput();
      var _ = socket.getInputStream().readAllBytes();
    }

    assertThat(send("large file", "broken", "k4").statusCode()).isEqualTo(200);
  }

  /** One event conflicts, and the others have the name as their code. */
  private static HttpResponse<String> send(String kind, String name, String key)
      throws IOException, InterruptedException {
    boolean isWrite = kind.equals("write");
    byte[] body = isWrite ? json(name) : file(name, kind.startsWith("large") ? LARGE : 1);
    var request =
        HttpRequest.newBuilder(
                CLUSTER
                    .config()
                    .url(CLUSTER.node("a-1"))
                    .resolve(isWrite ? "/v1/events" : "/v1/loads"))
            .header("Authorization", "Bearer " + CLUSTER.directory().readAdminToken())
            .header("Content-Type", isWrite ? "application/json" : EventStream.MEDIA_TYPE)
            .POST(HttpRequest.BodyPublishers.ofByteArray(body));
    if (!key.isEmpty()) {
      request.header("Idempotency-Key", key);
    }
    try (var http = HttpClient.newHttpClient()) {
      return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }
  }

  private static byte[] json(String name) {
    return """
        {"events": [{"id": "%s", "patient": "p", "code": "RIVAL", "time": "2024-01-01"},
                    {"id": "%<s-0", "patient": "p", "code": "%<s", "time": "2024-01-01"}]}
        """
        .formatted(name)
        .getBytes(UTF_8);
  }

  private static byte[] file(String name, int others) {
    List<Event> events = new ArrayList<>(List.of(event(name, 1, "RIVAL")));
    for (int i = 0; i < others; i++) {
      events.add(event(name + "-" + i, 1, name));
    }
    return EventStream.encode(events);
  }

  private static long countOf(String code) {
    return CLUSTER
        .run("query", "--json", '"' + code + '"')
        .succeeded()
        .json()
        .get("count")
        .asLong();
  }

  private static Event event(String id, long revision, String code) {
    return new Event(id, revision, false, "p", code, 0, Double.NaN, "", Details.NONE);
  }
}
