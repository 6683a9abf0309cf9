package org.halvern.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.halvern.replication.TestGroup.PATIENCE;
import static org.halvern.replication.TestGroup.await;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.halvern.model.Refusal;
import org.halvern.node.Deadline;
import org.halvern.replication.files.Disk;
import org.halvern.replication.peers.FileCopier;
import org.halvern.replication.state.ReplicaContext;
import org.halvern.replication.state.Tuning;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Attachments and checkpoints on their way between replicas. */
class LargeFileTest {
  private static final int FILE_BYTES = 12 * FileCopier.CHUNK_BYTES + 17;

  @TempDir Path root;

  @Test
  void aSourceThatFallsSilentIsLeftWithinSeconds() throws IOException {
    try (TestGroup group = TestGroup.found(root, 3, TestGroup.TINY)) {
      String source = group.leader();
      String behind = group.followers().getFirst();
      group.kill(behind);
      group.write(200);
      for (String node : group.runningNodes()) {
        group.awaitCheckpoint(node);
      }
      AtomicReference<Deadline> due = new AtomicReference<>();
      group.network.lost =
          packet -> {
            if (packet.request().hasRead() && packet.to().equals(source)) {
              due.compareAndSet(null, Deadline.after(Duration.ofSeconds(9)));
            }
            return due.get() != null && List.of(packet.from(), packet.to()).contains(source);
          };
      group.start(behind);
      TestGroup.await("the copy has begun", () -> due.get() != null);

      group.writeAt(behind, TestGroup.PATIENCE);

      assertThat(due.get().passed()).as("it waited for the chunk's own timeout").isFalse();
    }
  }

