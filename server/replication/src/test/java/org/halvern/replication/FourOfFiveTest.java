package org.halvern.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.replication.TestGroup.await;
import static org.halvern.replication.TestGroup.never;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.halvern.replication.files.Disk;
import org.halvern.replication.state.Tuning;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Five replicas that have all restarted, with one of them dead and no witness to ask. */
class FourOfFiveTest {
  private static final List<String> ALL_BUT_A = List.of("b", "c", "d", "e");

  @TempDir Path root;
  private TestGroup group;
  private String idOfB;

  @BeforeEach
  void foundAndCopyB() throws IOException {
    group = TestGroup.found(root, 5, Tuning.DEFAULT);
    group.write(1);
    group.awaitAgreement();
    idOfB = group.memberId("b");
    group.kill("b");
    Mishaps.copy(group.dataDir("b"), root.resolve("copy"));
    group.start("b");
    group.kill("d", "e");
  }

  @AfterEach
  void stop() {
    group.close();
  }

  @Test
  void fourKeepAWriteThatOnlyOneOfThemStillHolds() throws IOException {
    group.write(3);
    stopAllAndRollBackB();

    group.start("b", "d", "e");
    never("three lead without the write", group::hasLeader);
    group.start("c");

    group.write(1);
    group.awaitAgreement();
    group.start("a");
    group.awaitAgreement();
  }

  @Test
  void aWitnessThatWasNotToldOfAWriteDoesNotStandInForTheFourth() throws IOException {
    Mark floor = group.floor.get();
    group.write(3);
    stopAllAndRollBackB();
    group.floor.set(floor);
    group.witnessCutOff = false;

    group.start("b", "d", "e");
    never("three lead without the write", group::hasLeader);
    group.start("c");

    group.write(1);
    group.awaitAgreement();
  }

  @Test
  void anEmptyReplicaIsNotOneOfTheFour() throws IOException {
    group.write(3);
    stopAllAndRollBackB();
    Disk.delete(group.dataDir("c"));

    group.start(ALL_BUT_A);

    never("they lead without the write", group::hasLeader);
    group.start("a");
    group.write(1);
    group.awaitAgreement();
  }

  /**
   * The witness may think the group unbroken, on the word of a fifth that is not among the four.
   */
  @Test
  void fourAskTheWitnessInFullSinceTwoMayHaveForgotten() throws IOException {
    group.write(1);
    stopAllAndRollBackB();
    AtomicBoolean wasSparedAtOnce = new AtomicBoolean();
    // A later election has an unbroken majority.
    group.onBriefQuestion =
        () -> {
          if (ALL_BUT_A.stream()
              .noneMatch(node -> group.network.standingOf(node).hasFirstHeard())) {
            wasSparedAtOnce.set(true);
          }
        };

    group.start(ALL_BUT_A);

    group.write(1);
    assertThat(wasSparedAtOnce).isFalse();
  }

  @Test
  void noneOfTheFourLeadsBeforeTheWitnessHasAgreed() throws IOException {
    group.write(1);
    stopAllAndRollBackB();
    group.refusesFourOfFive = true;

    group.start(ALL_BUT_A);

    never(
        "one has sent its log",
        () -> ALL_BUT_A.stream().anyMatch(node -> group.network.standingOf(node).hasFirstHeard()));
    group.refusesFourOfFive = false;
    group.write(1);
  }

  @Test
  void aSiteStillWaitsForItsFifth() throws IOException {
    group.write(1);
    stopAllAndRollBackB();
    group.trustsFourOfFive = false;

    group.start(ALL_BUT_A);

    never("four lead", group::hasLeader);
  }

  /** Only c remembers the dead node's term. A leader in a lower one could be overruled by it. */
  @Test
  void nobodyStandsInATermThatTheFourthHasSeenOrLeadsBeforeItFollows() throws IOException {
    for (int election = 0; election < 3; election++) {
      group.kill("a", "b", "c");
      group.start("a", "b", "c");
      group.leader();
    }
    long forgottenTerm = group.member("c").term();
    stopAllAndRollBackB();
    Set<Long> terms = ConcurrentHashMap.newKeySet();
    group.network.lost =
        packet -> {
          if (packet.request().hasRaftVote() && !voteIn(packet).getPreVote()) {
            terms.add(voteIn(packet).getCandidateTerm());
          }
          return !packet.request().hasSurvey() && List.of(packet.from(), packet.to()).contains("c");
        };

    group.start(ALL_BUT_A);

    await("one has won", () -> !terms.isEmpty() && isElected("b", "d", "e"));
    assertThat(terms).allMatch(term -> term > forgottenTerm);
    never("it leads though c may follow another", group::hasLeader);
    group.network.heal();
    group.write(1);
    group.start("a");
    group.awaitAgreement();
  }

  /** Two rollbacks may cost writes, and let the four use a term and its places a second time. */
  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void theFifthGivesUpARivalHistoryThatTwoRollbacksHaveHidden(int newWrites) throws IOException {
    String idOfC = group.memberId("c");
    group.kill("a", "b", "c");
    Mishaps.copy(group.dataDir("c"), root.resolve("copy of c"));
    Mark floor = group.floor.get();
    Set<String> kept = Set.copyOf(group.acknowledged);
    group.start("a", "b", "c");
    group.write(4);
    stopAllAndRollBackB();
    Mishaps.rollBack(root.resolve("copy of c"), group.dataDir("c"), idOfC);
    group.floor.set(floor);
    group.acknowledged.retainAll(kept);

    group.start(ALL_BUT_A);
    group.write(newWrites);
    group.start("a");

    group.awaitAgreement();
  }

  /** Until now, three that have restarted elect with the witness, as a site's replicas do. */
  private void stopAllAndRollBackB() throws IOException {
    group.kill(group.runningNodes());
    group.trustsFourOfFive = true;
    Mishaps.rollBack(root.resolve("copy"), group.dataDir("b"), idOfB);
    group.witnessCutOff = true;
  }

  private boolean isElected(String... nodes) {
    return List.of(nodes).stream()
        .anyMatch(node -> group.replica(node).status().leaderNode().isPresent());
  }

  private static RequestVoteRequestProto voteIn(TestNetwork.Packet packet) {
    try {
      return RequestVoteRequestProto.parseFrom(packet.request().getRaftVote().toByteArray());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
