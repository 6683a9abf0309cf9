package org.halvern.ledger.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.halvern.ledger.server.LedgerCluster.GATEWAY;
import static org.halvern.ledger.server.LedgerCluster.LEDGERS;
import static org.halvern.ledger.server.LedgerCluster.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.halvern.ledger.SiteLog;
import org.halvern.node.http.Json;
import org.halvern.replication.Replicas;
import org.halvern.testkit.Disks;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The ledger's volumes may go back while no other node can show it. */
@Timeout(120)
class UnseenRollbackTest {
  private static final List<String> HUB =
      Stream.concat(LEDGERS.stream(), Stream.of(GATEWAY)).toList();

  @TempDir Path folder;

  @Test
  void aNewSiteWritesOnlyOnceMostOthersKnowItsName() throws IOException {
    try (LedgerCluster cluster = new LedgerCluster(folder, List.of("a", "spare"))) {
      layOutInPlaceOfSpare(cluster);
      cluster.stop("a-1");
      var disks = restartHub(cluster, Map.of());
      cluster.restart("spare-1");
      cluster.http(cluster.leader(), "PUT", "/v1/admin/sites/late", "");
      SiteLog late = new SiteLog("late", cluster.client("spare-1").site("late"));
      await(() -> !missingSites(cluster).has("late"));
      assertThatThrownBy(late::write).hasMessageContaining("only while most");

      cluster.restart("a-1");
      await(() -> missingSites(cluster).isEmpty());
      late.write();
      List.of("a-1", "spare-1").forEach(cluster::stop);
      cluster.configure(
          nodes -> nodes.stream().filter(node -> !"late".equals(node.site())).toList());
      restartHub(cluster, disks);
      cluster.restart("a-1");

      for (String node : LEDGERS) {
        cluster.http(node, "POST", "/v1/admin/rebuild/allow", "");
      }
      await(() -> missingSites(cluster).path("a").asText().equals("forgotten"));
      assertThat(missingSites(cluster).has("late")).isTrue();
    }
  }

  @Test
  void sitesThatKeptRunningShowThatALaidOutOneHasNeverReported() throws IOException {
    try (LedgerCluster cluster = new LedgerCluster(folder, List.of("a", "spare"))) {
      cluster.client("a-1").learnFloor();
      layOutInPlaceOfSpare(cluster);

      restartHub(cluster, Map.of());

      await(() -> !missingSites(cluster).has("a"));
      assertThat(missingSites(cluster)).isEmpty();
    }
  }

  @Test
  void noAuditNumberIsGivenTwice() throws IOException {
    try (LedgerCluster cluster = new LedgerCluster(folder, List.of("a"))) {
      long kept = numberOfNewEntry(cluster);
      cluster.stop("a-1");
      var disks = restartHub(cluster, Map.of());
      long lost = numberOfNewEntry(cluster);

      restartHub(cluster, disks);

      assertThat(numberOfNewEntry(cluster)).isGreaterThan(lost + 1);
      assertThat(trailBefore(cluster, 0))
          .map(entry -> entry.path("act").asText())
          .containsExactly("expire", "ledger-restarted", "expire");
      assertThat(trailBefore(cluster, lost))
          .map(entry -> entry.path("number").asLong())
          .containsExactly(kept);
    }
  }

  @Test
  void anEmptiedLedgersTrailSaysWhyItsNumbersJump() throws IOException {
    try (LedgerCluster cluster = new LedgerCluster(folder, List.of("a"))) {
      cluster.site("a").write();
      LedgerCluster.LEDGERS.forEach(cluster::stop);
      for (String node : LedgerCluster.LEDGERS) {
        Disks.overwrite(cluster.dataDir(node), Map.of());
        Replicas.bootstrap(cluster.dataDir(node));
        cluster.restart(node);
        cluster.http(node, "POST", "/v1/admin/rebuild/allow", "");
      }
      String leader = cluster.leader();
      await(() -> cluster.status(leader).toString().contains("halvern rebuild-ledger"));

      rebuild(cluster);

      assertThat(trailBefore(cluster, 0))
          .map(entry -> entry.path("act").asText())
          .containsExactly("rebuild-ledger", "ledger-forgot", "ledger-restarted");
    }
  }

  @Test
  void twoRebuildsThatNoNodeSawBothOfShareNoAuditNumber() throws IOException {
    try (LedgerCluster cluster = new LedgerCluster(folder, List.of("a"))) {
      cluster.leader();
      cluster.stop("a-1");
      var disks = restartHub(cluster, Map.of());
      long lost = rebuild(cluster);

      restartHub(cluster, disks);

      assertThat(rebuild(cluster)).isGreaterThan(lost + 1);
    }
  }

  /** Returns the number of its entry in the trail. */
  private static long rebuild(LedgerCluster cluster) throws IOException {
    String body = "{\"voidTokens\": true}";
    assertThat(cluster.http(cluster.leader(), "POST", "/v1/admin/rebuild", body).statusCode())
        .isEqualTo(200);
    return trailBefore(cluster, 0).path(0).path("number").asLong();
  }

  @Test
  void aReplicaThatCannotSaveAMarkIsNoWitness() throws IOException {
    try (var cluster = new LedgerCluster(folder, List.of("a"), 3, LedgerNode.Timing.PROMISED)) {
      SiteLog site = cluster.site("a");
      breakFileOfMarks(cluster, "a-1");
      site.write();

      breakFileOfMarks(cluster, "a-2");

      assertThatThrownBy(site::write).hasMessageContaining("most of the site's replicas");
    }
  }

  private static void breakFileOfMarks(LedgerCluster cluster, String node) throws IOException {
    Path file = cluster.dataDir(node).resolve("ledger-seen");
    await(() -> Files.exists(file));
    Files.delete(file);
    Files.createDirectory(file);
  }

  private static long numberOfNewEntry(LedgerCluster cluster) throws IOException {
    cluster.http(cluster.leader(), "POST", "/v1/admin/expire", "{}");
    return trailBefore(cluster, 0).path(0).path("number").asLong();
  }

  private static JsonNode trailBefore(LedgerCluster cluster, long number) throws IOException {
    String path = "/v1/audit" + (number == 0 ? "" : "?before=" + number);
    return Json.MAPPER
        .readTree(cluster.http(cluster.leader(), "GET", path, "").body())
        .path("entries");
  }

  /** Site "late" takes over the node of one that has left. */
  private static void layOutInPlaceOfSpare(LedgerCluster cluster) throws IOException {
    cluster.stop("spare-1");
    cluster.http(cluster.leader(), "POST", "/v1/admin/sites/spare/retire", "");
    cluster.configure(
        nodes ->
            nodes.stream()
                .map(
                    node ->
                        "spare".equals(node.site())
                            ? RestartedLedgerTest.asSite("late", node.name(), node)
                            : node)
                .toList());
  }

  /** Puts back the given volumes, if any, and returns those that it found. */
  private static Map<String, Map<Path, byte[]>> restartHub(
      LedgerCluster cluster, Map<String, Map<Path, byte[]>> older) throws IOException {
    HUB.forEach(cluster::stop);
    Map<String, Map<Path, byte[]>> found = new HashMap<>();
    for (String node : HUB) {
      found.put(node, Disks.read(cluster.dataDir(node)));
      if (older.containsKey(node)) {
        Disks.rollBack(cluster.dataDir(node), older.get(node));
      }
      cluster.restart(node);
    }
    return found;
  }

  private static JsonNode missingSites(LedgerCluster cluster) {
    return cluster.status(cluster.leader()).path("missingSites");
  }
}
