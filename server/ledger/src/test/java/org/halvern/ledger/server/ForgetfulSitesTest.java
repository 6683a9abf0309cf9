package org.halvern.ledger.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.halvern.ledger.server.LedgerCluster.GATEWAY;
import static org.halvern.ledger.server.LedgerCluster.LEDGERS;
import static org.halvern.ledger.server.LedgerCluster.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.halvern.ledger.RequestKey;
import org.halvern.ledger.Snapshots;
import org.halvern.ledger.wire.Command;
import org.halvern.ledger.wire.Enrolments;
import org.halvern.ledger.wire.ReadWithdrawals;
import org.halvern.ledger.wire.Testimony;
import org.halvern.node.auth.Principal;
import org.halvern.replication.Mark;
import org.halvern.replication.Seating;
import org.halvern.testkit.Disks;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Half of the sites vouch for a restarted ledger, but not any half. */
@Timeout(120)
class ForgetfulSitesTest {
  private static final String RETIRE_B = "/v1/admin/sites/b/retire";
  private static final String KNOWINGLY = "{\"loseWithdrawals\": true}";

  @TempDir Path folder;

  @Test
  void aRestoredSiteVouchesOnlyOnceASureLedgerHasToldItEverything() throws IOException {
    try (LedgerCluster cluster = new LedgerCluster(folder, List.of("a", "b"))) {
      cluster.enrolment = Enrolments.at(cluster.site("b").report());
      List.of("a-1", "b-1").forEach(cluster::stop);
      MoreFiles.deleteDirectoryContents(
          cluster.dataDir("b-1"), RecursiveDeleteOption.ALLOW_INSECURE);
      cluster.restart("b-1");
      restartLedgerHearing(cluster, "b");
      assertThat(isInDoubt(cluster)).isTrue();

      cluster.client("b-1").learnFloor();
      cluster.stop("b-1");
      cluster.restart("b-1");
      restartLedgerHearing(cluster, "b");
      assertThat(isInDoubt(cluster)).as("with marks of a ledger in doubt").isTrue();

      cluster.restart("a-1");
      await(() -> !isInDoubt(cluster));
      cluster.client("b-1").learnFloor();
      cluster.stop("a-1");
      restartLedgerHearing(cluster, "b");
      assertThat(isInDoubt(cluster)).isFalse();
    }
  }

  @Test
  void afterAFullStopEveryReplicaIsHeard() throws IOException {
    try (var cluster = new LedgerCluster(folder, List.of("a"), 3, LedgerNode.Timing.PROMISED)) {
      List<String> restarted = Stream.concat(Stream.of("a-1", "a-3"), LEDGERS.stream()).toList();
      cluster.stop("a-2");
      restarted.forEach(cluster::stop);
      for (String node : restarted) {
        cluster.restart(node);
      }
      await(() -> missingSites(cluster).isObject());

      assertThat(cluster.http(cluster.leader(), "GET", "/v1/admin/tokens", "").body())
          .as("the silent replica may be the last to know of a revocation")
          .contains("trusts issued tokens once");
      assertThat(isInDoubt(cluster)).isTrue();

      cluster.restart("a-2");
      await(() -> !isInDoubt(cluster));
    }
  }

  @Test
  void soIsEveryReplicaOfTheFewSitesThatKeptRunning() throws IOException {
    try (var cluster =
        new LedgerCluster(folder, List.of("a", "b", "c"), 3, LedgerNode.Timing.PROMISED)) {
      List.of("a-1", "a-3").forEach(node -> cluster.client(node).learnFloor());
      cluster.stop("a-2");
      LEDGERS.forEach(cluster::stop);
      for (String node : LEDGERS) {
        cluster.restart(node);
      }
      await(() -> missingSites(cluster).toString().equals("{}"));

      assertThat(isInDoubt(cluster)).isTrue();
    }
  }

  @Test
  void aDefinitionGetsNoVersionThatARollbackCouldGiveAgain() throws IOException {
    try (LedgerCluster cluster = new LedgerCluster(folder, List.of("a"))) {
      cluster.stop("a-1");
      Principal ada = new Principal("ada", List.of(), Optional.empty(), 1);

      assertThat(
              catchThrowable(
                  () ->
                      cluster
                          .client(GATEWAY)
                          .definitions()
                          .save("x", "1", ada, RequestKey.fresh())))
          .as("the refusal of a version that no site knows of")
          .isNotNull();
    }
  }

  @Test
  void anErasureIsNotCompleteWithoutASiteThatTheConfigurationLacks() throws IOException {
    try (LedgerCluster cluster = new LedgerCluster(folder, List.of("a", "added"))) {
      String stale = LedgerCluster.others(cluster.leader()).getFirst();
      cluster.configure(
          nodes -> nodes.stream().filter(node -> !"added".equals(node.site())).toList());
      cluster.context(stale).config().refresh();
      assertThat(cluster.context(stale).cluster().sites()).containsExactly("a");

      assertThat(cluster.http(stale, "GET", "/v1/admin/withdrawals", "").body())
          .contains("\"added\"");
    }
  }

