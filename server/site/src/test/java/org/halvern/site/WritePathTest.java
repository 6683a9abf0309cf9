package org.halvern.site;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.site.Events.event;

import com.google.common.collect.ImmutableSortedMap;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.ZipInputStream;
import org.halvern.formats.EventFields;
import org.halvern.formats.EventStream;
import org.halvern.model.Details;
import org.halvern.model.Event;
import org.halvern.site.NodeClient.Reply;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Writes, corrections, loads and exports on one healthy cluster. Each test has ids of its own. */
class WritePathTest {
  private static final List<String> BOTH = List.of("a", "b");
  private static TestCluster cluster;
  private static NodeClient a;
  private static NodeClient b;

  @BeforeAll
  static void start(@TempDir Path root) throws Exception {
    cluster = new TestCluster(root, BOTH, 3, TestCluster.SMALL);
    a = cluster.at(cluster.followersOf("a").getFirst());
    b = cluster.at(cluster.leaderOf("b"));
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void anyReplicaAcknowledgesAndTheNextSnapshotHoldsTheWrite() {
    for (int i = 1; i <= 3; i++) {
      Event event = event("any" + i, 1, "p" + i);
      long version = cluster.at("a-" + i).write(event).version();

      Reply export = cluster.at("a-" + (i % 3 + 1)).export();
      assertThat(export.events()).contains(event);
      assertThat(Long.parseLong(export.header("Halvern-Version"))).isGreaterThanOrEqualTo(version);
    }
  }

  @Test
  void whatACorrectionKeepsOfAnOmopRowDependsOnNoStoredRow() {
    a.write(omop("ids", 1, "1")).expect(200);
    Event exported = live(a, "ids").iterator().next();

    // Site b has never had the row, like a replica that lags.
    b.write(revised(exported, 2).withCode("X:2")).expect(200);
    assertThat(live(b, "ids").iterator().next().details().tags())
        .isEqualTo(Map.of("has_ids", "no"));

    a.write(Event.retraction("ids", 2)).expect(200);
    a.load(List.of(revised(exported, 3))).expect(200);
    assertThat(live(a, "ids")).containsExactly(revised(exported, 3));

    a.part("ids", List.of("a"), revised(exported, 4)).expect(200);
    a.write(Event.retraction("ids", 5)).expect(200);
    a.part("ids", List.of("a"), revised(exported, 4)).expect(200);

    a.load(List.of(revised(exported, 6).withCode("X:2"))).expect(200);
    assertThat(live(a, "ids").iterator().next().details().tags())
        .isEqualTo(Map.of("has_ids", "no"));
  }

  @Test
  void anOmopRowAsTheLastReleaseExportedItIsTheSameEvent() {
    List<Event> old = Events.many("was", 500);
    List<Event> reloaded =
        old.stream().map(event -> event.with(omop("", 1, "1").details())).toList();
    a.load(reloaded).expect(200);

    a.write(old.getFirst()).expect(200);
    a.load(old).expect(200);
    a.load(Stream.concat(Stream.of(event("other", 1, "p")), old.stream()).toList()).expect(200);

    assertThat(live(a, "was"))
        .hasSize(500)
        .allMatch(e -> e.details().tags().containsKey("has_ids"));
    a.write(old.getFirst().with(omop("", 1, "2").details())).expect(409);
    a.write(old.getFirst().withCode("X:other")).expect(409);
  }

  @Test
  void textThatAnEarlierReleaseStoredUnnormalizedStillNamesItsEvent() {
    String padded = "\u00a0";
    Event derived = EventFields.of("", 1, "old", "OLD:unit", 0, 1, "mg" + padded);
    Event ofPart = event("old-part" + padded, 1, "old" + padded);
    List<Event> old =
        List.of(
            derived,
            event("old-id" + padded, 1, "old"),
            event("old-e\u0301", 1, "old"),
            event("old-patient", 1, "old" + padded));
    // A load keeps its ids, as earlier releases' writes did.
    a.loadLiterally(Stream.concat(old.stream(), Stream.of(ofPart)).toList()).expect(200);
    List<Event> before = a.export().events();

    a.write(old).expect(200);
    a.write(derived.withId("")).expect(200);
    a.load(old).expect(200);
    a.part("old", List.of("a"), ofPart).expect(200);
    assertThat(a.export().events()).containsExactlyInAnyOrderElementsOf(before);

    a.write(event("old-patient", 2, "old" + padded), event(ofPart.id(), 2, "new" + padded))
        .expect(200);
    a.write(Event.retraction("old-id" + padded, 2), Event.retraction("old-e\u0301", 2)).expect(200);
    a.write(event("old-new" + padded, 1, "new" + padded)).expect(200);
    a.part("old", List.of("a"), ofPart).expect(200);
    assertThat(live(a, "old-"))
        .containsExactlyInAnyOrder(
            event("old-patient", 2, "old"),
            event(ofPart.id(), 2, "new"),
            event("old-new", 1, "new"));
  }

  @Test
  void aPaddedIdThatOnlyAWaitingPartHasIsKnownToo() throws IOException {
    Event old = event("waits\u00a0", 1, "p");
    a.loadInto("waits", old).expect(200);
    // Only a waiting retraction lets its event be unloaded.
    a.part("waits", BOTH, Event.retraction(old.id(), 3)).expect(202);
    a.send("DELETE", "/v1/sources/waits", "").expect(400);
    a.send("DELETE", "/v1/sources/waits?generation=" + a.generationOf("waits"), "").expect(200);

    a.write(event(old.id(), 2, "q")).expect(200);
    assertThat(live(a, "waits")).containsExactly(event(old.id(), 2, "q"));
    b.part("waits", BOTH, event("waits", 1, "q")).expect(200);

    assertThat(live(a, "waits")).isEmpty();
  }

  @Test
  void aWriteReachesTheCopiesOfBothEarlierReleases() {
    for (String id : List.of("copy1", "copy2", "copy3")) {
      a.loadLiterally(List.of(event(id + "\u00e9", 1, "p"))).expect(200);
      a.loadLiterally(List.of(event(id + "e\u0301", 1, "p"))).expect(200);
    }
    a.write(Event.retraction("copy2\u00e9", 2)).expect(200);
    assertThat(live(a, "copy")).hasSize(5);

    a.write(Event.retraction("copy1e\u0301", 2), Event.retraction("copy2e\u0301", 2)).expect(200);
    for (int repeat = 0; repeat < 2; repeat++) {
      a.part("copy", List.of("a"), event("copy3e\u0301", 2, "q"), event("copy4", 1, "q"))
          .expect(200);
    }

    assertThat(live(a, "copy"))
        .containsExactlyInAnyOrder(event("copy3\u00e9", 2, "q"), event("copy4", 1, "q"));
  }

  @Test
  void theHighestRevisionUnderAnySpellingOfAnIdCounts() {
    a.loadLiterally(List.of(event("high\u00e9", 3, "p"), event("highe\u0301", 1, "q"))).expect(200);

    a.write(event("highe\u0301", 2, "r")).expect(200);
    assertThat(live(a, "high")).containsExactly(event("high\u00e9", 3, "p"));

    a.write(Event.retraction("highe\u0301", 3)).expect(409);
  }

  private static Event omop(String id, long revision, String concept) {
    var tags = ImmutableSortedMap.of("has_ids", "yes", "standard_id", "OMOP:" + concept);
    return event(id, revision, "p").with(Details.NONE.withTags(tags));
  }

  private static Event revised(Event event, long revision) {
    return event(event.id(), revision, event.patient()).with(event.details());
  }

  @Test
  void theHighestRevisionCountsAndOlderSnapshotsKeepTheirs() {
    a.write(event("rev", 2, "p1")).expect(200);
    a.write(event("rev", 1, "p0")).expect(200);
    String before = a.export().header("Halvern-Snapshot");
    a.write(event("rev", 3, "p2")).expect(200);
    assertThat(live(a, "rev")).containsExactly(event("rev", 3, "p2"));

    a.write(Event.retraction("rev", 4)).expect(200);
    a.write(event("rev", 3, "p2")).expect(200);

    assertThat(live(a, "rev")).isEmpty();
    assertThat(a.export(before).events()).contains(event("rev", 2, "p1"));
  }

  @Test
  void aRepeatSucceedsAndAConflictRefusesTheWholeRequest() {
    long first = a.write(event("con1", 1, "p1")).version();
    assertThat(a.write(event("con1", 1, "p1")).version()).isGreaterThanOrEqualTo(first);

    Reply refused = a.write(event("con2", 1, "p1"), event("con1", 1, "p2")).expect(409);
    a.write(event("con3", 1, "p1"), event("con3", 1, "p2")).expect(409);

    assertThat(refused.error()).contains("\"con1\"");
    assertThat(live(a, "con")).containsExactly(event("con1", 1, "p1"));
  }

  @Test
  void aRequestMayHaveFiftyThousandEvents() {
    List<Event> events = Events.many("big", 50_000);

    b.write(events).expect(200);

    assertThat(live(b, "big").equals(Set.copyOf(events))).isTrue();
  }

  @Test
  void concurrentRequestsShareEntriesAndExactlyOneOfEachRivalPairWins() throws Exception {
    long before = a.status().path("appliedPosition").asLong();
    List<Future<Reply>> replies = new ArrayList<>();
    try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int i = 0; i < 600; i++) {
        NodeClient replica = cluster.at("a-" + (i % 3 + 1));
        Event event = event("race" + i / 2, 1, "rival" + i);
        replies.add(clients.submit(() -> replica.write(event)));
      }
    }

