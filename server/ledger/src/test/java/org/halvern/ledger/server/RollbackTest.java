package org.halvern.ledger.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.ledger.Refusals.assertRefused;
import static org.halvern.ledger.server.LedgerCluster.await;
import static org.halvern.ledger.server.LedgerCluster.others;
import static org.halvern.model.Refusal.Kind.UNAVAILABLE;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.halvern.ledger.Act;
import org.halvern.ledger.SiteLog;
import org.halvern.ledger.Snapshots;
import org.halvern.model.SiteVersion;
import org.halvern.replication.Replicas;
import org.halvern.testkit.Disks;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Elections among two ledger nodes, one of which may have been rolled back while it was down. */
@Timeout(120)
class RollbackTest {
  @TempDir Path folder;

  @Test
  void theSiblingsOfASilentReplicaBearWitnessForIt() throws IOException {
    try (LedgerCluster cluster =
        new LedgerCluster(folder, List.of("a"), 3, LedgerNode.Timing.PROMISED)) {
      SiteLog a = cluster.site("a");
      a.write();
      String keeper = cluster.leader();
      String rolledBack = others(keeper).get(0);
      String lagging = others(keeper).get(1);
      cluster.stop(rolledBack);
      cluster.stop(lagging);
      Map<Path, byte[]> files = Disks.read(cluster.dataDir(rolledBack));
      cluster.restart(rolledBack);
      cluster.leader();
      SiteVersion acknowledged = a.write();
      // Only a-1 has talked to the ledger.
      List.of(keeper, rolledBack, "a-1").forEach(cluster::stop);
      Disks.rollBack(cluster.dataDir(rolledBack), files);

      cluster.restart(rolledBack);
      cluster.restart(lagging);

      awaitProblem(cluster, List.of(rolledBack, lagging), "lacks acknowledged position");
      cluster.restart(keeper);
      cluster.leader();
      // The siblings here name no seats, so their site stays unconfirmed without a-1.
      SiteVersion named = cluster.newest().sites().get("a");
      assertThat(named)
          .returns(true, SiteVersion::unknown)
          .usingRecursiveComparison()
          .ignoringFields("unknown")
          .isEqualTo(acknowledged);
    }
  }

  @Test
  void aReplicaWithoutItsSiblingsActsOnNothingThatALedgerNodeLacks() throws IOException {
    try (LedgerCluster cluster =
        new LedgerCluster(folder, List.of("a"), 3, LedgerNode.Timing.PROMISED)) {
      SiteLog a = cluster.site("a");
      SiteVersion acknowledged = a.write();
      List.of(others(cluster.leader()).getFirst(), "a-2", "a-3").forEach(cluster::stop);

      assertThat(a.ledger.floor().join()).isEqualTo(acknowledged);
      assertRefused(UNAVAILABLE, a::write);
      assertRefused(UNAVAILABLE, () -> a.ledger.withdraw("c").join());

      cluster.restart("a-3");
      await(() -> !a.ledger.withdraw("c").handle((_, e) -> e != null).join());
      assertThat(a.write().position()).isEqualTo(3);
    }
  }

  @Test
  void aSilentSiteHoldsSuchAnElectionUpButARetiredOneDoesNot() throws IOException {
    try (LedgerCluster cluster = new LedgerCluster(folder, List.of("silent", "retired"))) {
      String leader = cluster.leader();
      List<String> pair = others(leader);
      cluster.http(leader, "POST", "/v1/admin/sites/retired/retire", "");
      cluster.stop(leader);
      cluster.leader();
      // Both store this entry, and with it the earlier news that the retirement is committed.
      assertThat(cluster.newest().sites()).containsOnlyKeys("silent");
      List.of("silent-1", "retired-1", pair.get(0), pair.get(1)).forEach(cluster::stop);

      cluster.restart(pair.get(0));
      cluster.restart(pair.get(1));

      awaitProblem(cluster, pair, "most replicas of the sites [silent]; start " + leader);
      cluster.restart("silent-1");
      cluster.leader();
      assertThat(cluster.newest().sites()).containsOnlyKeys("silent");
    }
  }

