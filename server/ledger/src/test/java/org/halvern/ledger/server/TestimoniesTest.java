package org.halvern.ledger.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.ledger.server.LedgerCluster.await;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.halvern.node.Deadline;
import org.halvern.node.config.NodeConfig;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TestimoniesTest {
  @Test
  void aNodeThatTheElectionWaitedForIsAskedButNotAwaitedAgain(@TempDir Path root)
      throws IOException {
    try (var cluster = new LedgerCluster(root, List.of("a"))) {
      var asker = cluster.node("ledger-1");
      NodeConfig silent = asker.cluster().node("ledger-2").orElseThrow();
      var testimonies = new Testimonies(asker);
      cluster.isolate("ledger-2");
      Deadline wait = Deadline.after(SiteWitness.TIMEOUT);

      assertThat(testimonies.gather(List.of(silent), List.of("ledger-2"))).isEmpty();

      assertThat(wait.passed()).as("it waited for the silent node").isFalse();
      cluster.heal();
      await(() -> testimonies.gather(List.of(silent), List.of("ledger-2")).containsKey(silent));
    }
  }
}
