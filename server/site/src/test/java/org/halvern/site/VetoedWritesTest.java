package org.halvern.site;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VetoedWritesTest {
  @Test
  void thoseThatWaitForALeaderAreNeverSaved(@TempDir Path root) throws Exception {
    try (var cluster = new TestCluster(root, List.of("a"), 3, TestCluster.SMALL)) {
      List<String> followers = cluster.followersOf("a");
      String leader = cluster.leaderOf("a");
      NodeClient asked = cluster.at(followers.getFirst());
      cluster.stop(leader, followers.getLast());
      TestCluster.eventually(
          "the leader is forgotten",
          () -> asked.write(Events.many("probe", 1)).error().contains("no replica leads"));

      // The leader gathers small writes, and a replica proposes larger ones itself.
      var replies =
          Stream.of(1, 2000)
              .<Supplier<Integer>>map(size -> () -> asked.write(Events.many("late", size)).status())
              .map(write -> CompletableFuture.supplyAsync(write, Thread::startVirtualThread))
              .toList();
      Thread.sleep(500);
      cluster.setHospitalFile(followers.getFirst(), "version: 1\ntokens: {}");
      cluster.start(leader);

      assertThat(replies).allSatisfy(reply -> assertThat(reply.join()).isIn(403, 503));
      cluster.setHospitalFile(followers.getFirst(), "version: 1");
      cluster.awaitServing(leader);
      assertThat(asked.persistently(NodeClient::export).events()).isEmpty();
    }
  }
}