  @Test
  void aBackupTakesNoRoom() throws IOException {
    try (TestGroup group = TestGroup.found(root, 1, Tuning.DEFAULT)) {
      Path bulk = Mishaps.randomFile(root.resolve("bulk"), 1 << 20);
      Mark mark = group.propose(group.replica("a"), "bulk", List.of(bulk), TestGroup.PATIENCE);

      assertThat(group.replica("a").backUp(root.resolve("first")).mark()).isEqualTo(mark);
      assertThat(Files.isSameFile(root.resolve("first/state/files/bulk"), bulk)).isTrue();
      group.freeBytes.put("a", 0L);
      assertThat(group.replica("a").backUp(root.resolve("second")).mark()).isEqualTo(mark);

      group.freeBytes.clear();
      Mark later = group.write(1);
      group.freeBytes.put("a", 0L);
      assertThat(group.replica("a").backUp(root.resolve("third")).mark()).isEqualTo(later);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDiskThatTakesNoByteIsBackedUpAndRestored(boolean hasCheckpoint) throws IOException {
    try (TestGroup group = TestGroup.found(root, 1, Tuning.DEFAULT)) {
      if (hasCheckpoint) {
        group.awaitCheckpoint("a");
      }
      Path bulk = Mishaps.randomFile(root.resolve("bulk"), 1 << 20);
      group.propose(group.replica("a"), "bulk", List.of(bulk), TestGroup.PATIENCE);
      Mark mark = group.write(3);
      group.freeBytes.put("a", 0L);
      // Not even a folder can be made there.
      Backup backup = group.replica("a").backUp(bulk.resolve("backup"));
      Path zip = root.resolve("a.zip");
      try (OutputStream output = Files.newOutputStream(zip)) {
        BackupFile.write("test", "x", backup, Files::copy, output);
      }

      group.kill("a");
      group.freeBytes.clear();
      Disk.delete(group.dataDir("a"));
      assertThat(BackupFile.restore(zip, "test", "x", group.dataDir("a")).position())
          .isEqualTo(mark.position());
      // It must show what it holds without a leader, or no loss could be accepted.
      group.floor.set(new Mark(mark.position() + 1, 0));
      group.start("a");
      TestGroup.await("it has replayed the backup's log", () -> group.replica("a").holds(mark));
      group.floor.set(mark);
      group.write(1);
      group.awaitAgreement();
    }
  }

  @Test
  void aBackupThatAFullDiskPreventsNamesTheDisk() throws IOException {
    try (TestGroup group = TestGroup.found(root, 1, Tuning.DEFAULT)) {
      Path bulk = Mishaps.randomFile(root.resolve("bulk"), 1 << 20);
      group.propose(group.replica("a"), "bulk", List.of(bulk), TestGroup.PATIENCE);
      group.freeBytes.put("a", 0L);
      // No checkpoint can be made, so the files keep what was erased.
      Path checkpoints = ReplicaContext.folderIn(group.dataDir("a")).resolve("checkpoints");
      Disk.delete(checkpoints);
      Files.createFile(checkpoints);
      group.replica("a").forgetHistory(1);

      assertThatThrownBy(() -> group.replica("a").backUp(root.resolve("backup")))
          .isInstanceOf(Refusal.class)
          .hasMessageContaining("the disk of a is full");
    }
  }

  @Test
  void noReplicaStoresAnEntryWithoutItsFiles() throws Exception {
    try (TestGroup group = TestGroup.found(root, 3, Tuning.DEFAULT)) {
      String leader = group.leader();
      String withFile = group.followers().getFirst();
      String without = group.followers().getLast();
      Path file = Mishaps.randomFile(root.resolve("bulk"), FILE_BYTES);
      // One follower can get only the file, and the other only the entry.
      group.network.lost =
          packet ->
              (packet.from().equals(without) && packet.request().hasRead())
                  || (packet.to().equals(withFile)
                      && packet.request().getAppend().getRaft().size() > 300);

      assertThatThrownBy(
              () ->
                  group.propose(
                      group.replica(leader), "bulk", List.of(file), Duration.ofSeconds(2)))
          .isInstanceOf(Refusal.class);
      assertThat(group.nodes).noneMatch(node -> group.notebook(node).notes().contains("bulk"));

      group.network.heal();
      group.propose(group.replica(withFile), "bulk", List.of(file), PATIENCE);
      group.kill(leader);
      group.write(1);
      group.awaitAgreement();
      assertThat(group.notebook(without).attachmentOf("bulk")).hasSameBinaryContentAs(file);
    }
  }

  @Test
  void aProposalKeepsItsFileWhileItsReplicaRejoins() throws Exception {
    try (TestGroup group = new TestGroup(root, 3, Tuning.DEFAULT)) {
      for (String node : group.nodes) {
        Replicas.bootstrap(group.dataDir(node));
      }
      group.start("b", "c");
      group.write(1);
      // Having missed the founding, "a" discards its folder once it hears of the others.
      AtomicBoolean isOffered = new AtomicBoolean();
      group.network.lost =
          packet -> {
            isOffered.compareAndSet(false, packet.request().hasHold());
            return packet.from().equals("a");
          };
      group.start("a");
      Path file = Mishaps.randomFile(root.resolve("bulk"), FILE_BYTES);
      var proposal =
          new FutureTask<>(
              () -> group.propose(group.replica("a"), "bulk", List.of(file), PATIENCE));
      Thread.ofPlatform().start(proposal);
      await("it offers the file", isOffered::get);
      group.network.lost = packet -> packet.request().hasHold();
      await("it has rejoined", group.replica("a")::isServing);

      group.network.heal();

      proposal.get();
      group.awaitAgreement();
      for (String node : group.nodes) {
        assertThat(group.notebook(node).attachmentOf("bulk")).hasSameBinaryContentAs(file);
      }
    }
  }

  @Test
  void aFollowerWithoutRoomForAFileSaysSoAndRecovers() throws IOException {
    try (TestGroup group = TestGroup.found(root, 3, Tuning.DEFAULT)) {
      String cramped = group.followers().getFirst();
      group.freeBytes.put(cramped, TestGroup.DISK_BYTES / 16 + FILE_BYTES / 2);
      Path file = Mishaps.randomFile(root.resolve("bulk"), FILE_BYTES);

      group.propose(group.replica(group.leader()), "bulk", List.of(file), PATIENCE);

      await(
          "it says why",
          () -> group.replica(cramped).status().detail().matches("lags the leader.*no room.*"));
      group.freeBytes.clear();
      group.awaitAgreement();
      assertThat(group.replica(cramped).status().detail()).doesNotContain("lags");
    }
  }

  @Test
  void aLostAttachmentIsDamage() throws IOException {
    try (TestGroup group = TestGroup.found(root, 3, Tuning.DEFAULT)) {
      Path file = attach(group, "bulk");
      String follower = group.followers().getFirst();
      String oldId = group.memberId(follower);
      group.kill(follower);
      Mishaps.flipBit(Mishaps.files(group.dataDir(follower), "attachments/.*").getFirst(), 5);

      group.start(follower);

      group.awaitAgreement();
      assertThat(group.memberId(follower)).isNotEqualTo(oldId);
      assertThat(group.notebook(follower).attachmentOf("bulk")).hasSameBinaryContentAs(file);
    }
  }

  @Test
  void catchUpResumesAfterARestart() throws IOException {
    try (TestGroup group = TestGroup.found(root, 3, TestGroup.TINY)) {
      Path file = attach(group, "bulk");
      String follower = group.followers().getFirst();
      group.awaitCheckpoint(group.leader());
      group.kill(follower);
      Disk.delete(group.dataDir(follower));
      AtomicBoolean cut = new AtomicBoolean();
      group.network.lost =
          packet -> {
            if (packet.request().getRead().getOffset() >= 11 * FileCopier.CHUNK_BYTES) {
              group.network.unplug(follower);
              cut.set(true);
            }
            return false;
          };
      group.start(follower);
      await("the copy is cut off", cut::get);
      assertThat(group.replica(follower).isServing()).isFalse();
      group.kill(follower);
      // Its last sync may have failed, so nothing in that very file may count as written.
      Path begun =
          Mishaps.files(group.dataDir(follower), "incoming/" + FILE_BYTES + "-.*").getFirst();
      Path former = Files.createLink(root.resolve("former"), begun);
      group.network.heal();
      group.network.chunkBytes.set(0);

      group.start(follower);

      group.awaitAgreement();
      assertThat(group.network.chunkBytes.get()).isLessThan(FILE_BYTES / 2);
      assertThat(Files.isSameFile(former, group.notebook(follower).attachmentOf("bulk"))).isFalse();
      assertThat(group.notebook(follower).attachmentOf("bulk")).hasSameBinaryContentAs(file);
    }
  }

  @Test
  void aLaggingReplicaCopiesOnlyTheFilesItLacksAndTheLogIsTruncated() throws IOException {
    try (TestGroup group = TestGroup.found(root, 3, TestGroup.TINY)) {
      Path file = attach(group, "bulk");
      String leader = group.leader();
      String follower = group.followers().getFirst();
      group.awaitCheckpoint(follower);
      group.kill(follower);
      Path logFolder = Mishaps.files(group.dataDir(leader), "raft-meta").getFirst().getParent();
      for (int i = 0; i < 5; i++) {
        group.replica(leader).propose(("padding" + " ".repeat(400_000)).getBytes(UTF_8), PATIENCE);
        group.write(20);
      }
      await(
          "the log is truncated",
          () -> {
            group.write(1);
            group.replica(leader).requestCheckpoint();
            return Stream.of(logFolder.toFile().list())
                .noneMatch(name -> name.matches("log_[0-9]-.*"));
          });
      group.network.chunkBytes.set(0);

      group.start(follower);

      group.awaitAgreement();
      assertThat(group.network.chunkBytes.get()).isBetween(1L, 100_000L);
      assertThat(group.notebook(follower).attachmentOf("bulk")).hasSameBinaryContentAs(file);
    }
  }

  @Test
  void aCorruptSourceIsFoundOutAndRepairedToo() throws IOException {
    try (TestGroup group = TestGroup.found(root, 5, TestGroup.TINY)) {
      String leader = group.leader();
      String oldId = group.memberId(leader);
      String follower = group.followers().getFirst();
      Path file = Mishaps.randomFile(root.resolve("bulk"), 100_000);
      group.propose(group.replica(follower), "bulk", List.of(file), PATIENCE);
      group.awaitAgreement();
      group.awaitCheckpoint(leader);
      Mishaps.flipBit(group.notebook(leader).attachmentOf("bulk"), 77);
      group.kill(follower);
      Disk.delete(group.dataDir(follower));

      group.start(follower);

      group.awaitAgreement();
      assertThat(group.memberId(leader)).isNotEqualTo(oldId);
      for (String node : group.nodes) {
        assertThat(group.notebook(node).attachmentOf("bulk")).hasSameBinaryContentAs(file);
      }
    }
  }

  @Test
  void aCheckpointWithNothingNewStillLetsGoOfReplacedFiles() throws IOException {
    try (TestGroup group = TestGroup.found(root, 1, Tuning.DEFAULT)) {
      Path scratch = group.notebook("a").attachmentOf("segment");
      Mishaps.randomFile(scratch, 100);
      group.awaitCheckpoint("a");
      Path kept = Mishaps.files(ReplicaContext.folderIn(group.dataDir("a")), "segment").getFirst();
      Files.delete(scratch);

      group.replica("a").requestCheckpoint();

      await("the replaced file is gone", () -> !Files.exists(kept));
      group.kill("a");
      group.start("a");
      group.awaitAgreement();
      assertThat(scratch).doesNotExist();
    }
  }

  private Path attach(TestGroup group, String note) throws IOException {
    Path file = Mishaps.randomFile(root.resolve(note), FILE_BYTES);
    group.propose(group.replica(group.leader()), note, List.of(file), PATIENCE);
    group.awaitAgreement();
    return file;
  }
}
