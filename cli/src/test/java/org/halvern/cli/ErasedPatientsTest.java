package org.halvern.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.halvern.cli.cluster.NodeProcesses;
import org.halvern.node.config.NodeConfig;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A site and a gateway must rank patients alike, though some ordinals have lost their names. */
class ErasedPatientsTest {
  private static final int PATIENTS = 3000;

  private static final IntPredicate ERASED = i -> i >= 1000 && i < 2000;

  private final TestCluster cluster = new TestCluster();

  @AfterEach
  void stop() throws InterruptedException {
    cluster.stop();
  }

  @Test
  void answersStayExactAfterAnErasureAlsoFromARebuiltReplica() throws Exception {
    cluster.useFreshFolder(ErasedPatientsTest.class);
    System.setProperty(
        NodeProcesses.EXTRA_OPTIONS,
        System.getProperty(NodeProcesses.EXTRA_OPTIONS)
            + " -Dhalvern.replication.checkpointBytes=4096");
    cluster
        .run("up", "--sites", "a,b", "--replicas", 3, "--ledgers", 3, "--gateways", 1)
        .succeeded();
    load("b", "all", "B", _ -> true);
    load("a", "first", "A", i -> i < 1000);
    load("a", "misplaced", "A", ERASED);
    load("a", "last", "A", i -> i >= 2000);
    assertCohort(_ -> true);

    cluster.run("unload", "--site", "a", "--source", "misplaced").succeeded();
    cluster.run("snapshots expire", "--older-than", 0, "--force").succeeded();
    Path backup = cluster.directory().root().resolve("a.zip");
    cluster.run("backup", "--site", "a", backup).succeeded(); // It finishes the erasure first.
    assertCohort(ERASED.negate());

    IntPredicate returned = ERASED.and(i -> i % 2 == 0);
    load("a", "returned", "A", returned);
    assertThat(cluster.run("snapshots show").succeeded().out()).containsPattern("a: .* 3,?500 pat");
    assertCohort(ERASED.negate().or(returned));

    NodeConfig rebuilt = cluster.node("a-3");
    cluster.kill(List.of(rebuilt));
    TestCluster.delete(cluster.directory().dataDir(rebuilt));
    cluster.run("up").succeeded();
    assertThat(log("a-3")).contains("catches up from a checkpoint");
    cluster.kill(List.of(cluster.node("a-1"), cluster.node("a-2")));
    assertCohort(ERASED.negate().or(returned));

    for (NodeConfig node : cluster.config().nodes()) {
      assertThat(log(node.name())).doesNotContain("contents differ", "could not take a digest");
    }
  }

  private String log(String node) throws IOException {
    return Files.readString(cluster.directory().root().resolve("logs/" + node + ".log"));
  }

  private void load(String site, String source, String code, IntPredicate who) throws IOException {
    String rows =
        patients(who).stream()
            .map(p -> "%s,%s,2020-01-0%d\n".formatted(p, code, code.equals("A") ? 1 : 2))
            .collect(Collectors.joining("", "patient,code,time\n", ""));
    Path file = cluster.file(source + ".csv", rows);
    cluster.run("load", "--site", site, "--source", source, file).succeeded();
  }

  private void assertCohort(IntPredicate hasA) {
    assertThat(members("\"A\" THEN \"B\"")).isEqualTo(patients(hasA));
    assertThat(members("\"B\" AND NOT \"A\"")).isEqualTo(patients(hasA.negate()));
  }

  private static Set<String> patients(IntPredicate who) {
    return IntStream.range(0, PATIENTS)
        .filter(who)
        .mapToObj(i -> "p" + i)
        .collect(Collectors.toSet());
  }

  private Set<String> members(String query) {
    JsonNode answer = cluster.run("query", "--json", "--members", query).succeeded().json();
    return answer
        .required("members")
        .valueStream()
        .map(JsonNode::asText)
        .collect(Collectors.toSet());
  }
}
