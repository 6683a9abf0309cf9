package org.halvern.site;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.site.Events.event;
import static org.halvern.site.TestCluster.LEDGER;
import static org.halvern.site.TestCluster.eventually;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.halvern.ledger.LedgerClient;
import org.halvern.match.wire.RecordCodec;
import org.halvern.match.wire.Request;
import org.halvern.match.wire.Slice;
import org.halvern.model.DirectoryBuilder;
import org.halvern.model.Event;
import org.halvern.model.RangeLists;
import org.halvern.model.Ranges;
import org.halvern.model.SiteVersion;
import org.halvern.node.Node;
import org.halvern.node.NodeContext;
import org.halvern.node.NodeRole;
import org.halvern.node.summaries.SiteCalls;
import org.halvern.node.summaries.SummaryCall;
import org.halvern.site.state.Contents;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.roaringbitmap.RoaringBitmap;

/** A replica is made to give one write another verdict than its log does, as a bug would. */
class ForkedReplicaTest {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final Event FIRST = event("taken", 1, "p1");
  private static final Event CLASHING =
      new Event("taken", 1, false, "p1", "X:2", FIRST.time(), Double.NaN, "");
  private static final Event BESIDE = event("beside", 1, "p1");
  private static final Event LATER = event("later", 1, "p3");

  @TempDir Path root;
  private TestCluster cluster;

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void theOneThatAcknowledgedServesAndTheMajorityStandsAsideUntilItIsEmptied() throws Exception {
    String leader = acknowledgeWhatTheLogRefuses(3);
    List<String> others =
        Stream.of("a-1", "a-2", "a-3").filter(node -> !node.equals(leader)).toList();
    for (String other : others) {
      // The version's own hash stops this, before the replica has asked the ledger.
      cluster.at(other).export().expect(503);
      awaitStandingAside(other);
      assertThat(heldBy(other)).contains("taken").doesNotContain("beside");
      cluster.at(other).send("GET", "/v1/backup", "").expect(503);
    }
    cluster.at(leader).write(LATER).expect(200);
    assertThat(cluster.at(leader).export().events())
        .containsExactlyInAnyOrder(CLASHING, BESIDE, LATER);
    acceptLoss().expect(409);

    for (String other : others) {
      empty(other);
      assertThat(cluster.at(other).persistently(NodeClient::export).events())
          .containsExactlyInAnyOrder(CLASHING, BESIDE, LATER);
    }
  }

  @Test
  void aSiteThatReplaysOtherwiseThanItAcknowledgedWaitsForAnAdmin() throws Exception {
    String only = acknowledgeWhatTheLogRefuses(1);
    cluster.stop(only);
    cluster.start(only);

    awaitStandingAside(only);
    cluster.at(only).export().expect(503);
    cluster.at(only).write(LATER).expect(503);
    assertThat(heldBy(only)).contains("taken").doesNotContain("beside");

    acceptLoss().expect(200);
    cluster.at(only).persistently(node -> node.write(BESIDE)).expect(200);
    assertThat(cluster.at(only).persistently(NodeClient::export).events())
        .containsExactlyInAnyOrder(FIRST, BESIDE);
  }

  @Test
  void aReplicaWhosePatientsAreInAnotherOrderThanTheDirectorysNamesNobody() throws Exception {
    cluster = new TestCluster(root, List.of("a"), 1, TestCluster.SMALL);
    cluster.at("a-1").persistently(node -> node.write(FIRST, event("second", 1, "p2"))).expect(200);
    var gateway = new CompletableFuture<NodeContext>();
    var ledger = new CompletableFuture<LedgerClient>();
    NodeRole role =
        node -> {
          gateway.complete(node);
          ledger.complete(new LedgerClient(node));
          return ledger.join();
        };
    try (var _ = Node.start(cluster.directory, "gateway-1", role)) {
      SiteVersion version = ledger.join().snapshots().newest(PATIENCE).join().sites().get("a");

      assertThat(ask(gateway.join(), version, "p1", "p2")).doesNotContain("patients differ");
      cluster.at("a-1").export().expect(200);
      assertThat(ask(gateway.join(), version, "p2", "p1")).contains("patients differ");
      awaitStandingAside("a-1");
    }
  }

  /** A call with no plan, from a directory that has these patients. Returns any refusal. */
  private String ask(NodeContext gateway, SiteVersion version, String... patients) {
    var lists = new RangeLists();
    var directory = new DirectoryBuilder();
    Stream.of(patients).forEach(name -> directory.add(lists, name.getBytes(UTF_8)));
    RangeLists.View view = lists.view(patients.length);
    Slice none = Slice.EMPTY;
    long counts = view.digest(0, Ranges.COUNT);
    Slice request =
        RecordCodec.encode(
            new Request(
                "plan",
                none,
                0,
                Ranges.COUNT,
                patients.length,
                counts,
                0,
                none,
                false,
                none,
                true,
                List.of()));
    SummaryCall call =
        SummaryCall.newBuilder()
            .setSite("a")
            .setVersion(SiteCalls.encode(version))
            .setPatientOrder(view.order())
            .setUnaskedBytes(1 << 20)
            .setRequest(ByteString.copyFrom(request.array(), request.from(), request.size()))
            .build();
    return gateway
        .rpcClient()
        .call(cluster.config.node("a-1").orElseThrow(), SiteCalls.SUMMARIZE, call, PATIENCE)
        .handle((_, failure) -> String.valueOf(failure))
        .join();
  }

  /** Returns the leader. */
  private String acknowledgeWhatTheLogRefuses(int replicas) throws Exception {
    cluster = new TestCluster(root, List.of("a"), replicas, TestCluster.SMALL);
    String leader = cluster.leaderOf("a");
    cluster.at(leader).persistently(node -> node.write(FIRST)).expect(200);
    Contents contents = cluster.site(leader).contents();
    var _ = contents.store().purge(contents.progress().position(), RoaringBitmap.bitmapOf(0));
    cluster.at(leader).write(CLASHING, BESIDE).expect(200);
    return leader;
  }

  private void awaitStandingAside(String node) {
    eventually(
        node + " names the way back",
        () -> cluster.at(node).status().toString().contains("--node " + node));
    cluster.at(node).send("GET", "/ready", "").expect(503);
  }

  private String heldBy(String node) {
    return cluster.at(node).send("GET", "/v1/export?node=" + node, "").expect(200).latin1();
  }

  private NodeClient.Reply acceptLoss() {
    return cluster
        .at(LEDGER)
        .persistently(node -> node.sendInTurn("POST", "/v1/admin/sites/a/accept-loss", ""));
  }

  private void empty(String node) throws IOException {
    cluster.stop(node);
    Files.move(cluster.dataDir(node), root.resolve("was-" + node));
    cluster.start(node);
    cluster.awaitServing(node);
  }
}
