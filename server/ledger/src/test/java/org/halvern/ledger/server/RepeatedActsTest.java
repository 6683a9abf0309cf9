package org.halvern.ledger.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.ledger.server.LedgerCluster.GATEWAY;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.ByteSource;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.halvern.ledger.Blobs;
import org.halvern.ledger.RequestKey;
import org.halvern.ledger.SiteLog;
import org.halvern.node.http.Json;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An admin's request arrives a second time, at another node, after a later change. */
@Timeout(120)
class RepeatedActsTest {
  private final RequestKey key = RequestKey.fresh();
  private LedgerCluster cluster;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    cluster = new LedgerCluster(folder, List.of("a"));
  }

  @AfterEach
  void stop() throws IOException {
    cluster.close();
  }

  @Test
  void aVocabularyIsNotPutBackOverALaterOne() throws IOException {
    Blobs blobs = cluster.client(GATEWAY).blobs();
    String older = blobs.put(ByteSource.wrap("older".getBytes(UTF_8)));
    blobs.setVocabulary(older, key);
    blobs.setVocabulary(blobs.put(ByteSource.empty()), RequestKey.fresh());

    assertThat(blobs.setVocabulary(older, key)).isEqualTo(1);
    assertThat(cluster.newest().vocabularyVersion()).isEqualTo(2);
  }

  @Test
  void pinsReleasesAndExpiryTakeEffectOnce() throws IOException {
    SiteLog a = cluster.site("a");
    String pin = "/v1/admin/pins/" + cluster.newest().id();
    send("ledger-1", "PUT", pin, "{}", key);
    send("ledger-1", "DELETE", pin, "", key);
    send("ledger-2", "PUT", pin, "{}", key);
    assertThat(read("ledger").path("pins")).isEmpty();

    send("ledger-1", "PUT", pin, "{}", RequestKey.fresh());
    send("ledger-2", "DELETE", pin, "", key);
    assertThat(read("ledger").path("pins")).hasSize(1);

    String everything = "{\"olderThanSeconds\": 0, \"force\": true}";
    JsonNode first = send("ledger-1", "POST", "/v1/admin/expire", everything, key);
    a.write();
    cluster.newest();
    a.write();
    long retained = read("ledger").path("retainedSnapshots").asLong();
    assertThat(send("ledger-2", "POST", "/v1/admin/expire", everything, key)).isEqualTo(first);
    assertThat(read("ledger").path("retainedSnapshots").asLong()).isEqualTo(retained);
  }

  @Test
  void aRebuildDoesNotVoidTheTokensThatWereMadeSince() throws IOException {
    String confirmed = "{\"voidTokens\": true}";
    JsonNode first = send(cluster.leader(), "POST", "/v1/admin/rebuild", confirmed, key);
    String token =
        "{\"hash\": \"%s\", \"roles\": [\"counts\"], \"expires\": \"%s\"}"
            .formatted("0".repeat(64), Instant.now().plus(Duration.ofDays(1)));
    send("ledger-1", "PUT", "/v1/admin/tokens/ada", token, key);

    assertThat(send(cluster.leader(), "POST", "/v1/admin/rebuild", confirmed, key))
        .isEqualTo(first);
    assertThat(read("tokens").findValuesAsText("state")).containsExactly("valid");

    send("ledger-1", "DELETE", "/v1/admin/tokens/ada", "", key);
    send("ledger-2", "PUT", "/v1/admin/tokens/ada", token, key);
    assertThat(read("tokens").findValuesAsText("state")).containsExactly("revoked");
  }

  @Test
  void aReleaseOrARebuildWithoutAKeyIsRefused() throws IOException {
    String pin = "/v1/admin/pins/" + cluster.newest().id();
    RequestKey none = new RequestKey("");
    send("ledger-1", "PUT", pin, "{}", key);

    assertThat(
            List.of(
                cluster.http("ledger-1", "DELETE", pin, "", none),
                cluster.http(
                    cluster.leader(), "POST", "/v1/admin/rebuild", "{\"voidTokens\": true}", none)))
        .allMatch(reply -> reply.statusCode() == 400 && reply.body().contains(RequestKey.HEADER));
    assertThat(read("ledger").path("pins")).hasSize(1);
    assertThat(read("ledger").path("epoch").asInt()).isZero();
  }

  private JsonNode read(String what) throws IOException {
    return send("ledger-1", "GET", "/v1/admin/" + what, "", RequestKey.fresh());
  }

  private JsonNode send(String node, String method, String path, String body, RequestKey sent)
      throws IOException {
    HttpResponse<String> reply = cluster.http(node, method, path, body, sent);
    assertThat(reply.statusCode()).as(reply.body()).isEqualTo(200);
    return Json.MAPPER.readTree(reply.body());
  }
}
