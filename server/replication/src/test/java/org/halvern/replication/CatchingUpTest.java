package org.halvern.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.halvern.replication.TestGroup.PATIENCE;
import static org.halvern.replication.TestGroup.await;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.halvern.model.Refusal;
import org.halvern.node.Deadline;
import org.halvern.replication.files.Disk;
import org.halvern.replication.state.ReplicaContext;
import org.halvern.replication.state.Tuning;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Replicas that have missed much. */
class CatchingUpTest {
  @TempDir Path root;

  @Test
  void aFormerLeaderWhoseUncommittedEntriesReachIntoTheLogCatchesUp() throws IOException {
    try (TestGroup group = TestGroup.found(root, 3, TestGroup.TINY)) {
      String former = group.leader();
      List<String> others = group.followers();
      group.network.lost = packet -> packet.request().getAppend().getRaft().size() > 300;
      byte[] note = ("uncommitted" + " ".repeat(300)).getBytes(UTF_8);
      while (group.network.standingOf(former).getLastIndex() < 150) {
        assertThatThrownBy(() -> group.replica(former).propose(note, Duration.ofMillis(2)))
            .isInstanceOf(Refusal.class);
      }
      group.kill(former);
      group.network.heal();
      group.write(100);
      group.awaitAgreement();
      for (String node : others) {
        group.awaitCheckpoint(node);
        Path log = group.dataDir(node);
        await("its log is purged", () -> Mishaps.lacks(log, "log_[0-9]-.*"));
      }
      group.kill(others); // A new leader starts its search at the end of its log.
      group.start(others);
      group.write(1);

      group.start(former);

      group.awaitAgreement();
    }
  }

  @Test
  void theLogIsKeptForAReplicaThatOpensACheckpointForLongerThanItsLoan() throws IOException {
    Duration loan = Duration.ofSeconds(6);
    try (TestGroup group = TestGroup.found(root, 3, TestGroup.TINY.withLoan(loan))) {
      String slow = group.followers().getFirst();
      // Only the lender keeps the log, so the lead must stay with it.
      String lender = group.leader();
      group.network.lost =
          packet -> packet.request().hasRaftVote() && !packet.from().equals(lender);
      group.kill(slow);
      group.write(200);
      group.awaitCheckpoint(lender);
      await("the log is purged", () -> Mishaps.lacks(group.dataDir(lender), "log_[0-9]-.*"));
      AtomicInteger openings = new AtomicInteger();
      CountDownLatch opened = new CountDownLatch(1);
      group.beforeRestore =
          node -> {
            if (node.equals(slow) && openings.incrementAndGet() == 2) {
              Uninterruptibles.awaitUninterruptibly(opened);
            }
          };

      try {
        group.start(slow);
        await("it opens the borrowed checkpoint", () -> openings.get() == 2);
        for (Deadline over = Deadline.after(loan); !over.passed(); ) {
          group.write(1);
        }
        for (int i = 0; i < 2; i++) { // The first has been pruned once the second is there.
          group.write(100);
          group.awaitCheckpoint(lender);
        }
      } finally {
        opened.countDown();
      }

      group.awaitAgreement();
      assertThat(openings).hasValue(2);
    }
  }

  @Test
  void forgettingHistoryDeletesWhatAnUnfinishedCopyHasLeft() throws IOException {
    try (TestGroup group = TestGroup.found(root, 1, Tuning.DEFAULT)) {
      Path incoming = ReplicaContext.folderIn(group.dataDir("a")).resolve("incoming");
      Path left = Mishaps.randomFile(Disk.createFolder(incoming).resolve("100-0.partial"), 50);

      group.replica("a").forgetHistory(group.write(1).position());

      await("the file is gone", () -> !Files.exists(left));
    }
  }

  @Test
  void threeOfFiveElectANewcomerThatOneOfThemHasNotHeardOf() throws IOException {
    try (TestGroup group = TestGroup.found(root, 5, Tuning.DEFAULT)) {
      group.kill("a", "b");
      Disk.delete(group.dataDir("b"));
      group.start("b");
      group.write(1);
      group.awaitAgreement();
      group.kill("c");
      group.write(1);
      group.kill("d", "e");

      group.start("a", "c");

      group.writeAt("b", PATIENCE);
      group.awaitAgreement();
    }
  }
}
