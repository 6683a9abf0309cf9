package org.halvern.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.site.Events.event;
import static org.halvern.site.TestCluster.LEDGER;
import static org.halvern.site.TestCluster.eventually;
import static org.halvern.site.TestCluster.found;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.halvern.model.Event;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Execution(ExecutionMode.CONCURRENT)
class GrowingGroupsTest {
  private static final List<String> LEDGERS = List.of("ledger-1", "ledger-2", "ledger-3");

  @TempDir Path root;

  @Test
  void aSiteAndTheLedgerGrowAtOnceWithTheirLeadersDown() throws Exception {
    try (var cluster = new TestCluster(root, List.of("a"), 3, 3, TestCluster.SMALL)) {
      NodeClient follower = cluster.at(cluster.followersOf("a").getFirst());
      follower.write(event("before", 1, "p")).expect(200);

      cluster.stop(ledgerLeader(cluster), cluster.leaderOf("a"));
      cluster.growToFive();
      cluster.start("ledger-4", "ledger-5", "a-4", "a-5");

      eventually(
          "four replicas of five take a write",
          () -> follower.write(event("after", 1, "p")).status() == 200);
    }
  }

  /** After a restart of the ledger, the site that is down would be in doubt. */
  @Test
  void aGrowingLedgerThatLosesItsLeaderHasNotRestarted() throws Exception {
    try (var cluster = new TestCluster(root, List.of("a"), 1, 3, TestCluster.SMALL)) {
      cluster.at("a-1").write(event("before", 1, "p")).expect(200);
      LEDGERS.forEach(cluster::awaitServing);
      String leader = ledgerLeader(cluster);
      cluster.stop("a-1");
      cluster.growToFive();

      cluster.stop(leader);
      cluster.start("ledger-4", "ledger-5");

      cluster.awaitServing("ledger-4");
      JsonNode missing =
          found(
              "the ledger leads again",
              () ->
                  Stream.concat(LEDGERS.stream(), Stream.of("ledger-4", "ledger-5"))
                      .filter(name -> !name.equals(leader))
                      .flatMap(
                          name ->
                              Stream.ofNullable(
                                  cluster.at(name).status().findValue("missingSites")))
                      .findAny());
      assertThat(missing).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({"1, a-1 a-2 a-3, a-4 a-5", "3, a-2 a-3 a-4 a-5, a-1"})
  void aSiteGrowsWhileEverythingIsStopped(int replicas, String started, String late)
      throws Exception {
    try (var cluster = new TestCluster(root, List.of("a"), replicas, TestCluster.SMALL)) {
      Event before = event("before", 1, "p");
      cluster.at("a-1").write(before).expect(200);
      cluster.config.replicas("a").forEach(replica -> cluster.stop(replica.name()));
      cluster.stop(LEDGER);
      cluster.growToFive();
      cluster.remove("ledger-2", "ledger-3", "ledger-4", "ledger-5");

      cluster.start(LEDGER);
      cluster.start(started.split(" "));
      eventually(
          "the site waits for the replicas that may hold more",
          () -> cluster.at(LEDGER).status().toString().contains("unconfirmed"));
      cluster.start(late.split(" "));

      Event after = event("after", 1, "p");
      NodeClient replica = cluster.at("a-2");
      eventually("the site takes a write", () -> replica.write(after).status() == 200);
      assertThat(replica.persistently(NodeClient::export).events())
          .containsExactlyInAnyOrder(before, after);
    }
  }

  /** The other three may have acknowledged what a restarted ledger has forgotten. */
  @Test
  void twoOfFiveSeatsDoNotConfirmASiteThatWasCutToThree() throws Exception {
    try (var cluster = new TestCluster(root, List.of("a"), 5, TestCluster.SMALL)) {
      cluster.at("a-1").write(event("before", 1, "p")).expect(200);
      cluster.stop("a-3", "a-4", "a-5", LEDGER);
      cluster.remove("a-4", "a-5");

      cluster.start(LEDGER);

      JsonNode missing =
          found(
              "the ledger has asked the site",
              () -> Optional.ofNullable(cluster.at(LEDGER).status().findValue("missingSites")));
      assertThat(missing.path("a").asText()).isEqualTo("unconfirmed");
      cluster.start("a-3");
      cluster.at("a-1").persistently(node -> node.write(event("after", 1, "p"))).expect(200);
    }
  }

  /** It may hold what the others have lost in a rollback. */
  @Test
  void removingASilentReplicaEndsNoWaitAfterAFullStop() throws Exception {
    try (var cluster = new TestCluster(root, List.of("a"), 3, TestCluster.SMALL)) {
      cluster.at("a-1").write(event("before", 1, "p")).expect(200);
      cluster.stop("a-1", "a-2", "a-3", LEDGER);
      var whole = cluster.config.nodes();
      cluster.remove("a-3");

      cluster.start(LEDGER, "a-1", "a-2");

      eventually(
          "the site waits for the removed replica",
          () ->
              Stream.of("a-1", "a-2")
                  .map(name -> cluster.at(name).status().toString())
                  .anyMatch(status -> status.contains("any that has left cluster.yaml")));
      assertThat(cluster.at(LEDGER).status().toString()).contains("unconfirmed");
      cluster.configure(whole);
      cluster.start("a-3");
      cluster.at("a-1").persistently(node -> node.write(event("after", 1, "p"))).expect(200);
    }
  }

  private static String ledgerLeader(TestCluster cluster) {
    return found(
        "the ledger has a leader",
        () ->
            LEDGERS.stream()
                .filter(name -> cluster.at(name).status().path("leader").asBoolean())
                .findAny());
  }
}
