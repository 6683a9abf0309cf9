package org.halvern.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.halvern.replication.TestGroup.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.halvern.model.Refusal;
import org.halvern.node.DataFolder;
import org.halvern.replication.files.Disk;
import org.halvern.replication.state.Tuning;
import org.halvern.testkit.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nodes that are added to the configuration, or taken out of it. */
class ResizedGroupTest {
  private static final List<String> THREE = List.of("a", "b", "c");
  private static final List<String> FIVE = List.of("a", "b", "c", "d", "e");

  @TempDir Path root;

  @Test
  void aGroupCutFromFiveToThreeCanSpareOne() throws IOException {
    try (TestGroup group = TestGroup.found(root, 5, Tuning.DEFAULT)) {
      group.kill("d", "e");

      group.network.group = THREE;

      await(
          "the two have lost their seats",
          () -> THREE.stream().allMatch(node -> group.knownMembers(node).size() == 3));
      group.write(1);
      group.awaitAgreement();
      group.kill(group.leader());
      group.write(1);
      group.awaitAgreement();

      // The two come back on their old disks, under ids that have no seat.
      group.network.group = FIVE;
      group.start(FIVE.stream().filter(node -> !group.runningNodes().contains(node)).toList());
      group.write(1);
      group.awaitAgreement();
    }
  }

  @Test
  void threeOfFiveCommitWhatAllThreeHaveUntilTheOthersJoin() throws IOException {
    try (TestGroup group = TestGroup.found(root, 3, Tuning.DEFAULT)) {
      String lacking = leaveAWriteOnTwoOfFive(group);

      assertThat(THREE)
          .as("those that show the write")
          .noneMatch(node -> group.notebook(node).notes().contains("on-two"));

      group.network.heal();
      group.write(1);
      group.awaitAgreement();
      group.kill(lacking);
      group.start("d", "e");
      group.awaitAgreement();
      group.write(1);
      group.awaitAgreement();
    }
  }

  /** A leader that is elected with the write in its log cannot commit its own first entry. */
  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void addedNodesJoinWhileAWriteWaitsForAThirdThatIsDown(boolean newLeader, boolean checkpoint)
      throws IOException {
    try (TestGroup group = TestGroup.found(root, 3, Tuning.DEFAULT)) {
      if (checkpoint) {
        THREE.forEach(group::awaitCheckpoint);
      }
      String lacking = leaveAWriteOnTwoOfFive(group);
      group.kill(lacking);
      group.network.heal();
      if (newLeader) {
        List<String> two = group.runningNodes();
        group.kill(two);
        group.start(two);
        await("one is elected", () -> two.stream().anyMatch(node -> isElected(group, node)));
        assertThat(two)
            .as("those that show the write")
            .noneMatch(node -> group.notebook(node).notes().contains("on-two"));
      }

      group.start("d", "e");

      assertThatCode(
              () -> group.writeAt("d", newLeader ? TestGroup.PATIENCE : Duration.ofSeconds(10)))
          .as("the new nodes got no seat")
          .doesNotThrowAnyException();
      group.start(lacking);
      group.awaitAgreement();
    }
  }

  private static boolean isElected(TestGroup group, String node) {
    return group.replica(node).status().leaderNode().filter(node::equals).isPresent();
  }

  /** As with the ledger's pins, no witness has seen the write. */
  @Test
  @KnownBug(value = "timed out waiting until a is alone", always = false)
  void removedNodesThatReturnOnTheirOldDisksDoNotOutvoteTheOneThatStayed() throws IOException {
    try (TestGroup group = TestGroup.found(root, 3, Tuning.DEFAULT)) {
      Mark witnessed = group.floor.get();
      group.kill(THREE);
      group.network.group = List.of("a");
      group.start("a");
      awaitRefusalToGoOnAlone(group);

      group.network.group = List.of("a", "b");
      group.start("b");
      await("c has lost its seat", () -> hasSeats(group, "a", 2) && hasSeats(group, "b", 2));
      group.write(1);
      group.kill("b");
      group.network.group = List.of("a");
      await("a is alone", () -> hasSeats(group, "a", 1));
      group.write(1);
      group.kill("a");
      group.floor.set(witnessed);

      group.network.group = THREE;
      group.start("b", "c");
      TestGroup.never("the two that were removed elect a leader", group::hasLeader);
      group.start("a");
      group.write(1);
      group.awaitAgreement();
    }
  }

  @Test
  void theOneThatStaysDoesNotDropAnUnwitnessedWriteOfTheTwoThatWereRemoved() throws IOException {
    try (TestGroup group = TestGroup.found(root, 3, Tuning.DEFAULT)) {
      Mark witnessed = group.floor.get();
      group.kill("a");
      group.write(1);
      group.kill("b", "c");
      group.floor.set(witnessed);
      group.network.group = List.of("a");
      group.start("a");
      awaitRefusalToGoOnAlone(group);

      group.network.group = THREE;
      group.start("b", "c");
      group.write(1);
      group.awaitAgreement();
    }
  }

  @Test
  void anAdminCanGiveUpTheRemovedMajority() throws IOException {
    try (TestGroup group = TestGroup.found(root, 3, Tuning.DEFAULT)) {
      group.givesUpRemovedNodes = true;
      group.kill(THREE);
      group.network.group = List.of("a");
      group.start("a");
      group.write(1);
      group.kill("a");

      group.network.group = THREE;
      group.start("b", "c");
      TestGroup.never("the two that were removed elect a leader", group::hasLeader);
      group.start("a");
      group.write(1);
      group.awaitAgreement();
    }
  }

  @Test
  void aBackupOfThreeIsRestoredAsAGroupOfOne() throws IOException {
    try (TestGroup group = TestGroup.found(root, 3, Tuning.DEFAULT)) {
      group.replica("a").backUp(root.resolve("backup"));
      group.kill(THREE);
      Disk.delete(group.dataDir("a"));
      try (DataFolder folder = group.open("a")) {
        Replicas.restoreBackup(root.resolve("backup"), folder);
      }

      group.network.group = List.of("a");
      group.start("a");
      group.write(1);
      group.awaitAgreement();
    }
  }

  private static void awaitRefusalToGoOnAlone(TestGroup group) {
    await(
        "a has decided",
        () ->
            group.hasLeader() || group.replica("a").status().detail().contains("[b, c] have left"));
    assertThat(group.hasLeader()).as("a goes on without most of its group").isFalse();
  }

  private static boolean hasSeats(TestGroup group, String node, int seats) {
    return group.knownMembers(node).size() == seats;
  }

  /** Returns the seated node that lacks the write. */
  private static String leaveAWriteOnTwoOfFive(TestGroup group) {
    group.network.group = FIVE;
    group.write(1);
    group.awaitAgreement();

    String leader = group.leader();
    String lacking =
        group.nodes.stream().filter(node -> !node.equals(leader)).findFirst().orElseThrow();
    group.network.lost =
        packet ->
            packet.from().equals(lacking)
                ? packet.request().hasRaftVote()
                : packet.to().equals(lacking)
                    && packet.request().getAppend().getRaft().size() > 300;
    await(
        "two have the write",
        () -> {
          assertThatThrownBy(
                  () ->
                      group.propose(
                          group.replica(leader), "on-two", List.of(), Duration.ofSeconds(2)))
              .isInstanceOf(Refusal.class);
          long end = group.network.standingOf(lacking).getLogEnd().getIndex();
          return THREE.stream()
                  .filter(node -> group.network.standingOf(node).getLogEnd().getIndex() > end)
                  .count()
              == 2;
        });
    return lacking;
  }
}