  @Test
  void anErasureIsNotCompleteWithoutAReplicaThatTheConfigurationLacks() throws IOException {
    try (LedgerCluster cluster = new LedgerCluster(folder, List.of("grown"))) {
      cluster.client("grown-1").showErasure(() -> true);
      String leader = cluster.leader();
      assertThat(cluster.http(leader, "GET", "/v1/admin/withdrawals", "").body())
          .contains("missing")
          .doesNotContain("grown");

      cluster.seats.put(
          "grown-1", new Seating(Set.of(Set.of("grown-1", "grown-2")), 1, 1, Mark.START));

      assertThat(cluster.http(leader, "GET", "/v1/admin/withdrawals", "").body())
          .contains("\"grown\"");
    }
  }

  @Test
  void retiringASilentSiteDoesNotMakeAnotherOneHalf() throws IOException {
    try (LedgerCluster cluster = new LedgerCluster(folder, List.of("a", "b", "c"))) {
      cluster.client("c-1").learnFloor();
      List.of("a-1", "b-1").forEach(cluster::stop);
      restartLedgerHearing(cluster, "c");
      assertThat(cluster.http(cluster.leader(), "POST", RETIRE_B, KNOWINGLY).body())
          .contains("is retired, but must stay");
      restartLedgerHearing(cluster, "c");

      assertThat(isInDoubt(cluster)).isTrue();
    }
  }

  @Test
  void aSiteThatWentBackWithTheLedgerDoesNotOutvoteOneThatKeepsWithdrawals() throws IOException {
    try (LedgerCluster cluster = new LedgerCluster(folder, List.of("a", "b"))) {
      rollBackAllButTheSilentKeeper(cluster);

      cluster.heal();
      await(() -> missingSites(cluster).path("a").asText().equals("forgotten"));
      assertThat(isInDoubt(cluster)).isTrue();

      Command readPlain =
          Command.newBuilder().setReadWithdrawals(ReadWithdrawals.getDefaultInstance()).build();
      assertThatThrownBy(() -> Access.check(cluster.node("a-1").self(), readPlain))
          .hasMessageContaining("may not");
    }
  }

  @Test
  void aSiteThatWentBackWithTheLedgerDoesNotVouchForIt() throws IOException {
    try (LedgerCluster cluster = new LedgerCluster(folder, List.of("a", "b"))) {
      rollBackAllButTheSilentKeeper(cluster);

      assertThat(isInDoubt(cluster)).as("no site is asked before the keeper is heard").isTrue();
      assertThat(cluster.http(cluster.leader(), "GET", "/v1/admin/tokens", "").body())
          .contains("trusts issued tokens once");
    }
  }

  @Test
  void afterAPowerCutTheLastSiteIsHeardOrKnowinglyGivenUp() throws IOException {
    try (LedgerCluster cluster = new LedgerCluster(folder, List.of("a", "b", "c"))) {
      for (String node : List.of("a-1", "b-1", "c-1")) {
        cluster.client(node).learnFloor();
        cluster.stop(node);
      }
      cluster.restart("c-1");
      restartLedgerHearing(cluster, "c");
      cluster.restart("a-1");
      await(() -> missingSites(cluster).size() == 1);
      assertThat(cluster.http(cluster.leader(), "POST", RETIRE_B, "").body())
          .contains("may be the last to know");
      assertThat(isInDoubt(cluster)).isTrue();

      assertThat(cluster.http(cluster.leader(), "POST", RETIRE_B, KNOWINGLY).statusCode())
          .isEqualTo(200);
      assertThat(isInDoubt(cluster)).isFalse();
    }
  }

  @Test
  void aSiteWithOtherWithdrawalsAndNoMarkOfThemKeepsTheLedgerInDoubt() throws IOException {
    try (LedgerCluster cluster = new LedgerCluster(folder, List.of("a"))) {
      AtomicLong digest = new AtomicLong(1);
      cluster.client("a-1").witnessWithdrawals(digest::get, () -> true, () -> true);
      LEDGERS.forEach(cluster::stop);
      for (String node : LEDGERS) {
        cluster.restart(node);
      }
      await(() -> missingSites(cluster).toString().equals("{}"));
      assertThat(isInDoubt(cluster)).isTrue();

      digest.set(0);
      await(() -> !isInDoubt(cluster));
    }
  }

  @Test
  void aRebuiltLedgerWaitsForADeletedSiteThatAnotherRemembers() throws IOException {
    try (LedgerCluster cluster = new LedgerCluster(folder, List.of("a", "b"))) {
      var _ = cluster.client("b-1").reach();
      loseLedgerAndDeleteSiteA(cluster);
      cluster.restart("b-1");

      rebuild(cluster);

      assertThat(missingSites(cluster).path("a").asText()).isEqualTo("unheard");
    }
  }

