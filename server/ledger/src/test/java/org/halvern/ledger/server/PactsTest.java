package org.halvern.ledger.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.ledger.server.LedgerCluster.GATEWAY;
import static org.halvern.ledger.server.LedgerCluster.await;
import static org.halvern.ledger.server.LedgerCluster.others;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.halvern.ledger.wire.LedgerMethods;
import org.halvern.ledger.wire.Nothing;
import org.halvern.ledger.wire.Testimony;
import org.halvern.model.Refusal;
import org.halvern.node.Node;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two ledger nodes go on without the third, and then one of the two fails. */
@Timeout(180)
class PactsTest {
  @TempDir Path folder;
  private LedgerCluster cluster;
  private String leader;
  private String partner;
  private String absent;
  private long pact;

  @BeforeEach
  void makeAPact() throws IOException {
    cluster = new LedgerCluster(folder, List.of("a", "b"));
    cluster.site("a").write();
    absent = others(cluster.leader()).getFirst();
    await(() -> LedgerCluster.LEDGERS.stream().allMatch(node -> testimonyOf(node).getCounts()));
    cluster.isolate(absent);
    await(() -> answers(GATEWAY) && others(absent).stream().allMatch(this::hasPactWithoutAbsent));
    leader = cluster.leader();
    partner = others(leader, absent).getFirst();
    pact = testimonyOf(leader).getPact().getNumber();
  }

  @AfterEach
  void stop() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aDeadSiteHoldsUpNoElectionAndAPinSurvivesARollback(boolean ofTheLeader) throws IOException {
    List.of("b-1", absent).forEach(cluster::stop);
    String restarted = ofTheLeader ? leader : partner;
    cluster.stop(restarted);
    Map<Path, byte[]> beforeThePin = Disks.read(cluster.dataDir(restarted));
    awaitNoLeader(others(absent, restarted).getFirst());
    cluster.restart(restarted);
    await(() -> answers(GATEWAY));
    String pinned = cluster.newest().id();
    pinAt(restarted, pinned);

    cluster.stop(restarted);
    awaitNoLeader(others(absent, restarted).getFirst());
    Disks.rollBack(cluster.dataDir(restarted), beforeThePin);
    cluster.restart(restarted);

    awaitPin(pinned);
    cluster.restart("b-1");
    await(() -> cluster.status(cluster.leader()).path("missingSites").toString().equals("{}"));
  }

  @Test
  void itsHoldersEndItWithoutTheSitesOnceTheThirdIsBack() {
    List.of("a-1", "b-1").forEach(cluster::stop);
    cluster.heal();
    await(() -> answers(GATEWAY) && !testimonyOf(leader).hasPact());

    assertThat(testimonyOf(partner).getSeen().getEndedPact()).isGreaterThanOrEqualTo(pact);
  }

  @Test
  void nothingIsAcknowledgedBehindAHoldersBackUntilMostSitesKnow() throws IOException {
    cluster.stop("b-1");
    cluster.stop(partner);
    cluster.heal();

    await(
        () -> {
          assertThat(answers(GATEWAY)).as("the ledger answers").isFalse();
          return statusOf(others(partner)).contains("other nodes; start " + partner);
        });

    cluster.restart("b-1");
    await(() -> answers(GATEWAY));
  }

  /** Only the ledger knows of the pin, so no mark shows that the pair lacks it. */
  @Test
  void aHolderThatMissedTheEndDoesNotVouchForARolledBackNode() throws IOException {
    String pinned = cluster.newest().id();
    cluster.stop(GATEWAY);
    cluster.stop(leader);
    Map<Path, byte[]> underThePact = Disks.read(cluster.dataDir(leader));
    cluster.isolate(partner);
    cluster.restart(leader);
    pinAt(absent, pinned);

    List.of(leader, absent, "a-1", "b-1").forEach(cluster::stop);
    Disks.rollBack(cluster.dataDir(leader), underThePact);
    cluster.restart("a-1");
    cluster.heal();
    cluster.restart(leader);
    await(
        () -> {
          assertThat(statusOf(others(absent))).doesNotContain("\"leader\":true");
          return others(absent).stream()
              .allMatch(node -> statusOf(List.of(node)).contains("sites [b]; start " + absent));
        });

    cluster.restart(absent);
    awaitPin(pinned);
  }

  private boolean hasPactWithoutAbsent(String node) {
    Testimony own = testimonyOf(node);
    return own.getPact().getHoldersList().equals(others(absent))
        && own.getSeen().getEndedPact() < own.getPact().getNumber();
  }

  private Testimony testimonyOf(String name) {
    Node node = cluster.node(name);
    return node.rpcClient()
        .callDirect(
            node.self(),
            LedgerMethods.TESTIFY,
            Nothing.getDefaultInstance(),
            Duration.ofSeconds(30))
        .join();
  }

  private boolean answers(String caller) {
    try {
      return cluster.client(caller).reach().getPosition() > 0;
    } catch (Refusal unavailable) {
      return false;
    }
  }

  private void pinAt(String node, String id) {
    await(
        () -> {
          try {
            return cluster.http(node, "PUT", "/v1/admin/pins/" + id, "{}").statusCode() == 200;
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  private void awaitPin(String id) throws IOException {
    await(() -> answers("a-1"));
    assertThat(cluster.http(cluster.leader(), "GET", "/v1/admin/ledger", "").body())
        .contains("\"snapshot\":\"" + id);
  }

  private void awaitNoLeader(String survivor) {
    await(() -> !cluster.status(survivor).path("leader").asBoolean());
  }

  private String statusOf(List<String> nodes) {
    return nodes.stream().map(cluster::status).toList().toString();
  }
}
