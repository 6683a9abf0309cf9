package org.halvern.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.site.TestCluster.eventually;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.halvern.formats.source.KeptRows;
import org.halvern.formats.source.ListedPatient;
import org.halvern.formats.source.LoadOrder;
import org.halvern.model.Event;
import org.halvern.node.Deadline;
import org.halvern.storage.MemoryLimit;
import org.halvern.storage.PatientTable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A site's share of a dealt load, which waits for the other sites and lists their patients too. */
class HeldLoadsTest {
  private static final Duration ORPHAN_AGE = Duration.ofSeconds(4);
  private static final String WITHDRAWALS = "/v1/admin/withdrawals";

  @Test
  void oneThatIsRenewedOutlastsOneThatIsNot(@TempDir Path root) throws Exception {
    try (var cluster = new TestCluster(root, List.of("a"), 1, with(TestCluster.SMALL.memory()))) {
      NodeClient a = cluster.at("a-1");
      String renewed = hold(a, "renewed");
      String left = hold(a, "left");
      var steps = new int[1];

      eventually(
          "the other is dropped",
          () -> {
            a.send("PUT", renewed + "?step=" + ++steps[0], "").expect(200);
            return cluster.site("a-1").contents().loads().size() < 2;
          });

      a.send("POST", renewed + "?generation=0", "").expect(200);
      a.send("PUT", left + "?step=1&seal", "").expect(409);
    }
  }

  @Test
  void anErasureDoesNotWaitOutTheShareOfAKilledCommand(@TempDir Path root) throws Exception {
    var age = Duration.ofSeconds(24);
    try (var cluster =
        new TestCluster(root, List.of("a"), 1, with(TestCluster.SMALL.memory(), age))) {
      NodeClient a = cluster.at("a-1");
      NodeClient ledger = cluster.at(TestCluster.LEDGER);
      String renewed = hold(a, "renewed");
      Deadline orphaned = Deadline.after(age);
      String left = hold(a, "left");
      var steps = new int[1];

      String erase = "{\"patients\": [\"gone\"], \"erase\": true}";
      ledger.persistently(node -> node.send("POST", WITHDRAWALS, erase)).expect(200);
      eventually(
          "the other is dropped",
          () -> {
            a.send("PUT", renewed + "?step=" + ++steps[0], "").expect(200);
            return cluster.site("a-1").contents().loads().size() < 2;
          });

      assertThat(orphaned.passed()).as("waited as for any orphan").isFalse();
      a.send("POST", renewed + "?generation=0", "").expect(200);
      a.send("PUT", left + "?step=1&seal", "").expect(409);
      eventually(
          "the erasure is complete",
          () -> ledger.send("GET", WITHDRAWALS, "").json().path("complete").asBoolean());
    }
  }

  @Test
  void listedPatientsWhomTheSiteNeverGetsTakeNoRoom(@TempDir Path root) throws Exception {
    var roomFor100000 =
        new MemoryLimit(
            1L << 40, 3 * 100_000 * PatientTable.heapBytesOf("p000000"), () -> Long.MAX_VALUE);
    var order =
        new LoadOrder(
                LoadOrder.Kind.TABLES,
                LoadOrder.Mode.ADD,
                "",
                false,
                LoadOrder.PatientIds.NETWORK,
                List.of("person"),
                Map.of())
            .with(KeptRows.ofPatients(0, 1));
    List<Event> list =
        IntStream.range(0, 120_000).mapToObj(n -> ListedPatient.asEvent("p" + n)).toList();

    try (var cluster = new TestCluster(root, List.of("a"), 1, with(roomFor100000))) {
      cluster.at("a-1").loadInto("omop", order, list).expect(200);
      assertThat(cluster.site("a-1").contents().store().patients().size()).isZero();
    }
  }

  @Test
  void oneThatIsVetoedAfterItsLastByteIsDropped(@TempDir Path root) throws Exception {
    try (var cluster = new TestCluster(root, List.of("a"), 1, TestCluster.SMALL)) {
      var isVetoed = new AtomicBoolean();
      // A load's own thread first looks at the disk once it has compared all of its events.
      cluster.atDisk =
          () -> {
            if (Thread.currentThread().getName().startsWith("load") && !isVetoed.getAndSet(true)) {
              cluster.setHospitalFile("a-1", "version: 1\ntokens: {}");
            }
          };
      cluster.at("a-1").loadInto("late", LoadOrder.PLAIN, Events.many("late", 10)).expect(403);

      cluster.setHospitalFile("a-1", "version: 1");
      assertThat(cluster.at("a-1").export().events()).isEmpty();
      assertThat(cluster.site("a-1").contents().loads().size()).isZero();
    }
  }

  /** Returns its path. */
  private static String hold(NodeClient site, String source) throws Exception {
    String loads = "/v1/sources/" + source + "/loads";
    return loads
        + "/"
        + site.upload(loads + "?generation=0&hold", LoadOrder.PLAIN, Events.many(source, 10))
            .expect(202)
            .json()
            .path("held")
            .asText();
  }

  private static SiteSettings with(MemoryLimit memory) {
    return with(memory, ORPHAN_AGE);
  }

  private static SiteSettings with(MemoryLimit memory, Duration orphanAge) {
    SiteSettings small = TestCluster.SMALL;
    return new SiteSettings(small.store(), memory, 64 << 20, 4, orphanAge, small.scrubInterval());
  }
}
