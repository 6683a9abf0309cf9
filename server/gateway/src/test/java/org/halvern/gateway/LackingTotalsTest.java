package org.halvern.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.halvern.gateway.FakeCluster.Reply;
import org.halvern.gateway.flow.FlowSettings;
import org.halvern.model.Event;
import org.halvern.model.SiteVersion;
import org.halvern.node.auth.Principal;
import org.halvern.node.auth.TokenRole;
import org.halvern.node.summaries.SiteCalls;
import org.halvern.node.summaries.StoredCodes;
import org.halvern.node.summaries.Totals;
import org.halvern.testkit.MemorySites;
import org.halvern.testkit.SiteEvent;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A counts token at a gateway that has yet to learn which codes and units are common. */
@Timeout(90)
class LackingTotalsTest {
  private static final int PATIENTS = 50;
  private static final Map<String, String> UNITS = Map.of("a", "mg", "b", "g", "c", "mg");
  private static final String MIXED = "\"LAB\" > 0";

  private FakeCluster cluster;
  private MemorySites data;

  /** Each site has a code of its own, and one that all have. Site b has published nothing. */
  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    List<SiteEvent> events = new ArrayList<>();
    for (String site : FakeCluster.SITES) {
      for (int i = 0; i < PATIENTS; i++) {
        for (String code : List.of("LAB", "OF:" + site, site.equals("b") ? "D1" : "X")) {
          Event event = new Event(code + i, 1, false, site + i, code, 0, 1, UNITS.get(site));
          events.add(new SiteEvent(site, event));
        }
      }
    }
    data = new MemorySites(events);
    cluster = new FakeCluster(folder, data, FlowSettings.defaults(64 << 20));
    publish("a");
    publish("c");
    var counter = Principal.permanent("counter", TokenRole.parse("counts").orElseThrow());
    cluster.gateway("gateway-1").http().alsoAccept((_, _) -> Optional.of(counter));
    cluster.token = "issued";
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  private void publish(String site) {
    StoredCodes.Builder codes = StoredCodes.newBuilder();
    for (String code : List.of("LAB", "OF:" + site)) {
      codes
          .addCodesBuilder()
          .setCode(code)
          .setEvents(PATIENTS)
          .setPatients(PATIENTS)
          .putPatientsByUnit(UNITS.get(site), PATIENTS);
    }
    cluster.totals.put(
        site,
        Totals.newBuilder()
            .setVersion(SiteCalls.encode(data.snapshot().sites().get(site)))
            .setCodes(codes.build().toByteString())
            .setEvents(2 * PATIENTS)
            .build());
  }

  private Reply ask(String query, int timeoutMs) throws IOException {
    return cluster.query(Map.of("query", query, "timeoutMs", timeoutMs));
  }

  private void assertRefusedForTotals() throws IOException {
    Reply reply = ask("\"OF:b*\"", 4000);
    assertThat(reply.body().path("code").asText()).as("%s", reply).isEqualTo("unavailable");
    assertThat(reply.body().path("error").asText()).contains("totals by code of b;");
    assertThat(cluster.chargedQueries).as("the daily queries spent").hasValue(0);
  }

  private void assertOnlyTheTypoIsUnmatched() throws IOException {
    assertThat(ask("\"OF:b*\" OR \"typo\"", 30_000).body().path("unmatchedCodes"))
        .hasToString("[\"typo\"]");
  }

  @Test
  void itIsRefusedAtNoChargeUntilTheTotalsCome() throws IOException {
    assertRefusedForTotals();
    publish("b");
    assertOnlyTheTypoIsUnmatched();
  }

  @Test
  void codesThatTheSitesCanJudgeNeedNoTotals() throws IOException {
    assertThat(ask("\"OF:b\" THEN \"typo\"", 30_000).body().path("unmatchedCodes"))
        .hasToString("[\"typo\"]");
  }

  @Test
  void totalsFromBeforeALoadWillNotDo() throws IOException {
    cluster.publishNoCodes("b", new SiteVersion(0, 0, 0, List.of(), 0));
    assertRefusedForTotals();
    publish("b");
    assertOnlyTheTypoIsUnmatched();
  }

  @Test
  void totalsThatComeWhileItRunsAreWaitedFor() throws Exception {
    var reply = cluster.submit(Map.of("query", MIXED, "timeoutMs", 30_000));
    GatewayTest.await(() -> !cluster.calls.isEmpty());
    publish("b");
    assertThat(reply.join().body().path("code").asText()).isEqualTo("bad_input");
    assertThat(cluster.chargedQueries).hasValue(1);
  }

  @Test
  void aSiteThatIsDownGivesBoundsAndItsUnitsCountOnceItIsBack() throws Exception {
    cluster.stopSite("b");
    assertThat(ask(MIXED, 30_000).body().path("missingSites")).hasToString("[\"b\"]");

    cluster.calls.clear();
    var reply = cluster.submit(Map.of("query", MIXED, "timeoutMs", 30_000, "waitMs", 30_000));
    GatewayTest.await(() -> !cluster.calls.isEmpty());
    publish("b");
    cluster.startSite("b");
    assertThat(reply.join().body().path("code").asText()).isEqualTo("bad_input");
  }

  @Test
  void totalsThatTheDiskDoesNotTakeAreUsedAllTheSame() throws IOException {
    Path draft = cluster.gateway("gateway-1").dataDir().resolve("totals/b.draft");
    Files.createDirectories(draft.resolve("in the way"));
    publish("b");
    assertOnlyTheTypoIsUnmatched();
  }

  /** As when an old snapshot is asked about a code that has since been unloaded. */
  @Test
  void aCodeThatTheTotalsLackIsJudgedByTheSnapshot() throws IOException {
    cluster.publishNoCodes("b", new SiteVersion(2, 2, 0, List.of(), PATIENTS));
    assertThat(ask("\"OF:b\" OR UNDER \"GROUP\" OR \"typo\"", 30_000).body().path("unmatchedCodes"))
        .hasToString("[\"typo\"]");
  }
}
