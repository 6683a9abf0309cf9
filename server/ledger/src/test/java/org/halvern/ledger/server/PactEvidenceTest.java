package org.halvern.ledger.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.halvern.ledger.wire.Pact;
import org.halvern.ledger.wire.Seatings;
import org.halvern.ledger.wire.Seats;
import org.halvern.ledger.wire.Testimony;
import org.halvern.node.LoopbackLayout;
import org.halvern.node.config.ClusterConfig;
import org.halvern.node.config.NodeConfig;
import org.halvern.replication.Mark;
import org.halvern.replication.Seating;
import org.junit.jupiter.api.Test;

class PactEvidenceTest {
  private static final List<String> SITES = List.of("a", "b", "c", "d");
  private static final Pact PACT =
      Pact.newBuilder()
          .setNumber(7)
          .addAllHolders(List.of("ledger-1", "ledger-2"))
          .addAllSites(SITES)
          .build();

  private final ClusterConfig cluster;
  private final Map<String, Testimony.Builder> heard = new HashMap<>();

  PactEvidenceTest() throws IOException {
    cluster = LoopbackLayout.plan(List.of("a", "b", "c", "d", "added"), 3, 3, 1);
  }

  @Test
  void noSitesCanEndAPactWhileOthersVouchForIt() {
    Set<String> sites = Set.copyOf(cluster.sites());
    for (Set<String> told : Sets.powerSet(sites)) {
      heard.clear();
      hear(told);
      boolean ends = evidence().allowsEnding(PACT);
      hearThePairAnd(Sets.difference(sites, told));
      assertThat(vouches()).as("with %s on the other side", told).isNotEqualTo(ends);
    }
  }

  @Test
  void eachConditionIsNeeded() {
    Map<String, Runnable> flaws =
        Map.of(
            "both restarted", () -> heard.get("ledger-2").setCounts(false),
            "the unbroken node is no holder", () -> heard.put("ledger-3", heard.remove("ledger-2")),
            "the holder is ahead", () -> heard.get("ledger-2").getSeatsBuilder().setLastIndex(10),
            "the holder shows no log", () -> heard.get("ledger-2").clearSeats(),
            "the holder knows of the end",
                () -> heard.get("ledger-2").getSeenBuilder().setEndedPact(7),
            "a replica knows of a later end",
                () -> heard.get("a-1").getSeenBuilder().setEndedPact(8),
            "a site has a minority", () -> heard.remove("b-2"));
    flaws.forEach(
        (name, flaw) -> {
          hearThePairAnd(Set.of("a", "b"));
          assertThat(vouches()).isTrue();
          flaw.run();
          assertThat(vouches()).as(name).isFalse();
        });
  }

  private void hearThePairAnd(Set<String> sites) {
    heard.clear();
    hear(sites);
    Seats seats =
        Seatings.encode(new Seating(Set.of(Set.copyOf(LedgerCluster.LEDGERS)), 1, 9, Mark.START));
    heard.put("ledger-1", Testimony.newBuilder().setPact(PACT).setSeats(seats));
    heard.put("ledger-2", Testimony.newBuilder().setSeats(seats).setCounts(true));
  }

  private void hear(Set<String> sites) {
    for (String site : sites) {
      heard.put(site + "-1", Testimony.newBuilder());
      heard.put(site + "-2", Testimony.newBuilder());
    }
  }

  private boolean vouches() {
    return evidence().vouchesFor(cluster.node("ledger-1").orElseThrow());
  }

  private PactEvidence evidence() {
    Map<NodeConfig, Testimony> answers = new HashMap<>();
    heard.forEach(
        (name, testimony) -> answers.put(cluster.node(name).orElseThrow(), testimony.build()));
    return new PactEvidence(new HeardReplicas(cluster, answers, _ -> List.of()));
  }
}
