package org.halvern.ledger.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.ledger.Refusals.assertRefused;
import static org.halvern.ledger.server.LedgerCluster.GATEWAY;
import static org.halvern.ledger.server.LedgerCluster.await;
import static org.halvern.model.Refusal.Kind.EXPIRED;
import static org.halvern.model.Refusal.Kind.FORBIDDEN;

import com.google.common.io.ByteSource;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.halvern.ledger.Act;
import org.halvern.ledger.LedgerClient;
import org.halvern.ledger.SiteLog;
import org.halvern.ledger.SiteReport;
import org.halvern.ledger.wire.Command;
import org.halvern.ledger.wire.Enrolment;
import org.halvern.ledger.wire.LedgerMethods;
import org.halvern.ledger.wire.Nothing;
import org.halvern.ledger.wire.ReadAudit;
import org.halvern.ledger.wire.Reply;
import org.halvern.ledger.wire.Request;
import org.halvern.ledger.wire.Seen;
import org.halvern.ledger.wire.StoredToken;
import org.halvern.model.Snapshot;
import org.halvern.node.Node;
import org.halvern.node.config.NodeConfig;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One healthy cluster, in which each test has sites of its own. */
@Timeout(120)
class LedgerServiceTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(9);
  private static final Duration RETENTION = Duration.ofSeconds(3);
  private static LedgerCluster cluster;

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    cluster =
        new LedgerCluster(
            folder,
            List.of("x", "y", "aging", "restored", "forgotten", "leaving"),
            1,
            new LedgerNode.Timing(Duration.ofMillis(100), RETENTION));
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  @Test
  void noSnapshotHoldsAWriteWithoutThoseAcknowledgedBeforeIt() {
    SiteLog x = cluster.site("x");
    SiteLog y = cluster.site("y");
    AtomicLong acknowledged = new AtomicLong();
    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(
            () -> {
              for (int i = 0; i < 100; i++) {
                x.write();
                acknowledged.set(y.write().position());
              }
            },
            Thread::startVirtualThread);
    Set<Long> sequences = new HashSet<>();
    while (!writer.isDone()) {
      long before = acknowledged.get();
      Snapshot snapshot = cluster.newest();
      long atY = snapshot.sites().get("y").position();
      assertThat(atY).isGreaterThanOrEqualTo(before);
      assertThat(snapshot.sites().get("x").position()).isBetween(atY, atY + 1);
      sequences.add(snapshot.sequence());
    }
    writer.join();
    assertThat(sequences).hasSizeGreaterThan(10);
  }

  @Test
  void aNodeActsOnlyInItsOwnRole() {
    LedgerClient site = cluster.client("x-1");
    assertRefused(FORBIDDEN, () -> site.site("y").findPart(1).join());
    assertRefused(FORBIDDEN, () -> site.site("y").withdraw("c").join());
    assertRefused(FORBIDDEN, () -> new SiteLog("y", site.site("y")).write());
    assertRefused(FORBIDDEN, () -> new SiteLog("y", cluster.client(GATEWAY).site("y")).write());
    assertRefused(FORBIDDEN, () -> cluster.client(GATEWAY).admin().retireSite("me", "y"));
    assertRefused(FORBIDDEN, () -> site.blobs().put(ByteSource.empty()));
    assertRefused(FORBIDDEN, () -> site.admin().revokeToken("me", "t"));
    assertRefused(
        FORBIDDEN,
        () -> cluster.client(GATEWAY).admin().createToken("me", StoredToken.getDefaultInstance()));
    assertRefused(FORBIDDEN, () -> site.audit().read("y", ReadAudit.getDefaultInstance()));
    assertRefused(FORBIDDEN, () -> site.audit().read("", ReadAudit.getDefaultInstance()));
    assertRefused(FORBIDDEN, () -> site.audit().record(Act.onSite("me", Act.EXPORT, "y")));
    assertRefused(FORBIDDEN, () -> site.audit().record(Act.query("me", "text", List.of())));
  }

  @Test
  void aMarkThatTheLedgerNeverIssuedIsIgnored() {
    Node gateway = cluster.node(GATEWAY);
    NodeConfig leader = gateway.cluster().node(cluster.leader()).orElseThrow();
    Request request =
        Request.newBuilder()
            .setCommand(Command.newBuilder().setNewestSnapshot(Nothing.getDefaultInstance()))
            .setSeen(Seen.newBuilder().setPosition(1L << 40))
            .build();
    Reply reply = gateway.rpcClient().call(leader, LedgerMethods.CALL, request, TIMEOUT).join();
    assertThat(reply.getResult().hasCut()).isTrue();
  }

  @Test
  void snapshotsExpireByThemselvesUnlessPinned() throws IOException {
    SiteLog site = cluster.site("aging");
    site.write();
    String pinned = cluster.newest().id();
    assertThat(admin("PUT", "pins/" + pinned, "{\"note\":\"paper\"}")).startsWith("200");
    site.write();
    String unpinned = cluster.newest().id();
    long supersededNanos = System.nanoTime();
    site.write();

    await(() -> find(unpinned).handle((_, failure) -> failure != null).join());
    assertThat(Duration.ofNanos(System.nanoTime() - supersededNanos)).isGreaterThan(RETENTION);
    assertRefused(EXPIRED, () -> find(unpinned).join());
    assertThat(find(pinned).join().id()).isEqualTo(pinned);
    assertThat(admin("GET", "ledger", "")).contains("\"note\":\"paper\"");
    assertThat(site.report().getOldestReadablePosition()).isEqualTo(1);

    assertThat(admin("DELETE", "pins/" + pinned, "")).startsWith("200");
    assertThat(admin("PUT", "pins/" + pinned, "{}")).startsWith("410");
    assertThat(site.report().getOldestReadablePosition()).isEqualTo(3);
  }

  @Test
  void aLossIsAcceptedOnlyOnceNoReplicaHoldsTheWrites() throws IOException {
    SiteLog site = cluster.site("restored");
    site.write();
    SiteLog backup = site.fork(site.ledger);
    site.write();
    assertThat(admin("POST", "sites/restored/accept-loss", "")).startsWith("503");
    SiteLog[] running = {site};
    cluster
        .client("restored-1")
        .showHoldings(
            _ -> Optional.of(running[0].now()),
            (position, hash) -> running[0].holds(position, hash));
    assertThat(admin("POST", "sites/restored/accept-loss", ""))
        .startsWith("409")
        .contains("lost nothing");

    running[0] = backup;
    Thread.startVirtualThread(
        () -> {
          LedgerCluster.await(() -> site.ledger.standing().join().getLosses() == 1);
          backup.report();
        });
    assertThat(admin("POST", "sites/restored/accept-loss", ""))
        .startsWith("200")
        .contains("\"version\":3", "\"position\":1", "\"lostVersion\":2");
    assertThat(backup.write()).isEqualTo(cluster.newest().sites().get("restored"));

    assertThat(admin("POST", "sites/restored/accept-loss", ""))
        .as("a repeat, by an admin who never got the first answer")
        .startsWith("200")
        .contains("\"version\":4", "\"lossesAccepted\":1")
        .doesNotContain("lostVersion");
  }

  @Test
  void aLossThatOnlyTheSiteRemembersIsNotAcceptedAgainAtItsPresentPosition() throws IOException {
    SiteLog site = cluster.site("forgotten");
    site.write();
    Enrolment afterLoss = site.now().enrolment().toBuilder().setLosses(1).build();
    cluster
        .client("forgotten-1")
        .showHoldings(
            _ -> Optional.of(new SiteReport(9, 9, afterLoss, 0, 0, 0, 0, site)), (_, _) -> false);

    assertThat(admin("POST", "sites/forgotten/accept-loss", ""))
        .startsWith("200")
        .doesNotContain("lostVersion");
  }

  @Test
  void adminRoutesRetireASiteAndNameWhatIsWrong() throws IOException {
    assertThat(admin("POST", "sites/leaving/retire", "")).startsWith("200");
    assertThat(cluster.newest().sites()).doesNotContainKey("leaving");
    assertThat(admin("PUT", "sites/leaving", "")).startsWith("409");
    assertThat(admin("PUT", "sites/unconfigured", "")).startsWith("400");
    assertThat(admin("POST", "sites/nowhere/retire", "")).startsWith("404");
    assertThat(admin("PUT", "pins/nonsense", "{}")).startsWith("404");
    assertThat(admin("POST", "expire", "{\"olderThanSeconds\":-1}")).startsWith("400");
    assertThat(admin("POST", "expire", "{\"olderThanSeconds\":0}")).startsWith("409");
    assertThat(admin("POST", "expire", "{}")).startsWith("200");
  }

  private static CompletableFuture<Snapshot> find(String id) {
    return cluster
        .client(GATEWAY)
        .snapshots()
        .find(id, TIMEOUT)
        .thenApply(found -> found.snapshot());
  }

  private static String admin(String method, String path, String body) throws IOException {
    HttpResponse<String> response = cluster.http("ledger-2", method, "/v1/admin/" + path, body);
    return response.statusCode() + " " + response.body();
  }
}
