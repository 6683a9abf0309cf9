package org.halvern.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.zip.ZipInputStream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.halvern.gateway.flow.FlowSettings;
import org.halvern.model.Event;
import org.halvern.node.http.Json;
import org.halvern.node.work.Priority;
import org.halvern.testkit.MemorySites;
import org.halvern.testkit.SiteEvent;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LargeReplyTest {
  @Test
  void listsThatSeveralCoresWriteAreWhole(@TempDir Path folder) throws IOException {
    Map<String, String> expected = new HashMap<>();
    List<SiteEvent> events = new ArrayList<>();
    for (int i = 0; i < 3 * MemberPieces.MOST_BYTES_ON_ONE_THREAD / 200; i++) {
      String name = "\"é%0200d".formatted(i);
      expected.put(name, Instant.ofEpochSecond(i).toString());
      events.add(
          new SiteEvent(
              FakeCluster.SITES.get(i % 3),
              new Event("e" + i, 1, false, name, "A", i, Double.NaN, "")));
    }
    try (var cluster =
        new FakeCluster(folder, new MemorySites(events), FlowSettings.defaults(64 << 20))) {
      var body =
          cluster
              .query(
                  Map.of(
                      "query",
                      "\"A\"",
                      "members",
                      true,
                      "index",
                      true,
                      "timeoutMs",
                      60_000,
                      "waitMs",
                      60_000))
              .body();
      Map<String, String> index = new HashMap<>();
      body.get("index").forEachEntry((name, time) -> index.put(name, time.asText()));

      assertThat(index).isEqualTo(expected);
      assertThat(body.get("members").valueStream().map(name -> name.asText()).sorted().toList())
          .isEqualTo(expected.keySet().stream().sorted().toList());
    }
  }

  /** Its client would take a long silence for a gateway that has lost power. */
  @Test
  void anExportGoesOnWhileHeavyQueriesHoldEveryCore(@TempDir Path folder) throws Exception {
    List<String> expected = new ArrayList<>(List.of("patient,index_date,index_time"));
    List<SiteEvent> events = new ArrayList<>();
    for (int i = 0; i < 8 * MemberPieces.MOST_BYTES_ON_ONE_THREAD / 200; i++) {
      Instant time = Instant.ofEpochSecond(9973L * i);
      expected.add("\" =\"\"é%0200d\",%.10s,%s".formatted(i, time, time));
      String name = "=\"é%0200d".formatted(i);
      events.add(
          new SiteEvent(
              FakeCluster.SITES.get(i % 3),
              new Event("e" + i, 1, false, name, "A", time.getEpochSecond(), Double.NaN, "")));
    }
    int cores = Runtime.getRuntime().availableProcessors();
    var held = new CountDownLatch(cores);
    var released = new CompletableFuture<Boolean>();
    try (var cluster =
        new FakeCluster(folder, new MemorySites(events), FlowSettings.defaults(64 << 20))) {
      var giant =
          cluster
              .gateway("gateway-1")
              .scheduler()
              .job(Priority.aged(0, Priority.HEAVY_COST_NANOS), () -> false);
      Thread.startVirtualThread(
          () ->
              giant.run(
                  cores,
                  _ -> {
                    held.countDown();
                    released.join();
                  }));
      held.await();
      byte[] file =
          cluster
              .post(
                  "/v1/cohorts",
                  Map.of("query", "\"A\"", "timeoutMs", 60_000, "waitMs", 60_000),
                  "*/*")
              .get(1, TimeUnit.MINUTES)
              .body();

      var zip = new ZipInputStream(new ByteArrayInputStream(file));
      zip.getNextEntry();
      byte[] table = zip.readAllBytes();
      assertThat(new String(table, UTF_8).lines().sorted().toList())
          .isEqualTo(expected.stream().sorted().toList());
      zip.getNextEntry();
      assertThat(Json.MAPPER.readTree(zip).path("tableSha256").asText())
          .isEqualTo(Hashing.sha256().hashBytes(table).toString());
    } finally {
      released.complete(true);
    }
  }

  /** On their requests' virtual threads, a few such replies would stop the whole gateway. */
  @Test
  void itIsWrittenOnAThreadOfItsOwnAndACountIsNot(@TempDir Path folder, @TempDir Path traces)
      throws IOException {
    List<SiteEvent> events =
        IntStream.range(0, 1000)
            .mapToObj(
                i ->
                    new SiteEvent(
                        FakeCluster.SITES.get(i % 3),
                        new Event(
                            "e" + i, 1, false, "%0200d".formatted(i), "A", 0, Double.NaN, "")))
            .toList();
    Path trace = traces.resolve("threads.jfr");
    try (var cluster =
            new FakeCluster(folder, new MemorySites(events), FlowSettings.defaults(64 << 20));
        var recording = new Recording()) {
      recording.enable("jdk.ThreadStart");
      recording.start();
      for (boolean members : List.of(false, true)) {
        var reply =
            cluster.query(
                Map.of(
                    "query", "\"A\"", "members", members, "timeoutMs", 60_000, "waitMs", 60_000));
        assertThat(reply.body().path("count").asInt()).isEqualTo(1000);
      }
      recording.dump(trace);
    }
    assertThat(RecordingFile.readAllEvents(trace))
        .filteredOn(event -> event.getEventType().getName().equals("jdk.ThreadStart"))
        .map(start -> start.getThread("thread").getJavaName())
        .containsOnlyOnce("large answer");
  }
}