  @Test
  void whenEveryNodeIsRolledBackUnseenASiteIsMissingUntilTheRebuild() throws IOException {
    try (LedgerCluster cluster = new LedgerCluster(folder, List.of("a", "b"))) {
      cluster.client("a-1").learnFloor();
      SiteLog b = cluster.site("b");
      b.write();
      LedgerCluster.LEDGERS.forEach(cluster::stop);
      Map<String, Map<Path, byte[]>> disks = new HashMap<>();
      for (String node : LedgerCluster.LEDGERS) {
        disks.put(node, Disks.read(cluster.dataDir(node)));
        cluster.restart(node);
      }
      cluster.leader();
      SiteVersion acknowledged = b.write();
      cluster.stop("b-1");
      LedgerCluster.LEDGERS.forEach(cluster::stop);
      for (String node : LedgerCluster.LEDGERS) {
        Disks.rollBack(cluster.dataDir(node), disks.get(node));
        cluster.restart(node);
      }
      String leader = cluster.leader();

      assertThat(gone(cluster)).containsExactly("b");
      // The new history passes the place that b remembers.
      SiteLog a = cluster.site("a");
      IntStream.range(0, 20).forEach(_ -> a.write());
      cluster.restart("b-1");
      await(() -> cluster.status(leader).toString().contains("halvern rebuild-ledger"));
      assertThat(gone(cluster)).containsExactly("b");

      assertThat(
              cluster
                  .http(leader, "POST", "/v1/admin/rebuild", "{\"voidTokens\": true}")
                  .statusCode())
          .isEqualTo(200);
      a.report();
      b.fork(cluster.site("b").ledger).report();
      assertThat(gone(cluster)).isEmpty();
      assertThat(cluster.newest().sites().get("b").position()).isEqualTo(acknowledged.position());
    }
  }

  @Test
  void emptyNodesAwaitARebuildWhileTheOneWithTheDataIsSilent() throws IOException {
    try (LedgerCluster cluster = new LedgerCluster(folder, List.of("a"))) {
      cluster.site("a").write();
      String pinned = cluster.newest().id();
      String holder = cluster.leader();
      cluster.http(holder, "PUT", "/v1/admin/pins/" + pinned, "{}");
      cluster.isolate(holder);
      for (String node : others(holder)) {
        cluster.stop(node);
        Disks.overwrite(cluster.dataDir(node), Map.of());
        cluster.restart(node);
      }
      for (String node : LedgerCluster.LEDGERS) {
        cluster.http(node, "POST", "/v1/admin/rebuild/allow", "");
      }
      // Time for several surveys, each of which waits for the silent node.
      Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(6));
      assertThat(others(holder)).as("the founders of a new ledger").noneMatch(cluster::serves);

      cluster.heal();

      await(() -> LedgerCluster.LEDGERS.stream().allMatch(cluster::serves));
      assertThat(cluster.http(cluster.leader(), "GET", "/v1/admin/ledger", "").body())
          .contains("\"snapshot\":\"" + pinned);
    }
  }

  @Test
  void aLateCopyOfAllowingARebuildIsRefused() throws IOException {
    try (LedgerCluster cluster = new LedgerCluster(folder, List.of("a"))) {
      String node = cluster.leader();
      String allow =
          "/v1/admin/rebuild/allow?ticket=" + cluster.status(node).path("rebuildTicket").asText();

      assertThat(cluster.http(node, "POST", allow, "").statusCode()).isEqualTo(200);
      assertThat(cluster.http(node, "POST", allow, "").statusCode()).isEqualTo(409);
    }
  }

  @Test
  void aNodeWithTheOldLedgersDiskJoinsTheNewOneOnlyOnceThatIsRebuilt() throws IOException {
    try (LedgerCluster cluster = new LedgerCluster(folder, List.of("a"))) {
      cluster.site("a").write();
      String old = cluster.leader();
      LedgerCluster.LEDGERS.forEach(cluster::stop);
      for (String node : others(old)) {
        Disks.overwrite(cluster.dataDir(node), Map.of());
        Replicas.bootstrap(cluster.dataDir(node));
        cluster.restart(node);
        cluster.http(node, "POST", "/v1/admin/rebuild/allow", "");
      }
      String leader = cluster.leader();
      await(() -> cluster.status(leader).toString().contains("halvern rebuild-ledger"));
      cluster.restart(old);
      await(() -> cluster.status(old).toString().contains("rejoining, since most of its group"));
      Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
      assertThat(cluster.dataDir(old).resolve("set-aside")).doesNotExist();

      cluster.http(leader, "POST", "/v1/admin/rebuild", "{\"voidTokens\": true}");

      await(() -> cluster.serves(old));
      assertThat(cluster.dataDir(old).resolve("set-aside")).isNotEmptyDirectory();
    }
  }

  private static Set<String> gone(LedgerCluster cluster) {
    Snapshots snapshots = cluster.client(LedgerCluster.GATEWAY).snapshots();
    return snapshots
        .take(Optional.empty(), Act.query("me", "q", List.of()), Duration.ofSeconds(9))
        .join()
        .goneSites();
  }

  private static void awaitProblem(LedgerCluster cluster, List<String> nodes, String problem) {
    await(
        () -> {
          assertThat(nodes).noneMatch(node -> cluster.status(node).path("leader").asBoolean());
          return nodes.stream().allMatch(node -> cluster.status(node).toString().contains(problem));
        });
  }
}
