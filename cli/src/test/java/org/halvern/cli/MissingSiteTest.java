package org.halvern.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.halvern.cli.cluster.NodeProcesses;
import org.halvern.cli.common.ExitCode;
import org.halvern.client.Answer;
import org.halvern.client.Correction;
import org.halvern.client.HalvernClient;
import org.halvern.client.QueryRequest;
import org.halvern.model.Event;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What an answer says without a site, and how it finishes once the site is back. */
class MissingSiteTest {
  private static final String QUERY = "\"A\" THEN \"B\"";

  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--sites=a,b", "--replicas=1", "--ledgers=1", "--gateways=1");

  @Test
  void theBoundCoversLaterWritesAndWaitingPartsAndTheWaitEndsOnItsSnapshot() throws Exception {
    HalvernClient client = CLUSTER.client();
    client.write("a", events("A", 0, 40, 0));
    client.write("a", events("B", 38, 40, 9));
    client.write("b", events("OTHER", 0, 400, 0));
    client.write("b", events("B", 0, 5, 9));
    Correction correction = new Correction("c", List.of("a", "b"));
    client.writePart("b", events("B", 5, 8, 9), correction);
    client.write("b", events("OTHER", 400, 401, 0));
    CLUSTER.run("codes").succeeded();

    CLUSTER.kill(List.of(CLUSTER.node("gateway-1")));
    client.write("b", events("B", 8, 15, 9));
    CLUSTER.kill(List.of(CLUSTER.node("b-1")));
    client.writePart("a", events("OTHER", 0, 1, 0), correction);
    new NodeProcesses(CLUSTER.directory(), CLUSTER.config()).start(CLUSTER.node("gateway-1"));

    var known =
        (Answer.Incomplete) client.query(QueryRequest.of(QUERY).withTimeout(Duration.ofMinutes(1)));
    assertThat(List.of(known.certainCount(), known.maxCount(), known.undeterminedCount()))
        .containsExactly(2L, 17L, 399L);
    var undone = (Answer.Incomplete) client.query(QueryRequest.of("\"A\" AND NOT \"B\""));
    assertThat(List.of(undone.certainCount(), undone.reachableCount())).containsExactly(0L, 38L);
    assertThat(undone.maxCount()).isBetween(23L, 48L);
    Run givenUp = CLUSTER.run("query", "--wait=1s", QUERY);
    assertThat(givenUp.exitCode()).isEqualTo(ExitCode.INCOMPLETE);
    assertThat(givenUp.err()).contains("Waiting for b").contains("from 2 to 17 patients");

    CountDownLatch waiting = new CountDownLatch(1);
    var finished =
        CompletableFuture.supplyAsync(
            () ->
                client.query(
                    QueryRequest.of(QUERY).withWait(Duration.ofMinutes(2)),
                    _ -> waiting.countDown()),
            Thread::startVirtualThread);
    Path table = CLUSTER.file("unused", "").resolveSibling("cohort.csv");
    var exported =
        CompletableFuture.supplyAsync(
            () ->
                CLUSTER.run(
                    "cohort", "--wait=2m", "--snapshot", known.snapshotId(), "--out", table, QUERY),
            Thread::startVirtualThread);
    assertThat(waiting.await(1, TimeUnit.MINUTES)).isTrue();
    client.write("a", events("B", 30, 38, 9));
    CLUSTER.kill(List.of(CLUSTER.node("gateway-1")));
    CLUSTER.run("up").succeeded();

    assertThat(finished.get().requireComplete().count()).isEqualTo(17);
    exported.get().succeeded();
    assertThat(Files.readAllLines(table)).hasSize(1 + 17);
    Run explained = CLUSTER.run("query", "--explain", QUERY).succeeded();
    assertThat(explained.out())
        .contains("25 patients")
        .contains("\"A\", \"B\": holders and")
        .containsPattern("\\n +1 +[0-9.]+ +401 ");

    anAnswerHasNoUpperBoundAfterTheLedgerRestartsAndStillFinishes(client);
  }

  private static void anAnswerHasNoUpperBoundAfterTheLedgerRestartsAndStillFinishes(
      HalvernClient client) throws Exception {
    CLUSTER.kill(List.of(CLUSTER.node("b-1"), CLUSTER.node("ledger-1")));
    new NodeProcesses(CLUSTER.directory(), CLUSTER.config()).start(CLUSTER.node("ledger-1"));

    CompletableFuture<Answer.Incomplete> first = new CompletableFuture<>();
    var finished =
        CompletableFuture.supplyAsync(
            () ->
                client.query(
                    QueryRequest.of(QUERY).withWait(Duration.ofMinutes(2)), first::complete),
            Thread::startVirtualThread);
    assertThat(first.get(1, TimeUnit.MINUTES).isBounded()).isFalse();
    Run givenUp = CLUSTER.run("query", "--wait=1s", QUERY);
    assertThat(givenUp.err()).contains("for certain, and may have any number more");
    assertThat(givenUp.out()).contains("ask again with --snapshot").doesNotContain("At most");
    CLUSTER.run("up").succeeded();

    assertThat(finished.get().requireComplete().count()).isEqualTo(25);
    assertThat(finished.get().snapshotId()).isEqualTo(first.get().snapshotId());
  }

  private static List<Event> events(String code, int from, int to, long time) {
    return IntStream.range(from, to)
        .mapToObj(i -> new Event(code + i, 1, false, "p" + i, code, time, Double.NaN, ""))
        .toList();
  }
}
