package org.halvern.ledger.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.ledger.server.LedgerCluster.GATEWAY;
import static org.halvern.ledger.server.LedgerCluster.await;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.halvern.ledger.SiteLog;
import org.halvern.ledger.wire.LedgerMethods;
import org.halvern.ledger.wire.Nothing;
import org.halvern.ledger.wire.Testimony;
import org.halvern.model.SiteVersion;
import org.halvern.node.NodeContext;
import org.halvern.replication.Mark;
import org.halvern.replication.Seating;
import org.halvern.testkit.Disks;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** When an election may do without a slow site's word, and when it may not. */
@Timeout(180)
class ElectionFloorTest {
  private static final Duration SLOW_ANSWER = Duration.ofMillis(500);

  @TempDir Path folder;

  @Test
  void onlyTheCampaignOfAnUnbrokenMajorityDoesWithoutASlowSite() throws IOException {
    try (LedgerCluster cluster = new LedgerCluster(folder, List.of("a"));
        LedgerMachine machine = new LedgerMachine(folder.resolve("scratch"))) {
      awaitUnbroken(cluster);
      AtomicInteger polls = new AtomicInteger();
      cluster
          .client("a-1")
          .testify(
              () -> {
                polls.incrementAndGet();
                Uninterruptibles.sleepUninterruptibly(SLOW_ANSWER);
                return Testimony.newBuilder();
              },
              () -> Seating.NONE);
      String self = LedgerCluster.others(cluster.leader()).getFirst();
      Continuity continuity = new Continuity(cluster.context(self));
      continuity.watch(() -> "seat", () -> Seating.NONE, () -> false);
      SiteWitness witness =
          new SiteWitness(
              cluster.context(self),
              machine,
              continuity,
              cluster.client(GATEWAY).forgottenEntries());

      Predicate<Supplier<Mark>> awaitsTheSite =
          question -> {
            Stopwatch watch = Stopwatch.createStarted();
            var _ = question.get();
            return watch.elapsed().compareTo(SLOW_ANSWER) >= 0;
          };

      // On a slow machine any node may miss its time, so each question is put until none does.
      assertThat(awaitsTheSite.test(witness::floorForCampaign)).isTrue();
      continuity.mend(continuity.openBreaks());
      await(
          () -> {
            polls.set(0);
            return IntStream.range(0, 3)
                    .noneMatch(_ -> awaitsTheSite.test(witness::floorForCampaign))
                && polls.get() >= 3;
          });
      assertThat(awaitsTheSite.test(witness::floorForElection)).isTrue();
      assertThat(awaitsTheSite.test(witness::floor)).isTrue();
      cluster.cut = (from, to) -> from.equals(self) && cluster.ledgers().contains(to);
      await(
          () -> IntStream.range(0, 3).allMatch(_ -> awaitsTheSite.test(witness::floorForCampaign)));
    }
  }

  /** Only a review makes the audit trail's numbers jump past those that it may have lost. */
  @Test
  void aWinnerThatOnlyTheSitesBackIsReviewedThoughTheyKnowTheirFloors() throws IOException {
    try (LedgerCluster cluster = new LedgerCluster(folder, List.of("a"));
        LedgerMachine machine = new LedgerMachine(folder.resolve("scratch"))) {
      cluster.site("a").write();
      awaitUnbroken(cluster);
      NodeContext winner = cluster.context(cluster.leader());
      Continuity continuity = new Continuity(winner);
      continuity.watch(() -> "seat", () -> seats(cluster.ledgers()), () -> false);
      continuity.mend(continuity.openBreaks());
      var forgotten = cluster.client(GATEWAY).forgottenEntries();
      var witness = new SiteWitness(winner, machine, continuity, forgotten);

      var _ = witness.thorough().orElseThrow().floorForElection();

      assertThat(continuity.isUnbroken()).isFalse();
    }
  }

  @Test
  void aSlowMendingOfOneBreakDoesNotEndALaterOne() throws IOException {
    try (LedgerCluster cluster = new LedgerCluster(folder, List.of("a"))) {
      Continuity continuity = new Continuity(cluster.context(cluster.leader()));
      long first = continuity.openBreaks();
      await(continuity::check);
      var _ = continuity.breakForWinner();

      continuity.mend(first);

      assertThat(continuity.openBreaks()).isPositive();
    }
  }

  @Test
  void aSlowCheckDoesNotEndABreakThatALaterOneFound() throws IOException {
    try (LedgerCluster cluster = new LedgerCluster(folder, List.of("a"))) {
      awaitUnbroken(cluster);
      Continuity continuity = new Continuity(cluster.context(cluster.leader()));
      var strangers = new Seating(Set.of(Set.of("x", "y", "z")), Long.MAX_VALUE, 1, Mark.START);
      Supplier<Seating> afterAFailedCheck =
          () -> {
            continuity.watch(() -> "seat", () -> strangers, () -> false);
            assertThat(continuity.check()).isFalse();
            return Seating.NONE;
          };
      continuity.watch(() -> "seat", afterAFailedCheck, () -> false);

      continuity.check();

      assertThat(continuity.openBreaks()).isPositive();
    }
  }

