package org.halvern.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.halvern.site.Events.event;
import static org.halvern.site.TestCluster.LEDGER;
import static org.halvern.site.TestCluster.eventually;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.halvern.formats.EventStream;
import org.halvern.model.Event;
import org.halvern.model.Refusal;
import org.halvern.model.SiteVersion;
import org.halvern.node.Deadline;
import org.halvern.replication.CommandBytes;
import org.halvern.replication.Mark;
import org.halvern.replication.Replica;
import org.halvern.site.NodeClient.Reply;
import org.halvern.site.proto.Command;
import org.halvern.site.proto.CorrectionPart;
import org.halvern.site.proto.PartWrite;
import org.halvern.site.proto.StagedLoad;
import org.halvern.site.proto.Write;
import org.halvern.site.state.Commands;
import org.halvern.site.state.Folders;
import org.halvern.site.state.SiteViews;
import org.halvern.storage.BulkWriter;
import org.halvern.storage.CorruptStoreException;
import org.halvern.storage.StoreView;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Executions that break a naive site. Each test has a cluster of its own, and mostly waits. */
@Execution(ExecutionMode.CONCURRENT)
class FailureTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  @TempDir Path root;
  private TestCluster cluster;

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void aReadErrorInTheStoreCostsAReplicaNoVote() throws Exception {
    cluster = new TestCluster(root, List.of("a"), 1, TestCluster.SMALL);
    cluster.at("a-1").persistently(node -> node.write(event("e1", 1, "p"))).expect(200);
    SiteNode site = cluster.site("a-1");
    String id = site.replica().status().memberId();
    var before = site.contents();

    site.views().reportDamage(new CorruptStoreException(root, "EIO", new IOException()));

    eventually("it has opened its store again", before::isReplaced);
    cluster.at("a-1").persistently(node -> node.write(event("e2", 1, "p"))).expect(200);
    assertThat(site.replica().status().memberId()).isEqualTo(id);
  }

  @Test
  void aReplicaThatMayBeBehindRefusesNoFileForGood() throws Exception {
    cluster = new TestCluster(root, List.of("a"), 1, TestCluster.SMALL);
    List<Event> file = Events.many("f", 100);
    cluster.at("a-1").load(file).expect(200);
    List<Event> mended =
        Stream.concat(file.stream().limit(99), Stream.of(event("f99", 1, "p"))).toList();
    cluster.at("a-1").load(mended).expect(409);

    // It can no longer tell whether the first file has been unloaded.
    cluster.stop(TestCluster.LEDGER);
    cluster.at("a-1").load(mended).expect(503);
  }

  @Test
  void aLargeWriteIsRefusedInTimeWithoutTheLedger() throws Exception {
    cluster = new TestCluster(root, List.of("a"), 1, TestCluster.SMALL);
    List<Event> large = Events.many("long".repeat(24), 100_000);
    cluster.stop(TestCluster.LEDGER);

    cluster.at("a-1").write(large).expect(503);

    // It would have had seconds more for its size, and was not even logged.
    assertThat(cluster.site("a-1").contents().store().stats().rows()).isZero();
  }

  @Test
  void andIfTheLedgerIsLostWhileItIsBeingLogged() throws Exception {
    cluster = new TestCluster(root, List.of("a"), 1, TestCluster.SMALL);
    NodeClient a = cluster.at("a-1");
    List<Event> large = Events.many("long".repeat(24), 100_000);
    var logging = new CompletableFuture<Boolean>();
    var diskIsBack = new CompletableFuture<Boolean>();
    cluster.atDisk =
        () -> {
          if (StackWalker.getInstance()
              .walk(calls -> calls.anyMatch(call -> call.getMethodName().equals("commitLarge")))) {
            logging.complete(true);
            diskIsBack.join();
          }
        };
    try {
      var reply = CompletableFuture.supplyAsync(() -> a.write(large), Thread::startVirtualThread);
      logging.get(1, TimeUnit.MINUTES);
      cluster.stop(TestCluster.LEDGER);

      // The logging never ends by itself, so the limit can allow for a busy machine.
      assertThat(reply.get(15, TimeUnit.SECONDS).expect(503).error()).contains("ledger");
    } finally {
      diskIsBack.complete(true);
    }
    cluster.start(TestCluster.LEDGER);
    a.persistently(node -> node.write(large)).expect(200);
    assertThat(a.export().events()).hasSameSizeAs(large);
  }

  @Test
  void aCommandWithAFarDeadlineIsRefusedSoonAfterTheMajorityIsLost() throws Exception {
    cluster = new TestCluster(root, List.of("a"), 3, TestCluster.SMALL);
    Replica leader = cluster.site(cluster.leaderOf("a")).replica();
    cluster.stop(cluster.followersOf("a").toArray(String[]::new));

    for (int bytes : List.of(100, 4 << 20)) {
      // Longer than a majority takes to be missed, and shorter than any other limit.
      Deadline soon = Deadline.after(Duration.ofSeconds(12));
      assertThatThrownBy(
              () ->
                  leader.proposeWhileLed(
                      CommandBytes.of(new byte[bytes]),
                      Duration.ofSeconds(40),
                      Duration.ofSeconds(1)))
          .isInstanceOf(Refusal.class);
      assertThat(soon.passed()).isFalse();
    }
  }

  @Test
  void nobodyIsReadyWhileTheLedgersDiskIsFull() throws Exception {
    cluster = new TestCluster(root, List.of("a"), 1, TestCluster.SMALL);

    cluster.fullDisks.add(TestCluster.LEDGER);

    for (String node : List.of(TestCluster.LEDGER, "a-1")) {
      eventually(
          node + " is not ready", () -> cluster.at(node).send("GET", "/ready", "").status() == 503);
    }
    cluster.fullDisks.clear();
    cluster.awaitServing("a-1");
  }

  @Test
  void aFullDiskRefusesWritesAndLoadsButServesReadsUntilThereIsRoom() throws Exception {
    start(1, TestCluster.SMALL, "a");
    NodeClient a = cluster.at("a-1");
    Event kept = event("e1", 1, "p1");
    a.write(kept).expect(200);

    cluster.freeBytes.set(100 << 20);
    assertThat(a.write(event("e2", 1, "p1")).expect(503).error()).contains("disk of a-1 is full");
    assertThat(a.load(Events.many("m", 100)).expect(503).error()).contains("disk of a-1 is full");
    assertThat(a.export().events()).containsExactly(kept);

    cluster.freeBytes.set(TestCluster.DISK_BYTES);
    a.persistently(c -> c.write(event("e2", 1, "p1"))).expect(200);
    assertThat(a.export().events()).hasSize(2);
  }

  @Test
  void aRepeatIsNotAcknowledgedBeforeTheLedgerCoversIt() throws Exception {
    start(1, TestCluster.SMALL, "a");
    NodeClient a = cluster.at("a-1");
    a.write(event("e1", 1, "p1")).expect(200);
    long position = a.status().path("appliedPosition").asLong();
    cluster.stop(LEDGER);

    CompletableFuture<Reply> first =
        CompletableFuture.supplyAsync(
            () -> a.write(event("e2", 1, "p1")), Thread::startVirtualThread);
    eventually("it is stored", () -> a.status().path("appliedPosition").asLong() > position);
    Reply repeat = a.write(event("e2", 1, "p1"));

    assertThat(repeat.expect(503).error()).contains("ledger");
    first.get(20, TimeUnit.SECONDS).expect(503);
    cluster.start(LEDGER);
    a.persistently(c -> c.write(event("e2", 1, "p1"))).expect(200);
    assertThat(a.export().events()).hasSize(2);
  }

  @Test
  void anOldCopyOfADiskCannotOutvoteAnAcknowledgedWrite() throws Exception {
    start(3, TestCluster.SMALL, "a");
    cluster.at("a-1").write(event("early", 1, "p1")).expect(200);
    cluster.stop("a-2", "a-3");
    copy(cluster.dataDir("a-2"), root.resolve("old"));
    cluster.start("a-2");
    cluster.at("a-1").persistently(c -> c.write(event("late", 1, "p1"))).expect(200);
    cluster.stop("a-1", "a-2");
    Folders.discard(cluster.dataDir("a-2"));
    Files.move(root.resolve("old"), cluster.dataDir("a-2"));

    cluster.start("a-2", "a-3");
    eventually("a-3 has replayed its log", () -> cluster.site("a-3").replica().isServing());
    cluster.at("a-3").write(event("late", 1, "p1 under another history")).expect(503);

    cluster.start("a-1");
    cluster.at("a-3").persistently(c -> c.write(event("last", 1, "p1"))).expect(200);
    assertEveryReplicaExports(
        List.of(event("early", 1, "p1"), event("late", 1, "p1"), event("last", 1, "p1")));
  }

  @Test
  void aLoadSurvivesTheLossOfTheReplicaThatBuiltIt() throws Exception {
    start(3, TestCluster.SMALL, "a");
    List<Event> events = Events.many("b", 5000);
    cluster.stop("a-3");
    cluster.at("a-1").persistently(c -> c.load(events)).expect(200);
    cluster.stop("a-1", "a-2");
    Folders.discard(cluster.dataDir("a-1"));

    cluster.start("a-1", "a-2", "a-3");

    assertEveryReplicaExports(events);
  }

  @Test
  void aLoadWhoseProposerDiedIsDroppedEverywhere() throws Exception {
    SiteSettings small = TestCluster.SMALL;
    start(
        3,
        new SiteSettings(
            small.store(), small.memory(), 1 << 20, 1, Duration.ofSeconds(1), Duration.ofHours(1)),
        "a");
    Path upload = Files.createDirectory(root.resolve("upload"));
    try (BulkWriter bulk = new BulkWriter(upload, _ -> new int[] {0}, small.store())) {
      bulk.add(event("e1", 1, "p1"));
      bulk.finish();
    }
    StagedLoad.Builder load = StagedLoad.newBuilder().setLoadId(7);
    Folders.list(upload).forEach(file -> load.addFileNames(file.getFileName().toString()));
    byte[] stage = Commands.encode(Command.newBuilder().setStageLoad(load));
    String proposer = cluster.leaderOf("a");
    List<String> others = cluster.followersOf("a");
    Mark staged =
        cluster.site(proposer).replica().propose(stage, Folders.list(upload), TIMEOUT).mark();
    cluster.stop(proposer);

    for (String name : others) {
      cluster.site(name).replica().await(staged, TIMEOUT);
      eventually("it is dropped", () -> cluster.at(name).status().path("stagedLoads").asInt() == 0);
      assertThat(cluster.at(name).export().events()).isEmpty();
    }
  }

  @Test
  void anOldFileDoesNotUndoARetractionAfterCompactionAndRestart() throws Exception {
    start(1, TestCluster.SMALL, "a");
    NodeClient a = cluster.at("a-1");
    List<Event> file = Events.many("b", 500);
    a.load(file).expect(200);
    String before = a.export().header("Halvern-Snapshot");
    a.write(Event.retraction("b0", 2)).expect(200);
    a.export().expect(200);
    cluster
        .at(LEDGER)
        .sendInTurn("POST", "/v1/admin/expire", "{\"olderThanSeconds\":0,\"force\":true}")
        .expect(200);
    cluster.stop("a-1");
    cluster.start("a-1");
    eventually(
        "the site learns of the expiry", () -> cluster.site("a-1").contents().expiredBefore() > 0);
    cluster.site("a-1").contents().store().compact();

    Reply again = a.persistently(c -> c.load(file)).expect(200);

    assertThat(again.json().path("stored").asLong()).isZero();
    assertThat(a.export().events()).containsExactlyInAnyOrderElementsOf(file.subList(1, 500));
    a.export(before).expect(410);
  }

  @Test
  void aDurablePartTakesEffectThoughItsLeaderDiedBeforeReportingIt() throws Exception {
    start(3, TestCluster.SMALL, "a", "b");
    cluster.at("b-1").part("c1", List.of("a", "b"), event("e1", 1, "p1")).expect(202);
    CorrectionPart.Builder part =
        CorrectionPart.newBuilder().setCorrectionId("c1").addSites("a").addSites("b");
    Write.Builder empty =
        Write.newBuilder().setEvents(ByteString.copyFrom(EventStream.encode(List.of())));
    String leader = cluster.leaderOf("a");
    cluster.stop(LEDGER);
    cluster
        .site(leader)
        .replica()
        .propose(
            Commands.encode(
                Command.newBuilder().setPart(PartWrite.newBuilder().setPart(part).setWrite(empty))),
            TIMEOUT);
    cluster.stop(leader);

    cluster.start(LEDGER);

    eventually(
        "the correction takes effect",
        () -> !cluster.at("b-1").persistently(NodeClient::export).events().isEmpty());
  }

  @Test
  void theLastReplicaServesWhatItHasAfterARestartAndNoOtherHistory() throws Exception {
    start(3, TestCluster.SMALL, "a");
    List<Event> events = new ArrayList<>(Events.many("b", 2000));
    cluster.at("a-1").load(events).expect(200);
    events.add(event("e1", 1, "p1"));
    cluster.at("a-1").write(events.getLast()).expect(200);
    // A follower acknowledges what its leader has applied, and may not have applied it itself.
    Mark mark =
        Stream.of("a-1", "a-2", "a-3")
            .map(name -> cluster.site(name).replica().applied())
            .max(Comparator.comparingLong(Mark::position))
            .orElseThrow();
    cluster.site("a-1").replica().await(mark, TIMEOUT);
    cluster.stop("a-2", "a-3", "a-1", LEDGER);

    cluster.start("a-1");
    eventually("a-1 has replayed its log", () -> cluster.site("a-1").replica().isServing());

    SiteViews views = cluster.site("a-1").views();
    List<Event> live = new ArrayList<>();
    try (StoreView view = views.open(version(mark.position(), mark.hash()), TIMEOUT)) {
      view.export(live::add);
    }
    assertThat(Set.copyOf(live).equals(Set.copyOf(events))).isTrue();
    assertThatExceptionOfType(Refusal.class)
        .isThrownBy(() -> views.open(version(mark.position(), mark.hash() + 1), TIMEOUT));
  }

  @Test
  void aReplicaWithACorruptSegmentRepairsItself() throws Exception {
    SiteSettings small = TestCluster.SMALL;
    start(
        3,
        new SiteSettings(
            small.store(), small.memory(), 1 << 20, 1, small.orphanAge(), Duration.ofMillis(200)),
        "a");
    List<Event> events = Events.many("b", 3000);
    cluster.at("a-1").load(events).expect(200);
    assertEveryReplicaExports(events);
    String member = cluster.at("a-2").status().path("memberId").asText();

    corruptLargestFile(cluster.dataDir("a-2").resolve("scratch"));

    eventually(
        "it rejoins",
        () -> !Set.of("", member).contains(cluster.at("a-2").status().path("memberId").asText()));
    assertEveryReplicaExports(events);
  }

  @Test
  void aReplicaWhoseSegmentIsCutShortRepairsItselfLongBeforeAScrub() throws Exception {
    start(3, TestCluster.SMALL, "a");
    List<Event> events = Events.many("b", 900);
    cluster.at("a-1").load(events).expect(200);
    assertEveryReplicaExports(events);
    String member = cluster.at("a-2").status().path("memberId").asText();

    try (FileChannel file = openLargestFile(cluster.dataDir("a-2").resolve("scratch"))) {
      file.truncate(100);
    }

    cluster.at("a-1").persistently(c -> c.write(events)).expect(200);
    eventually(
        "it rejoins",
        () -> !Set.of("", member).contains(cluster.at("a-2").status().path("memberId").asText()));
    assertEveryReplicaExports(events);
  }

  @Test
  void writesPastTheMemoryBudgetAreRefusedAtOnceAndLaterOnesSucceed() throws Exception {
    SiteSettings small = TestCluster.SMALL;
    start(
        1,
        new SiteSettings(
            small.store(), small.memory(), 100 << 10, 1, small.orphanAge(), small.scrubInterval()),
        "a");
    NodeClient a = cluster.at("a-1");
    a.write(event("known", 1, "p1")).expect(200);
    long position = a.status().path("appliedPosition").asLong();
    cluster.stop(LEDGER);
    List<Event> large =
        Stream.iterate(0, i -> i + 1).limit(1000).map(i -> event("e" + i, 1, "p1")).toList();
    CompletableFuture<Reply> waiting =
        CompletableFuture.supplyAsync(() -> a.write(large), Thread::startVirtualThread);
    eventually(
        "it waits for the ledger", () -> a.status().path("appliedPosition").asLong() > position);

    assertThat(a.write(event("more", 1, "p1")).expect(503).error()).contains("overloaded");

    cluster.start(LEDGER);
    waiting.get(20, TimeUnit.SECONDS);
    a.persistently(c -> c.write(event("more", 1, "p1"))).expect(200);
  }

  private void start(int replicas, SiteSettings settings, String... sites) throws Exception {
    cluster = new TestCluster(root.resolve("cluster"), List.of(sites), replicas, settings);
  }

  private void assertEveryReplicaExports(List<Event> expected) {
    for (String name : List.of("a-1", "a-2", "a-3")) {
      List<Event> exported = cluster.at(name).persistently(NodeClient::export).events();
      assertThat(exported).hasSameSizeAs(expected);
      assertThat(Set.copyOf(exported).equals(Set.copyOf(expected))).as(name).isTrue();
    }
  }

  private static SiteVersion version(long position, long hash) {
    return new SiteVersion(1, position, hash, List.of(), 0);
  }

  private static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> paths = Files.walk(from)) {
      for (Path path : paths.toList()) {
        Files.copy(path, to.resolve(from.relativize(path)));
      }
    }
  }

  private static void corruptLargestFile(Path folder) throws IOException {
    try (FileChannel file = openLargestFile(folder)) {
      file.write(ByteBuffer.wrap(new byte[] {1, 2, 3, 4, 5, 6, 7, 8}), file.size() / 2);
    }
  }

  private static FileChannel openLargestFile(Path folder) throws IOException {
    Path largest;
    try (Stream<Path> paths = Files.walk(folder)) {
      largest =
          paths
              .filter(Files::isRegularFile)
              .max(Comparator.comparingLong(p -> p.toFile().length()))
              .orElseThrow();
    }
    return FileChannel.open(largest, StandardOpenOption.WRITE);
  }
}
