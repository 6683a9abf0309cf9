package org.halvern.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Random;
import java.util.stream.IntStream;
import org.halvern.node.Deadline;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class ErasureBesideBackupTest {
  private static final String WITHDRAWALS = "/v1/admin/withdrawals";

  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--sites=a", "--replicas=1", "--ledgers=1", "--gateways=1");

  @Test
  void anErasureIsCompleteOnlyOnceEarlierBackupsHaveEnded() throws Exception {
    // The backup must be larger than all buffers on its way.
    Random random = new Random(1);
    String rows =
        IntStream.range(0, 300_000)
            .mapToObj(
                i ->
                    random.longs(12).mapToObj(Long::toHexString).collect(joining())
                        + ",p"
                        + i % 100
                        + ",X,2020-01-01\n")
            .collect(joining("", "id,patient,code,time\n", ""));
    CLUSTER.run("load", "--site=a", CLUSTER.file("a.csv", rows)).succeeded();

    try (InputStream backup = CLUSTER.client().downloadFromSite("a", "/v1/backup")) {
      String erasure = "{\"patients\": [\"p1\"], \"erase\": true}";
      assertThat(CLUSTER.ask("ledger-1", "POST", WITHDRAWALS, erasure).statusCode()).isEqualTo(200);
      for (var slowly = Deadline.after(Duration.ofSeconds(15)); !slowly.passed(); ) {
        backup.skipNBytes(50_000);
        assertThat(progress()).contains("\"complete\":false");
        Thread.sleep(250);
      }
      backup.transferTo(OutputStream.nullOutputStream());
    }

    Browser.eventually(() -> assertThat(progress()).contains("\"complete\":true"));
  }

  private static String progress() {
    return CLUSTER.ask("ledger-1", "GET", WITHDRAWALS).body();
  }
}
