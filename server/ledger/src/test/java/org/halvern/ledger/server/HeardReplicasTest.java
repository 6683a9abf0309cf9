package org.halvern.ledger.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Collections2;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import org.halvern.ledger.wire.Testimony;
import org.halvern.node.LoopbackLayout;
import org.halvern.node.config.ClusterConfig;
import org.junit.jupiter.api.Test;

class HeardReplicasTest {
  @Test
  void everySiteMustBeHeardThroughAMajority() throws IOException {
    ClusterConfig cluster = LoopbackLayout.plan(List.of("a", "b"), 3, 3, 1);

    assertThat(unheardSites(cluster, Set.of("a-1", "a-3", "b-2", "b-3"))).isEmpty();
    assertThat(unheardSites(cluster, Set.of("a-1", "a-2", "a-3", "b-1"))).containsExactly("b");
  }

  /** One may have lagged and the other gone back with the ledger, so only the third has a write. */
  @Test
  void twoReplicasThatHaveRestartedDoNotConfirmTheirSite() throws IOException {
    ClusterConfig cluster = LoopbackLayout.plan(List.of("a"), 3, 1, 1);
    Testimony restarted = Testimony.newBuilder().setCounts(true).setMayHaveForgotten(true).build();
    HeardReplicas heard =
        new HeardReplicas(
            cluster,
            Maps.toMap(cluster.replicas("a").subList(0, 2), _ -> restarted),
            _ -> List.of());

    assertThat(heard.confirm("a", Set.of("a-1", "a-2")))
        .as("the site is confirmed without its silent replica")
        .isFalse();
  }

  /** One may hold a write without its mark, which only an election brings to light. */
  @Test
  void threeThatHaveRestartedConfirmItOnceOneLeads() throws IOException {
    ClusterConfig cluster = LoopbackLayout.plan(List.of("a"), 3, 1, 1);
    Testimony restarted =
        Testimony.newBuilder().setCounts(true).setKnowsFloor(false).setNeedsLeader(true).build();
    var said = new HashMap<>(Maps.toMap(cluster.replicas("a"), _ -> restarted));
    HeardReplicas heard = new HeardReplicas(cluster, said, _ -> List.of());
    Set<String> all = Set.of("a-1", "a-2", "a-3");
    assertThat(heard.confirm("a", all)).isFalse();

    said.put(cluster.replicas("a").getFirst(), restarted.toBuilder().setLeadsAt(7).build());

    assertThat(heard.confirm("a", all)).isTrue();
    assertThat(heard.leadersPosition("a")).hasValue(7);
  }

  @Test
  void theAdviceNamesTheLedgerNodeAndNoReplicaThatIsUp() throws IOException {
    assertThat(allButAReplacedOne().adviceOn(List.of("a"), List.of("ledger-3")))
        .endsWith("; start ledger-3")
        .doesNotContain("most replicas");
  }

  private static HeardReplicas allButAReplacedOne() throws IOException {
    ClusterConfig cluster = LoopbackLayout.plan(List.of("a"), 3, 3, 1);
    return new HeardReplicas(
        cluster,
        Maps.toMap(cluster.nodes(), _ -> Testimony.getDefaultInstance()),
        _ -> List.of("a-1", "a-2", "replaced", "a-3"));
  }

  private static List<String> unheardSites(ClusterConfig cluster, Set<String> answered) {
    HeardReplicas heard =
        new HeardReplicas(
            cluster,
            Maps.toMap(
                Collections2.filter(cluster.nodes(), node -> answered.contains(node.name())),
                _ -> Testimony.getDefaultInstance()),
            _ -> List.of());
    return cluster.sites().stream().filter(site -> !heard.meetEveryQuorum(site)).toList();
  }
}
