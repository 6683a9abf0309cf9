package org.halvern.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.site.Events.event;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.halvern.node.Deadline;
import org.halvern.node.config.NodeConfig;
import org.halvern.node.config.Role;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated("Collecting other tests' garbage can pause every node for longer than a lead lasts.")
class FullLeadersTest {
  @TempDir Path root;
  private TestCluster cluster;

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void theLeadersOfASiteAndOfTheLedgerHandOverTogetherWhenTheirDisksFill() throws Exception {
    cluster = new TestCluster(root, List.of("a"), 3, 3, TestCluster.SMALL);
    NodeClient follower = cluster.at(cluster.followersOf("a").getFirst());
    follower.write(event("e1", 1, "p1")).expect(200);
    List<String> leaders = leaders();
    assertThat(leaders).hasSize(2);

    cluster.fullDisks.addAll(leaders);
    Deadline promised = Deadline.after(Duration.ofSeconds(5));
    follower.write(event("e2", 1, "p1")).expect(200);
    // A successor may hand over in turn, and one look at each node can miss a moving lead.
    List<String> next = leaders();
    while ((next.size() != 2 || next.stream().anyMatch(leaders::contains)) && !promised.passed()) {
      Thread.sleep(10);
      next = leaders();
    }
    follower.write(event("e3", 1, "p1")).expect(200);

    assertThat(promised.passed()).isFalse();
    assertThat(next).hasSize(2).doesNotContainAnyElementsOf(leaders);
  }

  private List<String> leaders() {
    return cluster.config.nodes().stream()
        .filter(node -> node.role() != Role.GATEWAY)
        .map(NodeConfig::name)
        .filter(name -> cluster.at(name).status().path("leader").asBoolean())
        .toList();
  }
}
