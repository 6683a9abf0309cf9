package org.halvern.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.replication.TestGroup.PATIENCE;
import static org.halvern.replication.TestGroup.await;
import static org.halvern.replication.TestGroup.never;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.halvern.node.DataFolder;
import org.halvern.replication.files.Disk;
import org.halvern.replication.peers.MemberIds;
import org.halvern.replication.ratis.LogSegmentFile;
import org.halvern.replication.state.ReplicaContext;
import org.halvern.replication.state.Tuning;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Disks that come back empty, old or corrupt. */
class LostDiskTest {
  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "notes",
        "manifest",
        "log_[0-9]+-[0-9]+",
        "log_inprogress_.*",
        "raft-meta",
        "identity"
      })
  void aCorruptFileLeadsToARejoinUnderANewId(String file) throws IOException {
    try (TestGroup group = TestGroup.found(root, 3, TestGroup.TINY)) {
      group.write(40);
      group.awaitAgreement();
      group.awaitCheckpoint("b");
      group.write(3);
      group.awaitAgreement();
      String oldId = group.memberId("b");
      group.kill("b");
      for (Path path : Mishaps.files(ReplicaContext.folderIn(group.dataDir("b")), file)) {
        Mishaps.flipBit(
            path, file.equals("raft-meta") ? Files.readString(path).indexOf("term") : 9);
      }

      group.start("b");

      group.awaitAgreement();
      assertThat(group.memberId("b")).isNotEqualTo(oldId);
    }
  }

  @Test
  void everyDiskInTurnIsEmptiedAndNothingIsLost() throws IOException {
    try (TestGroup group = TestGroup.found(root, 3, TestGroup.TINY)) {
      for (String node : group.nodes) {
        group.write(70);
        group.kill(node);
        Disk.delete(group.dataDir(node));
        group.start(node);
        group.write(5);
        group.awaitAgreement();
        assertThat(MemberIds.isFounder(group.memberId(node))).isFalse();
      }
    }
  }

  /** A and B hold entries that C lacks. Then B loses them, and only B and C are up. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "emptied",
        "copied back",
        "rolled back unseen",
        "rolled back unseen and unwitnessed",
        "emptied with c",
        "bootstrapped again"
      })
  void twoStaleReplicasElectNobody(String mishap) throws IOException {
    try (TestGroup group = TestGroup.found(root, 3, Tuning.DEFAULT)) {
      String oldId = group.memberId("b");
      Path oldCopy = root.resolve("old-b");
      group.kill("b", "c");
      Mishaps.copy(group.dataDir("b"), oldCopy);
      group.start("b");
      group.write(10);
      group.kill("a", "b");
      Mark floor = group.floor.get();
      Disk.delete(group.dataDir("b"));
      switch (mishap) {
        case "copied back" -> Mishaps.copy(oldCopy, group.dataDir("b"));
        case "rolled back unseen", "rolled back unseen and unwitnessed" ->
            Mishaps.rollBack(oldCopy, group.dataDir("b"), oldId);
        case "emptied with c" -> Disk.delete(group.dataDir("c"));
        case "bootstrapped again" -> Replicas.bootstrap(group.dataDir("b"));
        default -> {}
      }
      boolean unseen = mishap.startsWith("rolled back unseen");
      group.witnessCutOff = mishap.endsWith("unwitnessed");
      if (!unseen) {
        group.floor.set(Mark.START); // No help from the witness.
      }

      group.start("b", "c");
      never(
          "b or c leads, or b serves",
          () -> group.hasLeader() || (!unseen && group.replica("b").isServing()));

      group.floor.set(floor);
      group.witnessCutOff = false;
      group.start("a");
      group.write(1);
      group.awaitAgreement();
      group.kill("a");
      group.write(1);
      group.awaitAgreement();
    }
  }

  @Test
  void aNewcomerThatRestartsBeforeItIsSeatedDoesNotPassForAMember() throws IOException {
    try (TestGroup group = TestGroup.found(root, 3, Tuning.DEFAULT)) {
      group.kill("b");
      Disk.delete(group.dataDir("b"));
      group.network.lost = packet -> packet.request().hasAdmit();
      group.start("b");
      await("it has a new id", () -> !group.memberId("b").isEmpty());
      group.kill("b");

      group.start("b");

      never("it serves", group.replica("b")::isServing);
      group.network.heal();
      group.awaitAgreement();
      group.kill("a");
      group.write(1);
    }
  }

  /** After further elections, the floor's holder has a later term than the misled leader had. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void aLeaderThatLearnsLateThatItLacksTheFloorGivesWay(int furtherElections) throws IOException {
    try (TestGroup group = TestGroup.found(root, 3, Tuning.DEFAULT)) {
      String oldId = group.memberId("b");
      group.kill("b", "c");
      Mishaps.copy(group.dataDir("b"), root.resolve("old"));
      group.start("b");
      for (int i = 0; i < furtherElections; i++) {
        group.write(1);
        group.kill("a", "b");
        group.start("a", "b");
      }
      Mark floor = group.write(10);
      group.kill("a", "b");
      Mishaps.rollBack(root.resolve("old"), group.dataDir("b"), oldId);
      group.floor.set(Mark.START);
      group.start("b", "c");
      if (furtherElections > 0) {
        var _ = group.leader();
        group.kill("b", "c");
        group.start("b", "c");
      }
      String misled = group.leader();

      group.floor.set(floor);
      group.replica(misled).recheckFloor();
      await("it stops leading", () -> !group.hasLeader());
      group.start("a");

      group.write(1);
      group.awaitAgreement();
    }
  }

  @Test
  void anOrdinaryFailoverNeedsNoWitnesses() throws IOException {
    try (TestGroup group = TestGroup.found(root, 3, Tuning.DEFAULT)) {
      group.witnessCutOff = true;

      group.kill(group.leader());

      group.write(1);

      group.awaitAgreement();
    }
  }

  @Test
  void aReplicaThatMerelyLagsStillVotes() throws IOException {
    try (TestGroup group = TestGroup.found(root, 3, TestGroup.TINY)) {
      String id = group.memberId("c");
      group.kill("c");
      group.write(200);
      group.kill("a");

      group.start("c");

      group.write(1);
      group.awaitAgreement();
      assertThat(group.memberId("c")).isEqualTo(id);
    }
  }

  @Test
  void theLeaderNoticesAFollowerThatWasRolledBackUnseen() throws IOException {
    try (TestGroup group = TestGroup.found(root, 3, Tuning.DEFAULT)) {
      String follower = group.followers().getFirst();
      String oldId = group.memberId(follower);
      Mishaps.copy(group.dataDir(follower), root.resolve("old"));
      group.write(10);
      group.awaitAgreement();
      group.kill(follower);
      Mishaps.rollBack(root.resolve("old"), group.dataDir(follower), oldId);

      group.start(follower);

      group.awaitAgreement();
      assertThat(group.memberId(follower)).isNotEqualTo(oldId);
    }
  }

  /** B and C write another entry at a position that A has applied, and only one is acknowledged. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aForkEndsOnTheAcknowledgedBranch(boolean lonesBranchWins) throws IOException {
    try (TestGroup group = TestGroup.found(root, 3, Tuning.DEFAULT)) {
      String oldId = group.memberId("b");
      group.kill("b", "c");
      Mishaps.copy(group.dataDir("b"), root.resolve("old"));
      group.start("b");
      Mark lone = group.replica("a").propose("lone".getBytes(UTF_8), PATIENCE).mark();
      group.replica("a").await(lone, PATIENCE);
      group.kill("a", "b");
      Mishaps.rollBack(root.resolve("old"), group.dataDir("b"), oldId);
      group.start("b", "c");
      // A change of leader may have logged either proposal twice.
      Mark reached;
      do {
        reached = group.replica("b").propose("pair".getBytes(UTF_8), PATIENCE).mark();
      } while (reached.position() < lone.position());
      group.replica("b").await(reached, PATIENCE);
      Mark pair =
          new Mark(lone.position(), group.replica("b").hashAt(lone.position()).orElseThrow());
      assertThat(pair.hash()).isNotEqualTo(lone.hash());

      group.floor.set(lonesBranchWins ? lone : pair);
      group.start("a");

      group.awaitAgreement();
      group.write(1);
      assertThat(group.notebook("c").notes())
          .contains(lonesBranchWins ? "lone" : "pair")
          .doesNotContain(lonesBranchWins ? "pair" : "lone");
      String loser = lonesBranchWins ? "b" : "a";
      assertThat(Mishaps.files(group.dataDir(loser).resolve("set-aside"), "log_.*")).isNotEmpty();
      assertThat(group.replica(loser).status().detail()).contains("set-aside");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void aGroupMovedToNewDisksFormsAgainFromItsBestLog(int size) throws IOException {
    try (TestGroup group = TestGroup.found(root, size, TestGroup.TINY)) {
      group.kill(group.nodes.subList(size / 2 + 1, size));
      group.write(70);
      group.kill(group.runningNodes());
      for (String node : group.nodes) {
        Mishaps.copy(group.dataDir(node), root.resolve("moving"));
        Mishaps.copy(root.resolve("moving"), group.dataDir(node));
      }
      group.floor.set(Mark.START);

      group.start(group.nodes);

      group.write(1);
      group.awaitAgreement();
      group.kill(group.nodes);
      group.start(group.nodes);
      group.write(1);
      group.awaitAgreement();
    }
  }

  /**
   * Each of these restarts closes Ratis while it is still loading segments, where it can deadlock.
   */
  @Test
  void manyRestartsDuringReplayAllFinish() throws Exception {
    try (TestGroup original = TestGroup.found(root.resolve("original"), 1, TestGroup.TINY)) {
      original.write(50);
    }
    List<TestGroup> copies = new ArrayList<>();
    for (int i = 0; i < 16; i++) {
      TestGroup copy = new TestGroup(root.resolve("copy-" + i), 1, TestGroup.TINY);
      Mishaps.copy(root.resolve("original/a"), copy.dataDir("a"));
      copy.start("a");
      copies.add(copy);
    }

    for (TestGroup copy : copies) {
      assertThat(copy.write(1).position()).isEqualTo(52);
    }
    copies.parallelStream().forEach(TestGroup::close);
  }

  @Test
  void emptyFoldersNeverFoundAGroup() throws IOException {
    try (TestGroup group = new TestGroup(root, 3, Tuning.DEFAULT)) {
      group.start(group.nodes);

      never("a replica leads or serves", () -> group.hasLeader() || group.replica("a").isServing());
      assertThat(group.replica("a").status().detail()).contains("restore a backup");
    }
  }

  @Test
  void anOldBackupLeadsOnlyOnceTheLossIsAccepted() throws IOException {
    try (TestGroup group = TestGroup.found(root, 3, Tuning.DEFAULT)) {
      Mark saved = group.replica("b").backUp(root.resolve("backup")).mark();
      Set<String> savedNotes = Set.copyOf(group.acknowledged);
      group.write(3);
      group.kill(group.nodes);
      for (String node : group.nodes) {
        Disk.delete(group.dataDir(node));
      }
      try (DataFolder folder = group.open("c")) {
        assertThat(Replicas.restoreBackup(root.resolve("backup"), folder)).isEqualTo(saved);
      }

      group.start(group.nodes);
      never("the old state is served", () -> group.hasLeader() || group.replica("c").isServing());
      assertThat(group.replica("c").applied()).isEqualTo(saved);

      group.floor.set(saved);
      group.acknowledged.retainAll(savedNotes);
      assertThat(group.write(1).position()).isEqualTo(saved.position() + 1);
      group.awaitAgreement();
    }
  }

  @Test
  void aLeaderThatReportsDamageStopsAtOnceAndRejoins() throws IOException {
    try (TestGroup group = TestGroup.found(root, 3, TestGroup.TINY)) {
      String damaged = group.leader();
      String oldId = group.memberId(damaged);

      group.replica(damaged).reportDamage("a segment fails its checksum");

      assertThat(group.replica(damaged).isServing()).isFalse();
      assertThat(group.replica(damaged).isLeader()).isFalse();
      group.write(1);
      group.awaitAgreement();
      assertThat(group.memberId(damaged)).isNotEqualTo(oldId);
    }
  }

  @Test
  void writesTornByAPowerCutOfEveryNodeAreNoDamage() throws IOException {
    try (TestGroup group = TestGroup.found(root, 3, Tuning.DEFAULT)) {
      List<String> ids = group.nodes.stream().map(group::memberId).toList();
      group.kill(group.nodes);
      for (String node : group.nodes) {
        Path segment = Mishaps.files(group.dataDir(node), "log_inprogress_.*").getFirst();
        int end = LogSegmentFile.list(segment.getParent()).getLast().read().endOffset();
        byte[] torn = Arrays.copyOf(Files.readAllBytes(segment), 8192);
        Arrays.fill(torn, end, 2048, (byte) 0x21);
        torn[end] = (byte) 0xa0; // The start of an entry of 4,256 bytes.
        Files.write(segment, torn);
      }

      group.start("a", "b");

      group.write(1);
      group.start("c");
      group.awaitAgreement();
      assertThat(group.nodes.stream().map(group::memberId)).isEqualTo(ids);
    }
  }
}