  /** Most nodes have run without a break, but the one that remembers is not among the four. */
  @Test
  void fourOfFiveDoubtASilentSiteThoughTheFifthMakesMostUnbroken() throws IOException {
    try (LedgerCluster cluster =
        new LedgerCluster(folder, List.of("a", "b"), 1, 5, LedgerNode.Timing.PROMISED)) {
      cluster.site("a").write();
      SiteLog b = cluster.site("b");
      b.write();
      cluster.stop(GATEWAY);
      Map<String, Map<Path, byte[]>> disks = copyFollowersDisks(cluster, 3);
      String fifth = cluster.leader();
      List<String> four = cluster.ledgers().stream().filter(node -> !node.equals(fifth)).toList();
      List<String> forgetful = four.stream().filter(disks::containsKey).limit(2).toList();
      List<String> lagging = four.stream().filter(node -> !forgetful.contains(node)).toList();
      cluster.cut =
          (from, to) -> lagging.contains(from) || lagging.contains(to) || from.equals("a-1");
      b.write();
      cluster.stop("b-1");
      forgetful.forEach(cluster::stop);

      // The fifth answers the others, but cannot call them, and so cannot win.
      cluster.cut = (from, to) -> from.equals(fifth) || (from.equals("a-1") && to.equals(fifth));
      for (String node : forgetful) {
        Disks.rollBack(cluster.dataDir(node), disks.get(node));
        cluster.restart(node);
      }
      await(() -> four.stream().anyMatch(node -> leads(cluster, node)));
      cluster.restart(GATEWAY);

      assertThat(cluster.newest().sites().get("b").unknown()).isTrue();
    }
  }

  /** Most replicas of the site answer the winner, but one of them has forgotten the write too. */
  @Test
  void aWinnerThatLacksWhatAnUnbrokenNodeHasDoubtsASiteThatMayHaveForgotten() throws IOException {
    try (var cluster = new LedgerCluster(folder, List.of("b"), 3, LedgerNode.Timing.PROMISED)) {
      List<String> replicas = List.of("b-1", "b-2", "b-3");
      replicas.forEach(replica -> cluster.seats.put(replica, seats(replicas)));
      SiteLog b = cluster.site("b");
      b.write();
      List.of(GATEWAY, "b-3").forEach(cluster::stop);
      Map<Path, byte[]> replicasDisk = Disks.read(cluster.dataDir("b-1"));
      Map<String, Map<Path, byte[]>> disks = copyFollowersDisks(cluster, 2);
      String keeper = cluster.leader();
      String forgetful =
          LedgerCluster.others(keeper).stream()
              .filter(disks::containsKey)
              .findFirst()
              .orElseThrow();
      String lagging = LedgerCluster.others(keeper, forgetful).getFirst();
      cluster.isolate(lagging);
      SiteVersion acknowledged = b.write();
      List.of("b-1", "b-2", forgetful).forEach(cluster::stop);

      // The keeper answers the others, but cannot call them, and so cannot win.
      cluster.cut = (from, _) -> from.equals(keeper);
      Disks.rollBack(cluster.dataDir("b-1"), replicasDisk);
      Disks.rollBack(cluster.dataDir(forgetful), disks.get(forgetful));
      for (String node : List.of("b-1", "b-3", forgetful)) {
        cluster.restart(node);
      }
      await(() -> leads(cluster, lagging) || leads(cluster, forgetful));
      cluster.restart(GATEWAY);

      assertThat(cluster.newest().sites().get("b"))
          .matches(version -> version.unknown() || version.equals(acknowledged));
    }
  }

  /** The leader stands in for a winner that relies on four of five, and dies at once. */
  @Test
  void theNextLeaderReviewsForAWinnerOnFourOfFiveThatDied() throws IOException {
    try (LedgerCluster cluster =
        new LedgerCluster(folder, List.of("a", "b"), 1, 5, LedgerNode.Timing.PROMISED)) {
      cluster.site("b").write();
      awaitUnbroken(cluster);
      cluster.stop("b-1");
      String winner = cluster.leader();

      // No other ledger node can call, so none is mended or elected meanwhile.
      cluster.cut = (from, _) -> cluster.ledgers().contains(from) && !from.equals(winner);
      Continuity continuity = new Continuity(cluster.context(winner));
      continuity.watch(() -> "seat", () -> seats(cluster.ledgers()), () -> false);
      continuity.breakMost();
      cluster.stop(winner);
      cluster.heal();

      await(() -> cluster.ledgers().stream().anyMatch(node -> leads(cluster, node)));
      assertThat(cluster.newest().sites().get("b").unknown()).isTrue();
    }
  }

  /** One copy must be spare, since the lead can move meanwhile. */
  private static Map<String, Map<Path, byte[]>> copyFollowersDisks(LedgerCluster cluster, int count)
      throws IOException {
    Map<String, Map<Path, byte[]>> disks = new HashMap<>();
    String first = cluster.leader();
    for (String node : cluster.ledgers()) {
      if (!node.equals(first) && disks.size() < count) {
        awaitUnbroken(cluster);
        cluster.stop(node);
        disks.put(node, Disks.read(cluster.dataDir(node)));
        cluster.restart(node);
      }
    }
    awaitUnbroken(cluster);
    return disks;
  }

  private static Seating seats(List<String> nodes) {
    return new Seating(Set.of(Set.copyOf(nodes)), 1, 1, Mark.START);
  }

  private static boolean leads(LedgerCluster cluster, String node) {
    return cluster.node(node) != null && cluster.status(node).path("leader").asBoolean();
  }

  private static void awaitUnbroken(LedgerCluster cluster) {
    for (String name : cluster.ledgers()) {
      NodeContext node = cluster.context(name);
      await(
          () ->
              node.rpcClient()
                  .call(
                      node.self(),
                      LedgerMethods.TESTIFY,
                      Nothing.getDefaultInstance(),
                      Duration.ofSeconds(30))
                  .join()
                  .getCounts());
    }
  }
}
