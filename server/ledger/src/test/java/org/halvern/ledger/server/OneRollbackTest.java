package org.halvern.ledger.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.halvern.ledger.server.LedgerCluster.GATEWAY;
import static org.halvern.ledger.server.LedgerCluster.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.ByteSource;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.halvern.ledger.Blobs;
import org.halvern.ledger.KeptRecords;
import org.halvern.ledger.LedgerClient;
import org.halvern.ledger.RequestKey;
import org.halvern.ledger.wire.RecordContent;
import org.halvern.ledger.wire.RecordLabel;
import org.halvern.ledger.wire.SignOut;
import org.halvern.node.auth.Principal;
import org.halvern.node.auth.TokenRole;
import org.halvern.node.http.Json;
import org.halvern.testkit.Disks;
import org.halvern.testkit.KnownBug;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One of three ledger disks goes back while a second node lags. */
@Timeout(120)
class OneRollbackTest {
  private static final Principal ADMIN = Principal.permanent("root", TokenRole.ADMIN);

  private LedgerCluster cluster;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    cluster = new LedgerCluster(folder, List.of("a", "b"));
  }

  @AfterEach
  void stop() throws IOException {
    cluster.close();
  }

  @Test
  void aPinOutlastsAPowerCutAfterWhichItsLastKeeperStartsLate() throws IOException {
    String snapshot = cluster.newest().id();

    String keeper =
        forgetAtOne(
            () -> assertThat(admin("PUT", "pins/" + snapshot, "{}").statusCode()).isEqualTo(200));
    await(() -> LedgerCluster.others(keeper).stream().allMatch(this::hasLeaderOrKnowsItsLack));
    cluster.restart(keeper);

    assertThat(read("admin/ledger").path("pins").findValuesAsText("snapshot")).contains(snapshot);
  }

  @Test
  void theTrailSaysThatItsLastKeeperHadMoreAndUsesNoNumberAgain() throws IOException {
    List<String> lost = new ArrayList<>();
    String keeper =
        forgetAtOne(
            () -> {
              // The sites would witness the entry at their next call.
              cluster.cut = (from, _) -> !LedgerCluster.LEDGERS.contains(from);
              assertThat(admin("GET", "backup", "").statusCode()).isEqualTo(200);
              lost.add(read("audit").path("entries").path(0).path("number").asText());
            });
    cluster.heal();
    cluster.leader();

    cluster.restart(keeper);

    await(
        () ->
            cluster.serves(keeper)
                && read("audit").findValuesAsText("act").contains("ledger-forgot"));
    assertThat(read("audit").findValuesAsText("number")).doesNotContainAnyElementsOf(lost);
  }

  @Test
  @KnownBug("no issued token is trusted")
  void aGatewayThatReturnsWithTheMarkOfALostQueryVoidsNoToken() throws IOException {
    String keeper =
        forgetAtOne(
            () -> {
              cluster.cut = (from, _) -> from.equals("a-1") || from.equals("b-1");
              assertThatCode(() -> cluster.restart(GATEWAY)).doesNotThrowAnyException();
              cluster.newest();
              cluster.cut =
                  (from, to) -> to.equals(GATEWAY) || !LedgerCluster.LEDGERS.contains(from);
            });
    cluster.isolate(GATEWAY);
    cluster.leader();
    cluster.restart(keeper);
    cluster.heal();

    await(
        () -> {
          var _ = catchThrowable(cluster.client(GATEWAY)::reach);
          return cluster.status(cluster.leader()).toString().contains("rebuild-ledger")
              || catchThrowable(cluster.client(GATEWAY)::reach) == null;
        });

    assertThat(admin("GET", "tokens", "").body()).doesNotContain("error");
  }

  /** Only the node that this returns still has what was done, and it is stopped. */
  private String forgetAtOne(Runnable done) throws IOException {
    String keeper = cluster.leader();
    String forgetful = LedgerCluster.others(keeper).getFirst();
    String lagging = LedgerCluster.others(keeper).getLast();
    cluster.stop(GATEWAY);
    cluster.stop(forgetful);
    Map<Path, byte[]> disk = Disks.read(cluster.dataDir(forgetful));
    cluster.restart(forgetful);
    await(() -> cluster.serves(forgetful));
    cluster.stop(lagging);

    done.run();
    List.of(keeper, forgetful).forEach(cluster::stop);
    Disks.rollBack(cluster.dataDir(forgetful), disk);
    cluster.restart(forgetful);
    cluster.restart(lagging);
    return keeper;
  }

  private boolean hasLeaderOrKnowsItsLack(String node) {
    return cluster.status(node).toString().contains("lacks acknowledged")
        || LedgerCluster.LEDGERS.stream()
            .anyMatch(
                any -> cluster.node(any) != null && cluster.status(any).path("leader").asBoolean());
  }

  @Test
  void noActIsAcknowledgedWhileOnlyABareMajorityKnowsOfIt() throws IOException {
    LedgerClient gateway = cluster.client(GATEWAY);
    String snapshot = cluster.newest().id();
    String lagging = LedgerCluster.others(cluster.leader()).getFirst();
    List.of("a-1", "b-1").forEach(cluster::stop);
    // All of the ledger's nodes are enough.
    assertThat(admin("PUT", "pins/" + snapshot, "{}").statusCode()).isEqualTo(200);
    cluster.stop(lagging);

    RecordLabel draft = KeptRecords.draft("ada", RequestKey.fresh(), "asked");
    RecordLabel label = KeptRecords.dated(draft, Instant.now()).setSnapshotId(snapshot).build();
    SignOut signOut = SignOut.newBuilder().setSession(ByteString.copyFromUtf8("session")).build();
    List<ThrowingCallable> actsAtGateway =
        List.of(
            () -> gateway.records().keep(label, RecordContent.getDefaultInstance()),
            () -> gateway.records().madeBefore(draft),
            () -> gateway.records().drop(draft.getId(), ADMIN, RequestKey.fresh()),
            () -> gateway.tokens().signOut(signOut));
    actsAtGateway.forEach(act -> assertThatThrownBy(act).hasMessage(Safekeeping.NO_SPARE_COPY));
    String token =
        "{\"hash\": \"%s\", \"roles\": [\"counts\"], \"expires\": \"%s\"}"
            .formatted("0".repeat(64), Instant.now().plus(Duration.ofDays(1)));
    assertThat(
            List.of(
                admin("DELETE", "pins/" + snapshot, ""),
                admin("PUT", "pins/" + snapshot, "{}"),
                admin("POST", "expire", "{}"),
                admin("PUT", "tokens/ada", token),
                admin("PUT", "sites/a", ""),
                admin("POST", "sites/b/retire", "")))
        .allSatisfy(reply -> assertThat(reply.body()).contains(Safekeeping.NO_SPARE_COPY));

    // So is one site, and an act that gives up the last one needs none.
    cluster.restart("a-1");
    await(() -> admin("PUT", "pins/" + snapshot, "{}").statusCode() == 200);
    cluster.stop("a-1");
    assertThat(admin("POST", "sites/a/retire", "").statusCode()).isEqualTo(200);
  }

  @Test
  void mostSitesKnowOfAVocabularyAndOfADefinitionsText() throws IOException {
    // It is not called back, so its mark is that of its last command.
    cluster.cut = (_, to) -> to.equals(GATEWAY);
    LedgerClient gateway = cluster.client(GATEWAY);
    Blobs blobs = gateway.blobs();
    blobs.setVocabulary(blobs.put(ByteSource.empty()), RequestKey.fresh());
    assertSitesHaveSeenAllThat(gateway);
    gateway.definitions().save("study", "\"A\"", ADMIN, RequestKey.fresh());
    assertSitesHaveSeenAllThat(gateway);

    cluster.stop("b-1");
    String other = blobs.put(ByteSource.wrap(new byte[1]));
    assertThatThrownBy(() -> blobs.setVocabulary(other, RequestKey.fresh()))
        .hasMessageContaining("only while most");
    assertThat(cluster.newest().vocabularyVersion()).isEqualTo(1);
  }

  private void assertSitesHaveSeenAllThat(LedgerClient gateway) {
    long before = gateway.seen().getPosition();
    assertThat(List.of("a-1", "b-1"))
        .allMatch(site -> cluster.client(site).seen().getPosition() >= before);
  }

  private HttpResponse<String> admin(String method, String path, String body) {
    try {
      return cluster.http(cluster.leader(), method, "/v1/admin/" + path, body);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private JsonNode read(String path) {
    try {
      return Json.MAPPER.readTree(cluster.http(cluster.leader(), "GET", "/v1/" + path, "").body());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