    Set<Event> winners = new HashSet<>();
    for (int i = 0; i < replies.size(); i++) {
      if (replies.get(i).get().status() == 200) {
        winners.add(event("race" + i / 2, 1, "rival" + i));
      } else {
        replies.get(i).get().expect(409);
      }
    }
    assertThat(live(a, "race")).hasSize(300).isEqualTo(winners);
    assertThat(a.status().path("appliedPosition").asLong() - before).isLessThan(600);
  }

  @Test
  void aCorrectionIsInvisibleUntilItsLastPartAndThenInBothSitesAtOnce() {
    a.write(event("move", 1, "p1")).expect(200);
    Reply waiting = a.part("c-move", BOTH, Event.retraction("move", 2)).expect(202);
    String before = a.export().header("Halvern-Snapshot");
    assertThat(waiting.json().toString()).isEqualTo("{\"waitingFor\":[\"b\"]}");

    b.part("c-move", BOTH, event("move", 1, "p1")).expect(200);

    assertThat(live(a, "move")).isEmpty();
    assertThat(live(b, "move")).containsExactly(event("move", 1, "p1"));
    a.part("c-move", BOTH, Event.retraction("move", 2)).expect(200);
    TestCluster.eventually("the part is settled", () -> unsettledParts(a) == 0);
    a.part("c-move", BOTH, Event.retraction("move", 2)).expect(200);
    a.withdraw("c-move").expect(409);
    assertThat(a.export(before).events()).contains(event("move", 1, "p1"));
    assertThat(b.export(before).events()).doesNotContain(event("move", 1, "p1"));
  }

  @Test
  void aWaitingPartReservesItsRevisionsUntilItIsWithdrawnAtAnySite() {
    a.part("c-hold", BOTH, event("hold", 2, "p1")).expect(202);
    a.write(event("hold", 2, "p2")).expect(409);
    a.write(event("hold", 1, "p0")).expect(200);
    assertThat(live(a, "hold")).containsExactly(event("hold", 1, "p0"));

    b.withdraw("c-hold").expect(200);

    a.write(event("hold", 2, "p2")).expect(200);
    b.part("c-hold", BOTH, event("hold", 1, "p1")).expect(409);
    b.withdraw("c-hold").expect(200);
    assertThat(live(a, "hold")).containsExactly(event("hold", 2, "p2"));
    assertThat(live(b, "hold")).isEmpty();
  }

  @Test
  void anUnescapedLastSlashWithdrawsNoOtherCorrection() {
    a.part("c-slash", BOTH, event("slash", 1, "p1")).expect(202);

    assertThat(a.withdraw("c-slash/").expect(400).error()).contains("%2F");

    a.withdraw("c-slash%2F").expect(200);
    b.part("c-slash", BOTH, event("slash", 1, "p1")).expect(200);
    TestCluster.eventually("the part is settled", () -> unsettledParts(a) == 0);
  }

  @Test
  void aWriteThatMatchesAWaitingPartIsStoredInItsOwnRight() {
    a.part("c-twin", BOTH, event("twin", 1, "p1")).expect(202);
    a.write(event("twin", 1, "p1")).expect(200);
    assertThat(live(a, "twin")).containsExactly(event("twin", 1, "p1"));

    a.withdraw("c-twin").expect(200);
    TestCluster.eventually("the part is settled", () -> unsettledParts(a) == 0);

    assertThat(live(a, "twin")).containsExactly(event("twin", 1, "p1"));
  }

  @Test
  void aPartThatDisagreesIsRefusedAndTheRightOneStillCompletes() {
    a.part("c-odd", BOTH, event("odd1", 1, "p1"), event("odd2", 1, "p1")).expect(202);

    b.part("c-odd", List.of("b"), event("odd1", 1, "p2")).expect(409);
    a.part("c-odd", BOTH, event("odd3", 1, "p1")).expect(409);
    a.part("c-odd", List.of("b"), event("odd3", 1, "p1")).expect(400);
    a.part("c-odd", List.of("a", "nowhere"), event("odd3", 1, "p1")).expect(400);
    a.part("c-odd", List.of("b", "a"), event("odd2", 1, "p1"), event("odd1", 1, "p1")).expect(202);
    b.part("c-odd", BOTH, event("odd1", 1, "p1")).expect(200);

    assertThat(live(a, "odd")).extracting(Event::id).containsExactlyInAnyOrder("odd1", "odd2");
    assertThat(live(b, "odd")).containsExactly(event("odd1", 1, "p1"));
  }

  @Test
  void loadsRunSideBySideOnAnyReplicaAndLoadingAgainChangesNothing() {
    List<List<Event>> files =
        IntStream.range(0, 6).mapToObj(i -> Events.many("par" + i + "-", i * 700 + 10)).toList();

    IntStream.range(0, 6)
        .parallel()
        .forEach(i -> cluster.at("a-" + (i % 3 + 1)).load(files.get(i)).expect(200));
    Reply again = a.load(files.getLast()).expect(200);

    assertThat(again.json().path("events").asLong()).isEqualTo(3510);
    assertThat(again.json().path("stored").asLong()).isZero();
    Set<Event> all = Set.copyOf(files.stream().flatMap(List::stream).toList());
    for (int i = 1; i <= 3; i++) {
      assertThat(live(cluster.at("a-" + i), "par").equals(all)).isTrue();
    }
  }

  @Test
  void aLoadThatIsCutShortOrConflictsSavesNothing() {
    a.write(event("half7999", 1, "someone else")).expect(200);
    byte[] stream = EventStream.encode(Events.many("half", 8000));

    assertThat(a.load(Arrays.copyOf(stream, stream.length - 1)).expect(400).error())
        .contains("cut short");
    assertThat(a.load(stream).expect(409).error()).contains("\"half7999\"");

    assertThat(live(a, "half")).containsExactly(event("half7999", 1, "someone else"));
    TestCluster.eventually("nothing is staged", () -> a.status().path("stagedLoads").asInt() == 0);
  }

  @Test
  void aLoadThatIsRefusedAfterItsPatientsWereNumberedLeavesNoNames() throws IOException {
    a.write(event("names7999", 1, "a lasting name")).expect(200);
    List<Event> events =
        IntStream.range(0, 8000)
            .mapToObj(i -> event("names" + i, 1, "refused name " + i % 50))
            .toList();

    a.load(events).expect(409);

    var backup = new StringBuilder();
    byte[] zipped = a.send("GET", "/v1/backup", "").expect(200).bytes();
    try (var zip = new ZipInputStream(new ByteArrayInputStream(zipped))) {
      while (zip.getNextEntry() != null) {
        backup.append(new String(zip.readAllBytes(), UTF_8));
      }
    }
    assertThat(backup.indexOf("a lasting name")).isPositive();
    assertThat(backup.indexOf("refused name")).isNegative();
  }

  @Test
  void aClientThatSendsItsWholeBodyFirstStillReadsAnEarlyRefusal() throws IOException {
    byte[] body = ("{\"events\": [{\"id\": true}," + " ".repeat(32 << 20) + "{}]}").getBytes(UTF_8);
    String head =
        "POST /v1/events HTTP/1.1\r\nHost: site\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n"
            .formatted(a.token(), body.length);

    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), a.url().getPort())) {
      socket.getOutputStream().write(head.getBytes(UTF_8));
      socket.getOutputStream().write(body);

      assertThat(socket.getInputStream().readNBytes(12)).asString(UTF_8).isEqualTo("HTTP/1.1 400");
    }
  }

  @Test
  void aLoadThatContradictsItselfEarlyIsRefusedForGood() {
    List<Event> events = new ArrayList<>(List.of(event("self0", 1, "someone else")));
    events.addAll(Events.many("self", 400_000));

    assertThat(a.load(events).expect(409).error()).contains("\"self0\"");
  }

  @Test
  void anExportIsAnEventFileByDefault() {
    a.write(new Event("csv,1", 2, false, "p1", "X:1", 86_400, 1.5, "U/L")).expect(200);

    assertThat(a.send("GET", "/v1/export", "").expect(200).latin1())
        .startsWith(
            "id,revision,deleted,patient,code,time,value,unit,end,tags,visit_key,row_codes\n")
        .contains("\"csv,1\",2,,p1,X:1,1970-01-02T00:00:00Z,1.5,U/L,,,,\n");
    a.export("no-such-snapshot").expect(404);
  }

  @Test
  void everyRouteNeedsAToken() {
    NodeClient stranger = new NodeClient(a.http(), a.url(), "wrong");

    stranger.write(event("token", 1, "p1")).expect(401);
    stranger.load(List.of()).expect(401);
    stranger.withdraw("c-token").expect(401);
    stranger.export().expect(401);
    stranger.send("GET", "/v1/backup", "").expect(401);
  }

  private static int unsettledParts(NodeClient replica) {
    return replica.status().required("unsettledParts").asInt();
  }

  private static Set<Event> live(NodeClient replica, String idPrefix) {
    return Set.copyOf(
        replica.export().events().stream().filter(e -> e.id().startsWith(idPrefix)).toList());
  }
}
