package org.halvern.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.halvern.gateway.flow.FlowSettings;
import org.halvern.model.Event;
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
