package org.halvern.ledger.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.halvern.ledger.server.LedgerCluster.GATEWAY;

import com.google.common.io.ByteSource;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import org.halvern.ledger.Blobs;
import org.halvern.ledger.RequestKey;
import org.halvern.ledger.wire.Turn;
import org.halvern.node.auth.Authenticator;
import org.halvern.node.http.HttpServer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** An admin's request first arrives after one that was sent later. */
@Timeout(120)
@Execution(ExecutionMode.SAME_THREAD)
class LateActsTest {
  private static final String EXPIRE_ALL = "{\"olderThanSeconds\": 0, \"force\": true}";
  private static final Duration AMPLE = Duration.ofSeconds(30);

  private static LedgerCluster cluster;

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    cluster = new LedgerCluster(folder, List.of("a"));
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  @Test
  void ofAPinAndAReleaseTheOneThatWasSentLaterStands() throws IOException {
    String pin = "pins/" + cluster.newest().id();
    List<String> turns = List.of(turn(), turn(), turn(), turn());

    assertThat(send("DELETE", pin, "", turns.get(1))).isEqualTo(200);
    assertThat(send("PUT", pin, "{}", turns.get(0))).isEqualTo(409);
    assertThat(sendBare("PUT", pin, "{}")).isEqualTo(200);
    assertThat(send("PUT", pin, "{}", turns.get(2))).as("it does the same").isEqualTo(200);
    assertThat(send("DELETE", pin, "", turns.get(3))).isEqualTo(409);
    assertThat(send("DELETE", pin, "", turn())).isEqualTo(200);
  }

  @Test
  void aVocabularyDoesNotReplaceALaterOne() throws IOException {
    String earlier = turn();
    long version = setVocabulary("newer", turn());

    assertThatThrownBy(() -> setVocabulary("older", earlier)).hasMessageContaining("overtaken");
    assertThat(cluster.newest().vocabularyVersion()).isEqualTo(version);
  }

  @Test
  void aForcedExpirySparesTheSnapshotsThatWereMadeSince() throws IOException {
    String old = cluster.newest().id();
    setVocabulary("first", turn());
    String earlier = turn();
    setVocabulary("second", turn());
    String recent = cluster.newest().id();
    setVocabulary("third", turn());

    assertThat(send("POST", "expire", EXPIRE_ALL, earlier)).isEqualTo(200);

    assertThat(cluster.client(GATEWAY).snapshots().find(recent, AMPLE)).succeedsWithin(AMPLE);
    assertThatThrownBy(cluster.client(GATEWAY).snapshots().find(old, AMPLE)::join)
        .hasMessageContaining("expired");
  }

  @Test
  void aTokenIsNotMadeAfterItsRevocation() throws IOException {
    String earlier = turn();
    assertThat(sendBare("DELETE", "tokens/ada", "")).isEqualTo(404);

    assertThat(send("PUT", "tokens/ada", termsOf("ada"), earlier)).isEqualTo(409);
  }

  @Test
  void aTurnIsVoidInAnotherHistoryOrAfterARebuild() throws IOException {
    String earlier = turn();
    Turn.Builder lost = decode(earlier).toBuilder();
    lost.getMarkBuilder().setHash(lost.getMark().getHash() + 1);
    String ofLostHistory = Base64.getUrlEncoder().encodeToString(lost.build().toByteArray());
    assertThat(send("PUT", "tokens/bo", termsOf("bo"), ofLostHistory)).isEqualTo(409);

    cluster.http(cluster.leader(), "POST", "/v1/admin/rebuild", "{\"voidTokens\": true}");

    assertThat(send("PUT", "tokens/bo", termsOf("bo"), earlier)).isEqualTo(409);
    assertThat(send("PUT", "tokens/bo", termsOf("bo"), turn())).isEqualTo(200);
  }

  @Test
  void aRebuildVoidsNeitherALaterTokenNorALaterEpoch() throws IOException {
    String beforeToken = rebuildTurn();
    assertThat(send("PUT", "tokens/di", termsOf("di"), turn())).isEqualTo(200);
    assertThat(rebuild(beforeToken)).isEqualTo(409);

    String beforeRebuild = rebuildTurn();
    Turn.Builder lost = decode(beforeRebuild).toBuilder();
    lost.getMarkBuilder().setHash(lost.getMark().getHash() + 1);
    assertThat(rebuild(Base64.getUrlEncoder().encodeToString(lost.build().toByteArray())))
        .isEqualTo(409);
    assertThat(rebuild(rebuildTurn())).isEqualTo(200);
    assertThat(rebuild(beforeRebuild)).isEqualTo(409);
  }

  @Test
  void whatShowsOrDestroysNeedsAWholeTurn() throws IOException {
    assertThat(
            List.of(
                sendBare("DELETE", "pins/" + cluster.newest().id(), ""),
                sendBare("POST", "expire", EXPIRE_ALL),
                sendBare("PUT", "tokens/cy", termsOf("cy")),
                send("PUT", "tokens/cy", termsOf("cy"), "7"),
                send("PUT", "tokens/cy", termsOf("cy"), turn().substring(0, 20))))
        .containsOnly(400);
  }

  private static long setVocabulary(String content, String turn) throws IOException {
    Blobs blobs = cluster.client(GATEWAY).blobs();
    return blobs.setVocabulary(
        blobs.put(ByteSource.wrap(content.getBytes(UTF_8))),
        new RequestKey(content, Optional.of(decode(turn))));
  }

  private static Turn decode(String turn) throws IOException {
    return Turn.parseFrom(Base64.getUrlDecoder().decode(turn));
  }

  private static String termsOf(String token) {
    return "{\"hash\": \"%s\", \"roles\": [\"counts\"], \"expires\": \"%s\"}"
        .formatted(Authenticator.hash(token), Instant.now().plus(Duration.ofDays(1)));
  }

  private static String turn() throws IOException {
    return LedgerCluster.field(
        cluster.httpWith(GATEWAY, "POST", HttpServer.TURNS_PATH, "", "Accept", "*/*"), "turn");
  }

  private static String rebuildTurn() throws IOException {
    return LedgerCluster.field(
        cluster.http(cluster.leader(), "POST", "/v1/admin/rebuild/turns", ""), "turn");
  }

  private static int rebuild(String turn) throws IOException {
    String[] headers = {RequestKey.HEADER, RequestKey.fresh().text(), HttpServer.TURN_HEADER, turn};
    return cluster
        .httpWith(cluster.leader(), "POST", "/v1/admin/rebuild", "{\"voidTokens\": true}", headers)
        .statusCode();
  }

  private static int sendBare(String method, String path, String body) throws IOException {
    return sendWith(method, path, body, "Accept", "*/*");
  }

  private static int send(String method, String path, String body, String turn) throws IOException {
    return sendWith(method, path, body, HttpServer.TURN_HEADER, turn);
  }

  private static int sendWith(String method, String path, String body, String header, String value)
      throws IOException {
    String[] headers = {RequestKey.HEADER, RequestKey.fresh().text(), header, value};
    return cluster.httpWith("ledger-2", method, "/v1/admin/" + path, body, headers).statusCode();
  }
}
