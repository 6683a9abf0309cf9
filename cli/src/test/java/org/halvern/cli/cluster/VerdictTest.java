package org.halvern.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.halvern.node.Problem;
import org.halvern.node.Problem.Cause;
import org.halvern.node.Problem.Effect;
import org.halvern.node.config.HostConfig;
import org.halvern.node.config.Layout;
import org.halvern.node.config.NodeConfig;
import org.halvern.node.http.Json;
import org.junit.jupiter.api.Test;

/** What {@link ClusterHealth} makes of nodes' problems. */
class VerdictTest {
  private static final Problem FULL = new Problem(Cause.DISK, "full");
  private static final Problem CUT_OFF = new Problem(Cause.UNREACHABLE, Effect.STOPS_NODE, "cut");
  private static final Problem SITE_DOWN =
      new Problem(Cause.UNREACHABLE, Effect.STOPS_QUERIES, "down");
  private static final Problem FOREIGN = new Problem(Cause.MISMATCH, "it holds site b's data");

  @Test
  void fullDisksStopAGroupOnlyAsAMajority() throws IOException {
    assertThat(health(Map.of("a-2", FULL)).serves()).isTrue();
    assertThat(health(Map.of("a-2", FULL)).isWell()).isFalse();
    for (String group : List.of("a", "ledger")) {
      ClusterHealth health = health(Map.of(group + "-2", FULL, group + "-3", FULL));
      assertThat(health.serves()).isFalse();
      assertThat(health.problems().getFirst()).contains("1 of 3 nodes serving with room");
    }
  }

  @Test
  void oneGatewayIsEnough() throws IOException {
    assertThat(health(Map.of("gateway-1", CUT_OFF)).serves()).isTrue();
    assertThat(health(Map.of("gateway-1", CUT_OFF, "gateway-2", CUT_OFF)).serves()).isFalse();
  }

  @Test
  void aSiteThatIsDownDoesNotHoldUpTheRestartOfGateways() throws IOException {
    ClusterHealth health = health(Map.of("gateway-1", SITE_DOWN));
    assertThat(health.serves()).isFalse();
    assertThat(health.isWhole()).isTrue();
  }

  @Test
  void noNodeIsRestartedWhileAnotherOfItsGroupIsCutOff() throws IOException {
    List<NodeReport> ledger =
        health(Map.of("ledger-3", CUT_OFF)).reports().stream()
            .filter(report -> report.node().name().startsWith("ledger"))
            .toList();

    assertThat(new ClusterHealth(ledger).canSpare(ledger.getFirst().node())).isFalse();
    assertThat(new ClusterHealth(ledger).canSpare(ledger.getLast().node())).isTrue();
  }

  @Test
  void nodesThatRefusedToStartSayWhyAndAreNotWaitedFor() throws IOException {
    ClusterHealth health =
        health(Map.of("a-1", FOREIGN, "a-2", FOREIGN, "a-3", FOREIGN, "gateway-1", SITE_DOWN));
    assertThat(health.awaitsAdmin()).isTrue();
    assertThat(health.problems())
        .contains("a-1, a-2, a-3: " + FOREIGN.text())
        .noneMatch(line -> line.contains("halvern up"));
  }

  @Test
  void aRetiredSiteThatIsStillConfiguredIsNoOutage() throws IOException {
    ClusterHealth health = health(Map.of("a-1", FOREIGN, "a-2", FOREIGN, "a-3", FOREIGN));
    health.reports().stream()
        .filter(report -> report.node().name().equals("ledger-1"))
        .forEach(leader -> ((ObjectNode) leader.said()).putArray("retiredSites").add("a"));

    assertThat(health.isWell()).isTrue();
    assertThat(health.problems()).singleElement().asString().startsWith("a-1, a-2, a-3: retired");
  }

  @Test
  void mixedReleasesAreNamedAndAreNoProblem() throws IOException {
    ClusterHealth health = health(Map.of());
    health.reports().forEach(report -> ((ObjectNode) report.said()).put("release", "0.4.0"));
    assertThat(health.notes()).isEmpty();

    health.reports().stream()
        .filter(report -> report.node().name().equals("a-2"))
        .forEach(report -> ((ObjectNode) report.said()).put("release", "0.5.0"));
    assertThat(health.notes()).singleElement().asString().contains("0.4.0 on ", "; 0.5.0 on a-2.");
    assertThat(health.problems()).isEmpty();
  }

  private static ClusterHealth health(Map<String, Problem> problems) throws IOException {
    var layout = new Layout((_, _) -> List.of(HostConfig.loopback()), _ -> 1, Path.of("data"));
    List<NodeConfig> nodes = layout.cluster(new Layout.Shape(List.of("a"), 3, 3, 2), false).nodes();
    return new ClusterHealth(
        nodes.stream().map(node -> report(node, problems.get(node.name()))).toList());
  }

  private static NodeReport report(NodeConfig node, Problem problem) {
    if (FOREIGN.equals(problem)) {
      return new NodeReport(
          node,
          NodeReport.STOPPED,
          OptionalLong.empty(),
          MissingNode.getInstance(),
          Optional.of(problem));
    }
    ObjectNode said = Json.MAPPER.createObjectNode().put("leader", node.name().endsWith("-1"));
    if (problem != null) {
      said.putArray("problems").add(problem.text());
      said.putArray("causes")
          .addObject()
          .put("cause", Problem.label(problem.cause()))
          .put("effect", Problem.label(problem.effect()));
    }
    return new NodeReport(node, "serving", OptionalLong.of(1), said, Optional.empty());
  }
}
