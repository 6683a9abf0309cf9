package org.halvern.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.halvern.gateway.FakeCluster.Reply;
import org.halvern.gateway.flow.FlowSettings;
import org.halvern.model.Event;
import org.halvern.node.auth.Principal;
import org.halvern.node.auth.TokenRole;
import org.halvern.node.http.HttpServer;
import org.halvern.testkit.MemorySites;
import org.halvern.testkit.SiteEvent;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A gateway with one place, and requests that are willing to wait for it. */
@Timeout(120)
class QueueTest {
  private static final int PATIENTS = 3000;
  private static final int MEMORY_BYTES = 4 << 20;
  private static final int HOUR = 3_600_000;
  private static final Map<String, Object> COUNT = Map.of("query", "\"A\"");

  private final Set<String> revoked = ConcurrentHashMap.newKeySet();
  private FakeCluster cluster;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    List<SiteEvent> events = new ArrayList<>();
    for (int i = 0; i < PATIENTS; i++) {
      events.add(event(FakeCluster.SITES.get(i % 3), i, "A", 0));
    }
    // No site can settle these patients alone, so "A" THEN "B" asks c a second time.
    for (int i = 0; i < 30; i += 3) {
      events.add(event("c", i, "B", 1));
    }
    var settings = new FlowSettings(1, /* queueLength= */ 2, 1 << 20, MEMORY_BYTES, 1 << 30);
    cluster = new FakeCluster(folder, new MemorySites(events), settings);
    cluster.gateway("gateway-1").http().alsoAccept((token, _) -> holderOf(token));
  }

  private static SiteEvent event(String site, int patient, String code, long time) {
    String name = "%0200d".formatted(patient);
    return new SiteEvent(
        site, new Event(code + patient, 1, false, name, code, time, Double.NaN, ""));
  }

  /** A token is its role, a dash and a name. */
  private Optional<Principal> holderOf(String token) {
    return TokenRole.parse(token.substring(0, token.indexOf('-')))
        .filter(_ -> !revoked.contains(token))
        .map(role -> Principal.permanent(token, role));
  }

  @AfterEach
  void nothingStaysCharged() throws InterruptedException {
    try {
      cluster.stalledSites.clear();
      await(() -> gauge("query.memory.bytes") + gauge("queries.running") + waiting() == 0);
    } finally {
      cluster.close();
    }
  }

  private static void await(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(10);
    }
  }

  private double gauge(String name) {
    return cluster.gateway("gateway-1").metrics().get("halvern.gateway." + name).gauges().stream()
        .mapToDouble(gauge -> gauge.value())
        .sum();
  }

  private double waiting() {
    return gauge("queries.waiting");
  }

  private void fillThePlace() throws Exception {
    cluster.stalledSites.add("c");
    var _ = cluster.submit(Map.of("query", "\"A\"", "timeoutMs", HOUR));
    // Each takes half of it.
    var _ = cluster.submit(Map.of("query", "\"A\"", "timeoutMs", HOUR));
    await(() -> gauge("queries.running") == 2);
  }

  private CompletableFuture<Reply> submit(String token, String key, Map<String, Object> body)
      throws IOException {
    cluster.token = token;
    return cluster.submitWith(
        body, HttpServer.LOAD_WAIT_HEADER, "120000", HttpServer.KEY_HEADER, key);
  }

  private CompletableFuture<Reply> queue(String token, String key) throws Exception {
    double before = waiting();
    CompletableFuture<Reply> reply = submit(token, key, COUNT);
    await(() -> waiting() > before);
    return reply;
  }

  private long place(String key) {
    return cluster.askAfter(key).firstValueAsLong(HttpServer.PLACE_HEADER).orElse(0);
  }

  @Test
  void waitMsOrTheHeaderKeepsAQueryPastItsTimeLimitAndNothingElseDoes() throws Exception {
    fillThePlace();
    Map<String, Object> hurried = Map.of("query", "\"A\"", "timeoutMs", 1500);
    var byHeader = submit("members-ada", "k", hurried);
    await(() -> waiting() == 1);
    var byField = cluster.submit(Map.of("query", "\"A\"", "timeoutMs", 1500, "waitMs", 120_000));
    await(() -> waiting() == 2);
    assertThat(cluster.query(hurried).body().path("code").asText()).isEqualTo("overloaded");
    Thread.sleep(1600);
    cluster.stalledSites.clear();

    for (Reply reply : List.of(byHeader.get(), byField.get())) {
      assertThat(reply.body().path("count").asInt()).isEqualTo(PATIENTS);
      assertThat(reply.body().at("/stats/queuedMillis").asInt()).isGreaterThan(1500);
    }
    await(() -> gauge("query.memory.bytes") == 0);
    assertThat(cluster.finds).as("these and the two before them have checked again").hasValue(4);
  }

  @Test
  void theHeaderDoesNotWaitForAMissingSite() throws Exception {
    cluster.stopSite("b");
    Reply reply = submit("members-ada", "k", COUNT).get();
    assertThat(reply.body().path("missingSites")).hasToString("[\"b\"]");
    assertThat(reply.millis()).isLessThan(9000);
  }

  @Test
  void aHeaderThatIsNoSuchTimeIsRefused() throws Exception {
    for (String wait : List.of("-1", "1.5", "2m", "3600001", "9".repeat(30))) {
      Reply reply = cluster.submitWith(COUNT, HttpServer.LOAD_WAIT_HEADER, wait).get();
      assertThat(reply.status()).isEqualTo(400);
      assertThat(reply.body().path("error").asText()).contains(HttpServer.LOAD_WAIT_HEADER);
    }
  }

  @Test
  void aClientHearsItsPlaceAndOneThatHangsUpLeavesTheQueue() throws Exception {
    fillThePlace();
    var first = queue("members-ada", "first");
    var second = queue("members-ada", "second");
    await(() -> place("second") == 2);
    assertThat(List.of(place("first"), place("unknown"))).containsExactly(1L, 0L);

    first.cancel(true);
    await(() -> place("second") == 1);
    cluster.stalledSites.clear();
    assertThat(second.get().status()).isEqualTo(200);
    assertThat(place("second")).isZero();
  }

  @Test
  void aTokenThatIsRevokedLosesItsPlaceBeforeItsQueryCostsAnything() throws Exception {
    fillThePlace();
    var reply = queue("members-ada", "k");
    revoked.add("members-ada");

    assertThat(reply.get().status()).isEqualTo(401);
    await(() -> waiting() == 0);
  }

  @Test
  void soDoesOneThatStatedNoWait() throws Exception {
    fillThePlace();
    cluster.token = "members-ada";
    var reply = cluster.submit(Map.of("query", "\"A\"", "timeoutMs", HOUR));
    await(() -> waiting() == 1);
    revoked.add("members-ada");

    assertThat(reply.get(20, TimeUnit.SECONDS).status()).isEqualTo(401);
  }

  @Test
  void aBlurredTokenHearsOnlyHowManyOfOtherTokensCameBeforeIt() throws Exception {
    fillThePlace();
    var _ = queue("counts-bo", "first");
    var _ = queue("members-ada", "other");
    var _ = queue("counts-bo", "second");
    var _ = queue("counts-bo", "third");

    assertThat(List.of(place("first"), place("second"), place("third")))
        .containsExactly(0L, 2L, 2L);
  }

  @Test
  void theShareThatIsDoneIsToldToAllButABlurredToken() throws Exception {
    Map<String, Object> body =
        Map.of("query", "\"A\" THEN \"B\"", "breakdown", true, "timeoutMs", HOUR);
    for (String token : List.of("members-ada", "counts-bo")) {
      cluster.stalledSites.add("c");
      var reply = submit(token, token, body);
      await(() -> cluster.heldCalls.get() > 0);
      Thread.sleep(400);
      cluster.letOneCallPass.set(true);
      await(() -> !cluster.letOneCallPass.get());
      BooleanSupplier isTold =
          () -> cluster.askAfter(token).firstValue(HttpServer.PERCENT_DONE_HEADER).isPresent();
      if (token.startsWith("members")) {
        await(isTold);
      } else {
        Thread.sleep(500);
        assertThat(isTold.getAsBoolean()).isFalse();
      }
      await(() -> reply.isDone() || cluster.heldCalls.get() > 0);
      assertThat(reply).as("the query has a second round").isNotDone();
      cluster.stalledSites.clear();
      assertThat(reply.get().status()).isEqualTo(200);
      await(() -> cluster.heldCalls.get() == 0);
    }
  }

  @Test
  void queriesWhoseMemoryPassesTheirTokensShareWaitForIt() throws Exception {
    List<CompletableFuture<Reply>> replies = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      replies.add(submit("members-ada", "m" + i, Map.of("query", "\"A\"", "members", true)));
      replies.add(submit("counts-bo", "c" + i, COUNT));
    }

    assertThat(replies)
        .map(CompletableFuture::join)
        .allSatisfy(
            reply ->
                assertThat(reply.status()).as("%s", reply.body().path("error")).isEqualTo(200));
  }

  @Test
  void requestsThatHoldTheMemoryWhichEachOtherNeedsDoNotWaitForEver() throws Exception {
    String large = "\"A\"" + " OR \"A\"".repeat(1500);
    List<CompletableFuture<Reply>> replies = new ArrayList<>();
    for (int i = 0; i < 8; i++) {
      replies.add(cluster.submit(Map.of("query", large, "waitMs", HOUR)));
    }

    assertThat(replies)
        .map(reply -> reply.join().body().path("code").asText("answered"))
        .contains("answered")
        .isSubsetOf("answered", "short_of_memory");
  }
}
