package org.halvern.ledger.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.ledger.Refusals.assertRefused;
import static org.halvern.ledger.server.LedgerCluster.GATEWAY;
import static org.halvern.ledger.server.LedgerCluster.LEDGERS;
import static org.halvern.ledger.server.LedgerCluster.await;
import static org.halvern.ledger.server.LedgerCluster.others;
import static org.halvern.model.Refusal.Kind.UNAVAILABLE;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.halvern.ledger.SiteLog;
import org.halvern.model.SiteVersion;
import org.halvern.model.Snapshot;
import org.halvern.testkit.Disks;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class LedgerFaultsTest {
  private static final Duration PROMISED_RECOVERY = Duration.ofSeconds(5);

  @TempDir Path folder;
  private LedgerCluster cluster;
  private SiteLog a;

  @BeforeEach
  void start() throws IOException {
    cluster = new LedgerCluster(folder.resolve("cluster"), List.of("a", "b"));
    a = cluster.site("a");
    a.write();
  }

  @AfterEach
  void stop() throws IOException {
    cluster.close();
  }

  @Test
  void writesResumeWhenTheLeaderIsCutOffAndItNeverAnswersFromThePast() {
    cluster.newest();
    String deposed = cluster.leader();
    cluster.isolate(deposed);
    SiteVersion acknowledged = writeWithinThePromise();

    // The gateway alone can reach the old leader, and still takes it for the leader.
    cluster.cut =
        (from, to) -> !from.equals(GATEWAY) && (from.equals(deposed) || to.equals(deposed));
    assertThat(cluster.newest().sites().get("a")).isEqualTo(acknowledged);
  }

  /** It was still waiting to hear from a reviewed ledger, and now has to review it itself. */
  @Test
  void writesResumeWhenANodeThatHasJustRestartedIsElected() throws IOException {
    String deposed = cluster.leader();
    String restarted = others(deposed).getFirst();
    String voter = others(deposed).getLast();
    cluster.stop(restarted);
    cluster.cut = (from, to) -> from.equals(restarted) && LEDGERS.contains(to);
    cluster.restart(restarted);
    await(() -> cluster.serves(restarted));
    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(500));

    cluster.cut =
        (from, to) ->
            from.equals(deposed)
                || to.equals(deposed)
                || (from.equals(voter) && to.equals(restarted));

    writeWithinThePromise();
    assertThat(cluster.leader()).isEqualTo(restarted);
  }

  @Test
  void aSiteThatAloneCannotReachTheLeaderIsRelayed() {
    String leader = cluster.leader();
    cluster.cut = (from, to) -> from.equals("a-1") && to.equals(leader);
    writeWithinThePromise();
    assertThat(writeWithinThePromise()).isEqualTo(cluster.newest().sites().get("a"));
  }

  @Test
  void withoutAMajorityItRefusesClearlyAndAfterAFullRestartForgetsNothing() throws IOException {
    a.appendPatients(List.of("p", "q"));
    String first = cluster.leader();
    cluster.stop(first);
    writeWithinThePromise();
    Snapshot before = cluster.newest();

    String survivor = cluster.leader();
    cluster.stop(others(first, survivor).getFirst());
    var snapshots = cluster.client(GATEWAY).snapshots();
    assertThat(assertRefused(UNAVAILABLE, () -> snapshots.newest(Duration.ofSeconds(1)).join()))
        .hasMessageContaining("majority");

    cluster.stop(survivor);
    for (String node : LEDGERS) {
      cluster.restart(node);
    }
    assertThat(cluster.newest()).isEqualTo(before);
    assertThat(cluster.client(GATEWAY).names("a", 1).getUtf8().toStringUtf8()).isEqualTo("q");
  }

  /** Two nodes commit a snapshot. One is restored from a backup, and meets the node that lagged. */
  @Test
  void aRestoredNodeAndALaggingOneCannotForgetASnapshot() throws Exception {
    String keeper = cluster.leader();
    String restored = others(keeper).get(0);
    String lagging = others(keeper).get(1);
    cluster.stop(restored);
    Map<Path, byte[]> files = Disks.read(cluster.dataDir(restored));
    cluster.restart(restored);
    a.write();
    await(() -> cluster.serves(restored));
    cluster.stop(lagging);
    a.write();
    Snapshot committed = cluster.newest();
    cluster.stop(keeper);
    cluster.stop(restored);
    Disks.overwrite(cluster.dataDir(restored), files);
    // Restarted, the gateway remembers nothing; only the site's file tells how far the ledger got.
    for (String node : List.of(GATEWAY, "a-1")) {
      cluster.stop(node);
      cluster.restart(node);
    }
    cluster.restart(restored);
    cluster.restart(lagging);

    var snapshots = cluster.client(GATEWAY).snapshots();
    assertRefused(UNAVAILABLE, () -> snapshots.newest(Duration.ofSeconds(6)).join());
    cluster.restart(keeper);
    cluster.leader();
    assertThat(cluster.newest()).isEqualTo(committed);
  }

  @Test
  void emptyDisksNeverFoundANewLedgerAndOneCatchesUpByItself() throws IOException {
    a.appendPatients(List.of("p", "q"));
    a.write();
    Snapshot committed = cluster.newest();
    String keeper = cluster.leader();
    String emptied = others(keeper).getFirst();
    cluster.stop(emptied);
    Disks.overwrite(cluster.dataDir(emptied), Map.of());
    cluster.restart(emptied);
    await(() -> cluster.serves(emptied));
    cluster.stop(keeper);
    cluster.leader();
    assertThat(cluster.newest()).isEqualTo(committed);

    for (String node : others(keeper)) {
      cluster.stop(node);
    }
    for (String node : List.of("a-1", GATEWAY)) {
      cluster.stop(node);
    }
    cluster.restart(GATEWAY);
    for (String node : LEDGERS) {
      Disks.overwrite(cluster.dataDir(node), Map.of());
      cluster.restart(node);
    }
    var snapshots = cluster.client(GATEWAY).snapshots();
    assertRefused(UNAVAILABLE, () -> snapshots.newest(Duration.ofSeconds(4)).join());
  }

  private SiteVersion writeWithinThePromise() {
    long start = System.nanoTime();
    SiteVersion version = a.write();
    assertThat(Duration.ofNanos(System.nanoTime() - start)).isLessThan(PROMISED_RECOVERY);
    return version;
  }
}
