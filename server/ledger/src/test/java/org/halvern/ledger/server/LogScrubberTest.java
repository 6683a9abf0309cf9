package org.halvern.ledger.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.ledger.server.LedgerCluster.LEDGERS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.halvern.ledger.SiteLog;
import org.halvern.testkit.Disks;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class LogScrubberTest {
  private static final String SECRET = "7f3a9c1e5b2d8046";

  @Test
  void anErasedNameLeavesEveryNodesLogAndCheckpoints(@TempDir Path folder) throws IOException {
    var timing = new LedgerNode.Timing(Duration.ofMillis(200), Duration.ofDays(7));
    try (LedgerCluster cluster = new LedgerCluster(folder, List.of("a"), 1, timing)) {
      SiteLog a = cluster.site("a");
      a.appendPatients(List.of("kept", SECRET));
      a.report();
      for (String node : LEDGERS) {
        LedgerCluster.await(() -> mayHoldSecret(cluster.dataDir(node)));
      }
      // It takes a checkpoint.
      assertThat(cluster.http(cluster.leader(), "GET", "/v1/admin/backup", "").statusCode())
          .isEqualTo(200);

      a.erase(1);
      a.report();

      LedgerCluster.await(
          () -> LEDGERS.stream().map(cluster::dataDir).noneMatch(LogScrubberTest::mayHoldSecret));
    }
  }

  private static boolean mayHoldSecret(Path dataDir) {
    try {
      return Disks.read(dataDir).values().stream()
          .anyMatch(bytes -> new String(bytes, ISO_8859_1).contains(SECRET));
    } catch (IOException | UncheckedIOException deletedMeanwhile) {
      return true;
    }
  }
}
