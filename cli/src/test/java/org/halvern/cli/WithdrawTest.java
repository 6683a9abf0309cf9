package org.halvern.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.halvern.cli.common.ExitCode;
import org.halvern.client.Answer;
import org.halvern.client.Correction;
import org.halvern.client.QueryRequest;
import org.halvern.model.Event;
import org.halvern.node.Deadline;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** One patient is hidden and one erased, while sites and the ledger fail. */
final class WithdrawTest {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--sites", "a,b,c", "--replicas", 1, "--ledgers", 1, "--gateways", 1);

  /** In the erased patient's pseudonym, and in the ids, codes, units and tags of their events. */
  private static final String SECRET = "Zq7xKw";

  private static final String ERASED = "pt" + SECRET;

  @Test
  void neitherComesBack() throws Exception {
    Path extract = storeTheirEventsInEveryWay();
    String pinned = ask(null).snapshotId();
    CLUSTER.run("snapshots pin", pinned).succeeded();
    Path backup = CLUSTER.file("none", "").resolveSibling("b.zip");
    CLUSTER.run("backup", "--site", "b", backup).succeeded();
    assertThat(holders()).hasSizeGreaterThan(3);

    CLUSTER.kill(List.of(CLUSTER.node("c-1")));
    String strangers =
        IntStream.range(0, 110_000).mapToObj(n -> "x" + n + "\n").collect(Collectors.joining());
    CLUSTER
        .run("withdraw", "-f", CLUSTER.file("list", "\uFEFFhidden \r\n\r\n" + strangers))
        .succeeded();
    assertThat(CLUSTER.run("withdraw", "--erase", ERASED).expect(ExitCode.INCOMPLETE).out())
        .contains("Not confirmed by c,");
    // The ledger's tables keep the names of c until it is back. Compression mostly hides that.
    assertThat(holdersButTotals())
        .filteredOn(
            file -> !(file.startsWith(folderOf("ledger-1")) && file.toString().endsWith(".sst")))
        .isNotEmpty()
        .allMatch(file -> file.startsWith(folderOf("c-1")));
    assertThat(((Answer.Incomplete) ask(pinned)).certainMembers()).containsExactly("stays");

    // Only the site that was told nothing meets the new ledger.
    CLUSTER.kill(List.of(CLUSTER.node("a-1"), CLUSTER.node("b-1"), CLUSTER.node("ledger-1")));
    TestCluster.delete(folderOf("ledger-1"));
    start("c-1");
    CLUSTER.run("rebuild-ledger").succeeded();
    assertThat(((Answer.Incomplete) ask(null)).certainMembers()).isEmpty();
    CLUSTER.run("up").succeeded();
    assertThat(members()).containsExactly("stays");
    CLUSTER.run("withdraw", "--erase", ERASED).succeeded();
    assertThat(holdersButTotals()).isEmpty();
    CLUSTER.run("withdraw", "--undo", "hidden", ERASED).expect(ExitCode.FAILED);
    CLUSTER.run("verify", "\"*\"").succeeded();

    // Late copies: neither is a conflict, and the moved event does not go back to its old patient.
    CLUSTER.client().write("a", List.of(event("moved", 1, "stays", "MOVED")));
    CLUSTER.client().write("a", List.of(event("moved", 2, ERASED, "MOVED")));
    CLUSTER.client().write("a", List.of(event("later", 1, "stays", "MOVED")));
    CLUSTER.client().write("a", List.of(event("later", 2, ERASED, "MOVED")));
    CLUSTER
        .client()
        .writePart(
            "b",
            List.of(event(SECRET, 1, ERASED, SECRET)),
            new Correction("waits", List.of("a", "b")));
    assertThat(CLUSTER.run("query", "\"MOVED\"").out()).startsWith("0 ");
    assertThat(CLUSTER.run("export", "--site", "a").succeeded().out()).doesNotContain(SECRET);
    CLUSTER.run("load", "--site", "b", "--source", "lab", "--replace", extract).succeeded();
    assertThat(members()).containsExactly("stays");
    awaitTrue(() -> holders().isEmpty());

    CLUSTER.kill(List.of(CLUSTER.node("b-1")));
    TestCluster.delete(folderOf("b-1"));
    CLUSTER.run("restore", "--site", "b", backup).succeeded();
    start("b-1");
    CLUSTER.run("accept-loss", "--site", "b").succeeded();
    assertThat(members()).containsExactly("stays");
    awaitTrue(() -> holders().isEmpty());

    CLUSTER.run("withdraw", "--undo", "hidden").succeeded();
    assertThat(members()).containsExactlyInAnyOrder("stays", "hidden");
  }

