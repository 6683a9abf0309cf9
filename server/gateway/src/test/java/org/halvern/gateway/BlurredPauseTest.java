package org.halvern.gateway;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.halvern.gateway.flow.FlowSettings;
import org.halvern.model.Event;
import org.halvern.node.auth.Principal;
import org.halvern.node.auth.TokenRole;
import org.halvern.testkit.MemorySites;
import org.halvern.testkit.SiteEvent;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The pause hides the work on one patient, and a time limit would undo it if it came after. */
@Timeout(120)
class BlurredPauseTest {
  private static final int QUERIES = 41;

  @Test
  void aBlurredQueryPausesBeforeItAsksAnySite(@TempDir Path folder) throws IOException {
    try (var cluster = withCountsToken(folder)) {
      long[] millis = new long[QUERIES];
      for (int i = 0; i < QUERIES; i++) {
        assertThat(cluster.query(Map.of("query", "\"A\"")).status()).isEqualTo(200);
        millis[i] = cluster.nanosFromPaymentToCall.get() / 1_000_000;
      }

      // One pause in eight is under 25 ms, so most of them are in one run of 400 million.
      // A busy machine only adds to these times.
      Arrays.sort(millis);
      assertThat(millis[QUERIES / 2]).as("the median wait for a call").isGreaterThanOrEqualTo(25);
    }
  }

  @Test
  void aLongQueryPausesLongerAndNeedsTheTimeForThat(@TempDir Path folder) throws IOException {
    String text =
        IntStream.rangeClosed(1, 100)
            .mapToObj(
                "AT LEAST 17 (\"A\" LASTING UNTIL %d SECONDS AFTER IT) ENDING WITHIN 1 DAY AFTER IT"
                    ::formatted)
            .collect(joining(", ", "\"A\" AND ANY OF (", ")"));
    try (var cluster = withCountsToken(folder)) {
      long longest = 0;
      for (int i = 0; i < QUERIES && longest < 300; i++) {
        assertThat(cluster.query(Map.of("query", text)).status()).isEqualTo(200);
        longest = Math.max(longest, cluster.nanosFromPaymentToCall.get() / 1_000_000);
      }
      assertThat(longest).as("the longest wait for a call").isGreaterThanOrEqualTo(300);

      var hurried = cluster.query(Map.of("query", text, "timeoutMs", 1300));
      assertThat(hurried.status()).isEqualTo(400);
      assertThat(hurried.body().toString()).contains("timeoutMs");
    }
  }

  private static FakeCluster withCountsToken(Path folder) throws IOException {
    List<SiteEvent> events =
        FakeCluster.SITES.stream()
            .map(site -> new SiteEvent(site, new Event(site, 1, false, site, "A", 0, 1, "")))
            .toList();
    var settings = new FlowSettings(16, 1024, 1 << 20, 64 << 20, 1 << 30);
    var cluster = new FakeCluster(folder, new MemorySites(events), settings);
    var counter = Principal.permanent("counter", TokenRole.parse("counts").orElseThrow());
    cluster.gateway("gateway-1").http().alsoAccept((_, _) -> Optional.of(counter));
    cluster.token = "issued";
    return cluster;
  }
}