  @Test
  void aSiteThatMissedTheRebuildNamesADeletedOneBeforeItCounts() throws IOException {
    try (LedgerCluster cluster = new LedgerCluster(folder, List.of("a", "b"))) {
      var _ = cluster.client("b-1").reach();
      loseLedgerAndDeleteSiteA(cluster);
      rebuild(cluster);
      assertThat(missingSites(cluster).has("a")).as("before any node can know").isFalse();

      cluster.restart("b-1");
      cluster.site("b").write();

      assertThat(missingSites(cluster)).hasToString("{\"a\":\"unheard\"}");
      assertThat(cluster.http(cluster.leader(), "GET", "/v1/admin/withdrawals", "").body())
          .contains("does not know who has withdrawn");
    }
  }

  @Test
  void aRetiredSiteIsNotWaitedForAgain() throws IOException {
    try (LedgerCluster cluster = new LedgerCluster(folder, List.of("a", "b"))) {
      var _ = cluster.client("b-1").reach();
      cluster.http(cluster.leader(), "POST", "/v1/admin/sites/a/retire", "");
      var _ = cluster.client("b-1").reach();
      loseLedgerAndDeleteSiteA(cluster);
      cluster.restart("b-1");

      rebuild(cluster);

      assertThat(missingSites(cluster).has("a")).isFalse();
    }
  }

  @Test
  void aReviewThatARebuildOvertakesBringsNoDoubtBack() throws IOException {
    try (LedgerCluster cluster = new LedgerCluster(folder, List.of("a", "b"))) {
      rollBackAllButTheSilentKeeper(cluster);
      cluster.heal();
      await(() -> missingSites(cluster).path("a").asText().equals("forgotten"));
      String leader = cluster.leader();
      var asked = new CompletableFuture<Boolean>();
      var rebuilt = new CompletableFuture<Boolean>();
      cluster
          .client("b-1")
          .testify(
              () -> Testimony.newBuilder().setCounts(!asked.complete(true) || rebuilt.join()),
              () -> Seating.NONE);

      asked.join();
      var reply = cluster.http(leader, "POST", "/v1/admin/rebuild", "{\"voidTokens\": true}");
      rebuilt.complete(true);
      assertThat(reply.statusCode()).isEqualTo(200);
      List.of("a", "b").forEach(site -> cluster.site(site).write());

      assertThat(isInDoubt(cluster)).isFalse();
    }
  }

  /** Leaves the ledger's nodes running on empty disks, and all others stopped. */
  private static void loseLedgerAndDeleteSiteA(LedgerCluster cluster) throws IOException {
    List.of("a-1", "b-1", GATEWAY).forEach(cluster::stop);
    LEDGERS.forEach(cluster::stop);
    cluster.configure(nodes -> nodes.stream().filter(node -> !"a".equals(node.site())).toList());
    for (String node : LEDGERS) {
      MoreFiles.deleteDirectoryContents(
          cluster.dataDir(node), RecursiveDeleteOption.ALLOW_INSECURE);
      cluster.restart(node);
    }
  }

  private static void rebuild(LedgerCluster cluster) throws IOException {
    for (String node : LEDGERS) {
      cluster.http(node, "POST", "/v1/admin/rebuild/allow", "");
    }
    String confirmed = "{\"voidTokens\": true}";
    assertThat(cluster.http(cluster.leader(), "POST", "/v1/admin/rebuild", confirmed).body())
        .contains("\"mayLoseWithdrawals\":true");
  }

  /** Only site a still knows of a withdrawal, and it is cut off. */
  private static void rollBackAllButTheSilentKeeper(LedgerCluster cluster) throws IOException {
    List<String> machine = Stream.concat(LEDGERS.stream(), Stream.of(GATEWAY, "b-1")).toList();
    machine.forEach(cluster::stop);
    Map<String, Map<Path, byte[]>> disks = new HashMap<>();
    for (String node : machine) {
      disks.put(node, Disks.read(cluster.dataDir(node)));
      cluster.restart(node);
    }
    await(() -> missingSites(cluster).toString().equals("{}"));
    cluster.site("a").write();
    cluster.client("a-1").witnessWithdrawals(() -> 1, () -> true, () -> true);
    cluster.isolate("a-1");
    machine.forEach(cluster::stop);
    for (String node : machine) {
      Disks.rollBack(cluster.dataDir(node), disks.get(node));
      cluster.restart(node);
    }
    await(() -> missingSites(cluster).has("a") && !missingSites(cluster).has("b"));
  }

  /** Site a stays silent. */
  private static void restartLedgerHearing(LedgerCluster cluster, String site) throws IOException {
    LEDGERS.forEach(cluster::stop);
    for (String node : LEDGERS) {
      cluster.restart(node);
    }
    await(
        () -> {
          JsonNode missing = missingSites(cluster);
          return missing.has("a") && !missing.has(site);
        });
  }

  private static JsonNode missingSites(LedgerCluster cluster) {
    return cluster.status(cluster.leader()).path("missingSites");
  }

  private static boolean isInDoubt(LedgerCluster cluster) {
    Snapshots.Found found =
        cluster
            .client(GATEWAY)
            .snapshots()
            .find(cluster.newest().id(), Duration.ofSeconds(30))
            .join();
    return found.goneSites().equals(found.snapshot().sites().keySet());
  }
}
