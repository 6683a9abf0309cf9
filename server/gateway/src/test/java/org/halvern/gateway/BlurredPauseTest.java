package org.halvern.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
    List<SiteEvent> events =
        FakeCluster.SITES.stream()
            .map(site -> new SiteEvent(site, new Event(site, 1, false, site, "A", 0, 1, "")))
            .toList();
    var settings = new FlowSettings(16, 1024, 1 << 20, 64 << 20, 1 << 30);
    try (var cluster = new FakeCluster(folder, new MemorySites(events), settings)) {
      var counter = Principal.permanent("counter", TokenRole.parse("counts").orElseThrow());
      cluster.gateway("gateway-1").http().alsoAccept((_, _) -> Optional.of(counter));
      cluster.token = "issued";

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
}
