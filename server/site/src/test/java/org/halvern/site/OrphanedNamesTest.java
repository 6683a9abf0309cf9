package org.halvern.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.site.Events.event;
import static org.halvern.site.TestCluster.eventually;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.halvern.formats.EventStream;
import org.halvern.site.proto.Command;
import org.halvern.site.proto.NewPatients;
import org.halvern.site.state.Commands;
import org.halvern.site.state.Folders;
import org.halvern.storage.PatientTable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OrphanedNamesTest {
  @Test
  void theNamesThatADeadReplicasLoadBroughtAreErasedOnceNoOtherLoadRuns(@TempDir Path root)
      throws Exception {
    SiteSettings small = TestCluster.SMALL;
    var settings =
        new SiteSettings(
            small.store(),
            small.memory(),
            64 << 20,
            4,
            Duration.ofSeconds(1),
            small.scrubInterval());
    try (var cluster = new TestCluster(root, List.of("a"), 3, settings)) {
      String leader = cluster.leaderOf("a");
      List<String> followers = cluster.followersOf("a");
      cluster.at(leader).persistently(node -> node.write(event("e", 1, "kept"))).expect(200);
      var release = new CountDownLatch(1);
      NodeClient slow = cluster.at(followers.getLast());
      var load =
          slow.http().sendAsync(loadUntil(release, slow), HttpResponse.BodyHandlers.discarding());
      Path scratch = cluster.dataDir(followers.getLast()).resolve("scratch");
      eventually("the load runs", () -> Folders.list(scratch).toString().contains("upload-"));

      // The first thing that a large load logs.
      var numbering =
          Command.newBuilder().setNewPatients(NewPatients.newBuilder().addNames("orphan"));
      var _ =
          cluster
              .site(followers.getFirst())
              .replica()
              .propose(Commands.encode(numbering), Duration.ofMinutes(1));
      cluster.stop(followers.getFirst());
      eventually("it is numbered", () -> knows(cluster, leader, "orphan"));
      Thread.sleep(Duration.ofSeconds(8));
      assertThat(knows(cluster, leader, "orphan")).as("while a load runs").isTrue();

      release.countDown();
      load.join();
      for (String node : List.of(leader, followers.getLast())) {
        eventually(node + " erases it", () -> !knows(cluster, node, "orphan"));
        assertThat(knows(cluster, node, "kept")).isTrue();
      }
    }
  }

  private static boolean knows(TestCluster cluster, String node, String name) {
    return cluster.site(node).contents().store().patients().numberOf(name) != PatientTable.ABSENT;
  }

  private static HttpRequest loadUntil(CountDownLatch release, NodeClient node) {
    byte[] events = EventStream.encode(Events.many("b", 50_000));
    InputStream last =
        new ByteArrayInputStream(events, events.length - 1, 1) {
          @Override
          public synchronized int read(byte[] target, int offset, int length) {
            Uninterruptibles.awaitUninterruptibly(release);
            return super.read(target, offset, length);
          }
        };
    var body =
        new SequenceInputStream(new ByteArrayInputStream(events, 0, events.length - 1), last);
    return HttpRequest.newBuilder(node.url().resolve("/v1/loads"))
        .header("Authorization", "Bearer " + node.token())
        .header("Content-Type", EventStream.MEDIA_TYPE)
        .POST(HttpRequest.BodyPublishers.ofInputStream(() -> body))
        .build();
  }
}
