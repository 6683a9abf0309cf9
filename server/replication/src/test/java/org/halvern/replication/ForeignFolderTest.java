package org.halvern.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.halvern.replication.TestGroup.await;
import static org.halvern.replication.TestGroup.never;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.halvern.node.DataFolder;
import org.halvern.node.Problem;
import org.halvern.node.config.Group;
import org.halvern.replication.files.Disk;
import org.halvern.replication.state.Tuning;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.ResourceAccessMode;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.api.parallel.Resources;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Folders that are not what they seem, and faults that are not the folder's. */
class ForeignFolderTest {
  @TempDir Path root;

  @Test
  void aLabelThatCannotBeReadIsNotTakenForNone() throws IOException {
    Path label = root.resolve("owner");
    Files.createSymbolicLink(label, label);

    assertThatIOException()
        .isThrownBy(() -> DataFolder.requireOf(root, new Group("test", "site x")));
  }

  /** With a label, it is from an earlier cluster that had the same id. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  @ResourceLock(value = Resources.SYSTEM_PROPERTIES, mode = ResourceAccessMode.READ)
  void anUnrelatedLongerHistoryNeitherLeadsNorIsDeleted(boolean labelled) throws IOException {
    try (TestGroup other = TestGroup.found(root.resolve("other"), 3, Tuning.DEFAULT);
        TestGroup group = TestGroup.found(root.resolve("own"), 3, Tuning.DEFAULT)) {
      other.write(20);
      other.awaitAgreement();
      other.kill(other.nodes);
      group.kill(group.nodes);
      swap(group.dataDir("a"), other.dataDir("a"));
      if (!labelled) {
        Files.delete(group.dataDir("a").resolve("owner"));
      }
      group.floor.set(Mark.START); // A ledger's witnesses cannot vouch under another key.

      group.start(group.nodes);
      group.awaitProblem("a", Problem.Cause.MISMATCH);
      group.write(1);
      await("a stands aside", () -> !group.replica("a").isServing());

      assertThat(group.notebook(group.leader()).notes()).containsExactly("note-1", "note-2");
      group.kill("a");
      swap(group.dataDir("a"), other.dataDir("a"));
      group.start("a");
      group.awaitAgreement();
      other.start("a");
      await("the other history is whole", () -> other.replica("a").holds(other.floor.get()));
    }
  }

  @Test
  @ResourceLock(value = Resources.SYSTEM_PROPERTIES, mode = ResourceAccessMode.READ)
  void foldersWithoutLabelsAreProvedByTheFloorOrByAPeerAndKeepTheirVotes() throws IOException {
    try (TestGroup group = TestGroup.found(root, 3, Tuning.DEFAULT)) {
      group.write(1);
      group.awaitAgreement();
      List<String> ids = group.nodes.stream().map(group::memberId).toList();
      group.kill("c");
      group.write(3);
      group.kill("a", "b");
      for (String node : group.nodes) {
        Files.delete(group.dataDir(node).resolve("owner"));
      }

      group.start("c");
      group.awaitProblem("c", Problem.Cause.MISMATCH);
      assertThat(group.replica("c").isServing()).isFalse();
      group.start("a", "b");
      group.awaitAgreement();

      assertThat(group.nodes.stream().map(group::memberId)).isEqualTo(ids);
      assertThat(group.dataDir("c").resolve("owner")).exists();
    }
  }

  /** The word is a system property, which every replica in this JVM would take for its own. */
  @Test
  @ResourceLock(Resources.SYSTEM_PROPERTIES)
  void theOperatorsWordLabelsAFolderThatNobodyKnowsAndTheGroupThenMendsIt() throws IOException {
    try (TestGroup group = TestGroup.found(root, 3, Tuning.DEFAULT)) {
      group.write(1);
      group.awaitAgreement();
      group.kill("c");
      group.write(1);
      group.kill("a", "b");
      Path label = group.dataDir("c").resolve("owner");
      Files.delete(label);
      group.start("c");
      group.awaitProblem("c", Problem.Cause.MISMATCH);
      assertThat(label).doesNotExist();
      group.kill("c");

      System.setProperty("halvern.adoptFolder", "true");
      try {
        group.start("c");
        await("c labels its folder", () -> Files.exists(label));
      } finally {
        System.clearProperty("halvern.adoptFolder");
      }

      assertThat(group.replica("c").holds(group.floor.get())).isFalse();
      group.start("a", "b");
      group.awaitAgreement();
      assertThat(group.replica("c").holds(group.floor.get())).isTrue();
    }
  }

  @Test
  void aVoteFileThatAFullDiskEmptiedCostsNoVote() throws IOException {
    try (TestGroup group = TestGroup.found(root, 3, Tuning.DEFAULT)) {
      String id = group.memberId("b");
      group.kill(group.nodes);
      Path vote = Mishaps.files(group.dataDir("b"), "raft-meta").getFirst();
      Disk.replace(vote, new byte[0]); // As Ratis does when it cannot write its draft.

      group.start("a", "b");
      group.write(1);

      group.awaitAgreement();
      assertThat(group.memberId("b")).isEqualTo(id);
    }
  }

  @Test
  void aLibraryThatDoesNotLoadIsNotTakenForDamage() throws IOException {
    try (TestGroup group = TestGroup.found(root, 3, Tuning.DEFAULT)) {
      String id = group.memberId("b");
      group.kill("b");
      group.lackLibrary.add("b");
      group.start("b");

      group.awaitProblem("b", Problem.Cause.LIBRARY);
      never(
          "it rejoins", () -> group.replica("b").status().state() != ReplicaStatus.State.STARTING);
      group.notebook("b").libraryIsMissing = false;
      group.awaitAgreement();
      assertThat(group.memberId("b")).isEqualTo(id);
    }
  }

  @Test
  void aReplicaThatIsCutOffAdvisesKeepingItsPeersData() throws IOException {
    try (TestGroup group = TestGroup.found(root, 3, Tuning.DEFAULT)) {
      group.network.isolate("c");

      await("it says why", () -> group.replica("c").status().detail().contains("[a, b]"));
      group.awaitProblem("c", Problem.Cause.UNREACHABLE);
      assertThat(group.replica("c").status().detail())
          .contains("Keep their data")
          .doesNotContain("empty", "restore");
    }
  }

  private void swap(Path one, Path other) throws IOException {
    Path held = Files.move(one, root.resolve("held"));
    Files.move(other, one);
    Files.move(held, other);
  }
}
