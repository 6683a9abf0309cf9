package org.halvern.ledger.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.halvern.testkit.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FullLedgerTest {
  private static final String OLDEST = "/v1/admin/audit/oldest?before=2999-01-01";

  @Test
  @KnownBug("archiving on full disks")
  void aTrailThatHasFilledTheDisksCanBeArchived(@TempDir Path folder) throws IOException {
    try (LedgerCluster cluster = new LedgerCluster(folder, List.of("a"))) {
      String leader = cluster.leader();
      assertThat(cluster.http(leader, "GET", OLDEST, "").statusCode()).isEqualTo(200);

      cluster.freeBytes = 127 << 20;

      assertThat(cluster.http(leader, "GET", OLDEST, "").statusCode())
          .as("archiving on full disks")
          .isEqualTo(200);
    }
  }
}