  /** In tails, in a segment beside others, as a correction, and in a part that waits. */
  private static Path storeTheirEventsInEveryWay() throws IOException {
    for (String site : List.of("a", "b", "c")) {
      CLUSTER
          .client()
          .write(
              site,
              List.of(
                  event("1", 1, "stays", "A"),
                  event("2", 1, "hidden", "A"),
                  event(SECRET, 1, ERASED, SECRET)));
    }
    CLUSTER.client().write("a", List.of(event("moved", 1, "stays", "MOVED")));
    CLUSTER.client().write("a", List.of(event("moved", 2, ERASED, "MOVED")));
    CLUSTER
        .client()
        .writePart(
            "a",
            List.of(event("part", 2, ERASED, SECRET)),
            new Correction("waits", List.of("a", "b")));
    String rows =
        IntStream.range(0, 20_000)
            .mapToObj(
                n ->
                    n % 2 == 0
                        ? "s%d,1,stays,LAB,2024-01-01,%d,mg,\n".formatted(n, n)
                        : "%2$s%1$d,1,pt%2$s,%2$s,2024-01-01,%1$d,%2$s,k=%2$s\n"
                            .formatted(n, SECRET))
            .collect(Collectors.joining());
    Path extract =
        CLUSTER.file(
            "lab.csv",
            "id,revision,patient,code,time,value,unit,tags\n%ssecond,2,%s,A,2024-01-01,,,\n"
                .formatted(rows, ERASED));
    CLUSTER.run("load", "--site", "b", "--source", "lab", extract).succeeded();
    return extract;
  }

  private static Event event(String id, int revision, String patient, String code) {
    return new Event(id, revision, false, patient, code, 0, Double.NaN, "");
  }

  /** It cannot serve yet, so the command is not asked to succeed. */
  private static void start(String node) {
    var _ = CLUSTER.run("up", "--node", node, "--timeout", 1);
  }

  private static Answer ask(String snapshot) {
    return CLUSTER.client().query(QueryRequest.of("\"*\"").withMembers().atSnapshot(snapshot));
  }

  private static List<String> members() throws Exception {
    awaitTrue(() -> ask(null) instanceof Answer.Complete);
    return ((Answer.Complete) ask(null)).members();
  }

  private static void awaitTrue(Callable<Boolean> condition) throws Exception {
    Deadline end = Deadline.after(Duration.ofMinutes(3));
    while (!condition.call()) {
      assertThat(end.passed()).as("out of time; the secret is in %s", holders()).isFalse();
      Thread.sleep(300);
    }
  }

  private static Path folderOf(String node) {
    return CLUSTER.directory().dataDir(CLUSTER.node(node));
  }

  /** A gateway keeps the sites' codes until they next list them. */
  private static List<Path> holdersButTotals() throws IOException {
    return holders().stream().filter(file -> !file.getParent().endsWith("totals")).toList();
  }

  /** Among the files of all nodes. */
  private static List<Path> holders() throws IOException {
    try (Stream<Path> files = Files.walk(folderOf("a-1").getParent())) {
      return files.filter(Files::isRegularFile).filter(WithdrawTest::holdsTheSecret).toList();
    } catch (UncheckedIOException e) {
      if (e.getCause() instanceof NoSuchFileException) {
        return holders();
      }
      throw e;
    }
  }

  private static boolean holdsTheSecret(Path file) {
    try {
      return Files.readString(file, ISO_8859_1).contains(SECRET);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
