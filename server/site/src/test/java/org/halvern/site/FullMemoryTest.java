package org.halvern.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.site.Events.event;
import static org.halvern.site.TestCluster.eventually;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.halvern.model.Event;
import org.halvern.storage.MemoryLimit;
import org.halvern.storage.PatientTable;
import org.halvern.storage.StoreOptions;
import org.halvern.testkit.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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

  @Test
  void aRefusedLoadLeavesItsRoomToTheMendedOne(@TempDir Path root) throws Exception {
    loadAfterRefusals(root, 1);
  }

  @Test
  @KnownBug("larger heap")
  void howeverOftenItWasRefused(@TempDir Path root) throws Exception {
    loadAfterRefusals(root, 3);
  }

  /** Of patients who take 98% of their share. */
  private static void loadAfterRefusals(Path root, int refusals) throws Exception {
    String padding = "x".repeat(59);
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
