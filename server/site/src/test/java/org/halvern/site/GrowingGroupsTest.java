package org.halvern.site;

import static org.halvern.site.Events.event;
import static org.halvern.site.TestCluster.eventually;
import static org.halvern.site.TestCluster.found;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.halvern.testkit.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GrowingGroupsTest {
  @Test
  @KnownBug(value = "four replicas of five take a write", always = false)
  void aSiteAndTheLedgerGrowAtOnceWithTheirLeadersDown(@TempDir Path root) throws Exception {
    try (var cluster = new TestCluster(root, List.of("a"), 3, 3, TestCluster.SMALL)) {
      NodeClient follower = cluster.at(cluster.followersOf("a").getFirst());
      follower.write(event("before", 1, "p")).expect(200);
      String ledgerLeader =
          found(
              "the ledger has a leader",
              () ->
                  Stream.of("ledger-1", "ledger-2", "ledger-3")
                      .filter(name -> cluster.at(name).status().path("leader").asBoolean())
                      .findAny());

      cluster.stop(ledgerLeader, cluster.leaderOf("a"));
      cluster.growToFive();
      cluster.start("ledger-4", "ledger-5", "a-4", "a-5");

      eventually(
          "four replicas of five take a write",
          () -> follower.write(event("after", 1, "p")).status() == 200);
    }
  }
}
