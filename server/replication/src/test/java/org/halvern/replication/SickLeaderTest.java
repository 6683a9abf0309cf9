package org.halvern.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.halvern.node.Deadline;
import org.halvern.replication.state.Tuning;
import org.halvern.testkit.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A leader that still answers its peers, and gets nothing done. */
class SickLeaderTest {
  private static final Duration MOST_WITH_A_HUNG_DISK = Duration.ofSeconds(10);

  /** A crowded machine can cause an election by itself. */
  @Test
  @KnownBug(value = "a follower leads", always = false)
  void oneWhoseMountHangsIsReplaced(@TempDir Path root) throws IOException {
    var isMountBack = new CountDownLatch(1);
    try (TestGroup group = TestGroup.found(root, 3, Tuning.DEFAULT)) {
      group.write(1);
      List<Replica> followers = group.followers().stream().map(group::replica).toList();
      group.beforeDiskCheckAt.put(
          group.leader(), () -> Uninterruptibles.awaitUninterruptibly(isMountBack));
      Deadline deadline = Deadline.after(MOST_WITH_A_HUNG_DISK);
      while (!deadline.passed() && followers.stream().noneMatch(Replica::isLeader)) {
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
      }
      boolean isReplaced = followers.stream().anyMatch(Replica::isLeader);
      isMountBack.countDown();

      assertThat(isReplaced).as("a follower leads").isTrue();
    }
  }
}
