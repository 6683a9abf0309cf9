package org.halvern.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.BufferedWriter;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.halvern.formats.PackedAnswer;
import org.halvern.model.columns.NameColumn;
import org.halvern.model.columns.NumberColumn;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class LargeAnswerTest {
  private static final int MEMBERS = 1_000_000;
  private static final String INSTANT = "2024-01-01T00:00:00Z";

  @Test
  void aLoadsStopIsReadHoweverLongItIs() throws IOException {
    String stop = "x".repeat(25_000_000);
    byte[] reply = ("{\"stops\":[\"" + stop + "\"]}").getBytes(UTF_8);
    JsonNode stops = HttpReply.parse(200, reply).requireWhole().body().path("stops");
    assertThat(stops.get(0).asText().length()).isEqualTo(stop.length());
  }

  @Test
  void aPackedAnswerReadsAsItsJsonAndAPartOfItNotAtAll() throws IOException {
    var out = new ByteArrayOutputStream();
    var packed =
        new PackedAnswer.Writer(out, "{\"count\":3,\"members\":[],\"index\":{}}".getBytes(UTF_8));
    packed.block(
        ByteBuffer.wrap(new NameColumn("é\"b".getBytes(UTF_8), new int[] {0, 3, 4}).pack()),
        ByteBuffer.wrap(NumberColumn.pack(new long[] {-1, 60})));
    packed.block(
        ByteBuffer.wrap(new NameColumn("c".getBytes(UTF_8), new int[] {0, 1}).pack()),
        ByteBuffer.wrap(NumberColumn.pack(new long[] {0})));
    packed.end();
    byte[] bytes = out.toByteArray();

    JsonNode body = HttpReply.readAnswer(200, new ByteArrayInputStream(bytes)).body();

    assertThat(body.toString())
        .isEqualTo(
            """
            {"count":3,"members":["é\\"","b","c"],"index":{"é\\"":"1969-12-31T23:59:59Z",\
            "b":"1970-01-01T00:01:00Z","c":"1970-01-01T00:00:00Z"}}""");
    assertThat(body.at("/index/b").asText()).isEqualTo("1970-01-01T00:01:00Z");
    for (int length = 1; length < bytes.length; length++) {
      var part = new ByteArrayInputStream(bytes, 0, length);
      assertThatIOException().isThrownBy(() -> HttpReply.readAnswer(200, part));
    }
  }

  @Test
  void aMillionMembersWithTheirIndexAreReadInASmallHeap() throws Exception {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/v1/queries", LargeAnswerTest::answer);
    server.start();
    try {
      Process reader =
          new ProcessBuilder(
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "-Xmx128m",
                  "-XX:+UseSerialGC",
                  "-XX:+ExitOnOutOfMemoryError",
                  "-cp",
                  System.getProperty("java.class.path"),
                  Reader.class.getName(),
                  "http://127.0.0.1:" + server.getAddress().getPort())
              .redirectErrorStream(true)
              .start();
      assertThat(new String(reader.getInputStream().readAllBytes(), UTF_8))
          .contains(MEMBERS + " members with an index");
    } finally {
      server.stop(0);
    }
  }

  @Test
  void theBodyIsStillTheJsonThatWasSent() throws IOException {
    String text =
        """
        {"count":2,"snapshot":{"id":"s"},"members":["é\\"😀","b"],"index":{"b":"1","é":"2"},"x":null}""";
    JsonNode body =
        HttpReply.readAnswer(200, new ByteArrayInputStream(text.getBytes(UTF_8))).body();
    JsonNode tree = ClientJson.MAPPER.readTree(text);

    assertThat(body).isEqualTo(tree).hasSameHashCodeAs(tree).hasToString(tree.toString());
    assertThat(tree).isEqualTo(body.deepCopy());
    assertThat(body.at("/index/c").isMissingNode()).isTrue();
    assertThat(new Answer.Complete(body).members()).containsExactly("é\"😀", "b");
  }

  private static void answer(HttpExchange exchange) throws IOException {
    exchange.sendResponseHeaders(200, 0);
    try (var out = new BufferedWriter(new OutputStreamWriter(exchange.getResponseBody(), UTF_8))) {
      out.write("{\"status\":\"complete\",\"members\":[");
      for (int i = 0; i < MEMBERS; i++) {
        out.write((i == 0 ? "\"p" : ",\"p") + i + '"');
      }
      out.write("],\"index\":{");
      for (int i = 0; i < MEMBERS; i++) {
        out.write((i == 0 ? "\"p" : ",\"p") + i + "\":\"" + INSTANT + '"');
      }
      out.write("}}");
    }
  }

  static final class Reader {
    private Reader() {}

    static void main(String[] args) {
      var gateway = new Endpoints(List.of(URI.create(args[0])), List.of(), Map.of());
      try (var client = new HalvernClient(gateway, "token")) {
        var query = QueryRequest.of("x").withTimeout(Duration.ofMinutes(4));
        Answer.Complete answer = client.query(query).requireComplete();
        JsonNode index = answer.body().path("index");
        long dated =
            answer.members().stream()
                .filter(one -> index.path(one).asText().equals(INSTANT))
                .count();
        System.out.println(dated + " members with an index");
      }
    }
  }
}
