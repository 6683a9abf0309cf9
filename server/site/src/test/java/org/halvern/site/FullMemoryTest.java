package org.halvern.site;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.site.Events.event;
import static org.halvern.site.TestCluster.eventually;

import com.google.common.collect.ImmutableSortedMap;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.halvern.formats.source.Declared;
import org.halvern.formats.source.KeptRows;
import org.halvern.formats.source.LoadOrder;
import org.halvern.model.Details;
import org.halvern.model.Event;
import org.halvern.storage.MemoryLimit;
import org.halvern.storage.PatientTable;
import org.halvern.storage.StoreOptions;
import org.halvern.testkit.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FullMemoryTest {
  /** Room for 120 rows of the tail, at 2.5 bytes for each id. */
  private static final MemoryLimit TINY = new MemoryLimit(500);

  @Test
  void statusWarnsFirstAndThenOnlyRetractionsAreTaken(@TempDir Path root) throws Exception {
    SiteSettings small = TestCluster.SMALL;
    var settings =
        new SiteSettings(
            StoreOptions.defaults(), TINY, 64 << 20, 1, small.orphanAge(), small.scrubInterval());
    try (var cluster = new TestCluster(root, List.of("a"), 1, settings)) {
      NodeClient a = cluster.at("a-1");
      a.write(Events.many("e", 100).toArray(Event[]::new)).expect(200);
      eventually("it warns", () -> a.status().path("problems").toString().contains("take 83%"));

      a.write(Events.many("f", 30).toArray(Event[]::new)).expect(200);
      eventually("it is full", () -> a.status().path("problems").toString().contains("refused"));

      assertThat(a.write(event("g", 1, "p")).expect(503).error()).contains("memory");
      a.write(Event.retraction("e1", 2)).expect(200);
      assertThat(a.export().events()).hasSize(129);
    }
  }

  @Test
  void aPartThatCouldNotBeAppliedWithinTheHeapIsRefused(@TempDir Path root) throws Exception {
    var small = new MemoryLimit(1L << 40, 24 << 20, () -> Long.MAX_VALUE);
    try (var cluster = new TestCluster(root, List.of("a", "b"), 1, smallWith(small))) {
      NodeClient a = cluster.at("a-1");
      Event[] events = Events.many("e", 30_000).toArray(Event[]::new);

      assertThat(a.part("c", List.of("a", "b"), events).expect(503).error()).contains("heap");

      a.write(events).expect(200);
    }
  }

  @Test
  void aLoadWhoseTagsWouldNotFitIsRefused(@TempDir Path root) throws Exception {
    var roomFor7000Plain = new MemoryLimit(100_000, 1 << 30, () -> Long.MAX_VALUE);
    try (var cluster = new TestCluster(root, List.of("a"), 1, smallWith(roomFor7000Plain))) {
      List<Event> plain = Events.many("e", 2000);
      List<Event> tagged =
          plain.stream()
              .map(
                  one ->
                      one.with(
                          Details.NONE.withTags(
                              ImmutableSortedMap.of("note", one.id().repeat(12)))))
              .toList();
      assertThat(cluster.at("a-1").load(tagged).expect(413).error()).contains("larger machines");
      cluster.at("a-1").load(plain).expect(200);
    }
  }

  @Test
  void patientsWhoWouldNotFitInTheHeapAreRefusedBeforeAnyIsNumbered(@TempDir Path root)
      throws Exception {
    var roomFor3000 =
        new MemoryLimit(
            1L << 40, 3 * 3000 * PatientTable.heapBytesOf("p0000"), () -> Long.MAX_VALUE);
    try (var cluster = new TestCluster(root, List.of("a"), 1, smallWith(roomFor3000))) {
      NodeClient a = cluster.at("a-1");
      assertThat(a.load(ofPatients("e", 3100)).expect(413).error()).contains("larger heap");
      assertThat(cluster.site("a-1").contents().store().patients().size()).isZero();

      a.load(ofPatients("e", 2900)).expect(200);
      a.load(ofPatients("f", 2950)).expect(200);
      assertThat(a.status().path("problems").toString()).contains("patients take 98%");

      a.write(ofPatients("g", 3100)).expect(200);
      assertThat(a.write(event("h", 1, "stranger")).expect(503).error()).contains("heap");
      a.write(event("h", 1, "p0001"), Event.retraction("e1", 2)).expect(200);
      a.load(ofPatients("i", 3100)).expect(200);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 64})
  void aRefusedLoadLeavesItsRoomToTheMendedOne(int nameLength, @TempDir Path root)
      throws Exception {
    loadAfterRefusals(root, nameLength, 1);
  }

  @Test
  @KnownBug("larger heap")
  void howeverOftenItWasRefused(@TempDir Path root) throws Exception {
    loadAfterRefusals(root, 64, 3);
  }

  /** Of patients who take 98% of their share. */
  private static void loadAfterRefusals(Path root, int nameLength, int refusals) throws Exception {
    String padding = "x".repeat(nameLength - "p0000".length());
    var roomFor3000 =
        new MemoryLimit(
            1L << 40, 3 * 3000 * PatientTable.heapBytesOf("p0000" + padding), () -> Long.MAX_VALUE);
    try (var cluster = new TestCluster(root, List.of("a"), 1, smallWith(roomFor3000))) {
      NodeClient a = cluster.at("a-1");
      List<Event> mended =
          IntStream.range(0, 2940)
              .mapToObj(n -> event("e" + n, 1, "p%04d".formatted(n) + padding))
              .toList();
      var clash = event("e0", 1, "p0001" + padding);
      for (int refused = 0; refused < refusals; refused++) {
        a.load(Stream.concat(mended.stream(), Stream.of(clash)).toList()).expect(409);
      }
      a.load(mended).expect(200);
    }
  }

  @Test
  void aDataSetWhoseVisitsWouldNotFitInTheHeapIsRefused(@TempDir Path root) throws Exception {
    var small = new MemoryLimit(1L << 40, 6 << 20, () -> Long.MAX_VALUE);
    try (var cluster = new TestCluster(root, List.of("a"), 1, smallWith(small))) {
      NodeClient a = cluster.at("a-1");
      String visits = "visit_occurrence";
      loadRows(a, "one", visits, "VISIT", 1000).expect(200);

      assertThat(loadRows(a, "two", visits, "VISIT", 50_000).expect(413).error())
          .contains("larger heap");
      loadRows(a, "two", visits, "VISIT", 10_000).expect(200);
    }
  }

  /** Of 1,000 patients, each row with a date alone and a visit of its own. */
  private static NodeClient.Reply loadRows(
      NodeClient site, String source, String table, String code, int rows) throws IOException {
    Details inTable = Details.NONE.withTags(ImmutableSortedMap.of(Declared.TABLE_TAG, table));
    List<Event> events =
        IntStream.range(0, rows)
            .mapToObj(
                n ->
                    new Event(
                            "c%014d".formatted(n),
                            1,
                            false,
                            "p" + n % 1000,
                            code,
                            0,
                            Double.NaN,
                            "")
                        .with(inTable.withDating(0, true).withVisit("v" + n)))
            .toList();
    var order =
        new LoadOrder(
                LoadOrder.Kind.TABLES,
                LoadOrder.Mode.ADD,
                "",
                /* confirmed= */ true,
                LoadOrder.PatientIds.NETWORK,
                List.of(table),
                Map.of())
            .with(KeptRows.ofAll(0, 1));
    return site.loadInto(source, order, events);
  }

  @Test
  void aLargeWriteThatStallsSoonLeavesItsRoomToOthers(@TempDir Path root) throws Exception {
    assertLeavesItsRoom(root, /* trickles= */ false);
  }

  @Test
  void aLargeWriteThatTricklesSoonLeavesItsRoomToOthers(@TempDir Path root) throws Exception {
    assertLeavesItsRoom(root, /* trickles= */ true);
  }

  private static void assertLeavesItsRoom(Path root, boolean trickles) throws Exception {
    SiteSettings small = TestCluster.SMALL;
    var settings =
        new SiteSettings(
            small.store(), small.memory(), 4 << 20, 1, small.orphanAge(), small.scrubInterval());
    try (var cluster = new TestCluster(root, List.of("a"), 1, settings)) {
      NodeClient a = cluster.at("a-1");
      String event = "{\"id\":\"e%d\",\"patient\":\"p\",\"code\":\"A\",\"time\":\"2020-01-01\"},";
      String start =
          "POST /v1/events HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\n".formatted(a.token())
              + "Content-Length: 9000000\r\n\r\n{\"events\":["
              + IntStream.range(0, 30_000).mapToObj(event::formatted).collect(joining());
      try (var stalled = new Socket(a.url().getHost(), a.url().getPort())) {
        stalled.getOutputStream().write(start.getBytes(UTF_8));
        for (int second = 0; trickles && stalled.getInputStream().available() == 0; second++) {
          assertThat(second).as("the seconds for which it has trickled").isLessThan(60);
          stalled.getOutputStream().write(' ');
          Thread.sleep(1000);
        }
        // Half of the time for which any other connection may be silent.
        stalled.setSoTimeout(60_000);
        assertThat(new String(stalled.getInputStream().readNBytes(12), UTF_8)).endsWith("503");
        a.write(Events.many("f", 30_000)).expect(200);
      }
    }
  }

  @Test
  void writesAndLoadsWaitWhileOthersFillTheMachine(@TempDir Path root) throws Exception {
    var available = new AtomicLong(50_000 + 10_000);
    var shared = new MemoryLimit(1_000_000, 1 << 30, available::get);
    try (var cluster = new TestCluster(root, List.of("a"), 1, smallWith(shared))) {
      NodeClient a = cluster.at("a-1");
      a.load(Events.many("e", 700)).expect(200);
      assertThat(a.load(Events.many("f", 800)).expect(503).error()).contains("free memory");

      available.set(49_000);
      eventually("it says so", () -> a.status().toString().contains("no free memory"));
      assertThat(a.write(event("g", 1, "p")).expect(503).error()).contains("free memory");
      a.write(Event.retraction("e1", 2)).expect(200);

      available.set(1_000_000);
      a.persistently(node -> node.write(event("g", 1, "p"))).expect(200);
    }
  }

  @Test
  void newCorrectionsAreRefusedOnceTheirNotesFillTheirShare(@TempDir Path root) throws Exception {
    var roomForOne = new MemoryLimit(1L << 40, 6 * 600, () -> Long.MAX_VALUE);
    try (var cluster = new TestCluster(root, List.of("a"), 1, smallWith(roomForOne))) {
      NodeClient a = cluster.at("a-1");
      List<String> sites = List.of("a");
      a.persistently(node -> node.part("c-1", sites, event("e", 1, "p"))).expect(200);

      assertThat(a.part("c-2", sites, event("e", 2, "p")).expect(503).error()).contains("notes");
      assertThat(a.status().path("problems").toString()).contains("notes of corrections");
      a.part("c-1", sites, event("e", 1, "p")).expect(200);
      a.write(event("e", 2, "p")).expect(200);
    }
  }

  private static SiteSettings smallWith(MemoryLimit limit) {
    SiteSettings small = TestCluster.SMALL;
    return new SiteSettings(
        small.store(), limit, 64 << 20, 1, small.orphanAge(), small.scrubInterval());
  }

  private static List<Event> ofPatients(String idPrefix, int count) {
    return IntStream.range(0, count)
        .mapToObj(n -> event(idPrefix + n, 1, "p%04d".formatted(n)))
        .toList();
  }
}
