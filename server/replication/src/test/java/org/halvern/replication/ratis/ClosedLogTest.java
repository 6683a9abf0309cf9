package org.halvern.replication.ratis;

import static org.halvern.replication.TestGroup.await;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.CountDownLatch;
import org.halvern.replication.TestGroup;
import org.halvern.replication.state.Tuning;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated("It looks at the stacks of all threads")
class ClosedLogTest {
  /** Ratis closes its log when a write to it fails. */
  @Test
  @Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aReplicaRestartsIfItsLogClosesWhileCommittedEntriesWaitBehindASlowOne(@TempDir Path root)
      throws IOException {
    try (TestGroup group = TestGroup.found(root, 3, Tuning.DEFAULT)) {
      String node = group.followers().getFirst();
      RatisMember member = group.member(node);
      var applying = new CountDownLatch(1);
      var mayGoOn = new CountDownLatch(1);
      group.beforeApplyAt(
          node,
          () -> {
            applying.countDown();
            Uninterruptibles.awaitUninterruptibly(mayGoOn);
          });
      try {
        group.write(3);
        long last = group.member(group.leader()).log().getLastCommittedIndex();
        await("all is committed", () -> member.log().getLastCommittedIndex() >= last);
        await("the first is being applied", () -> applying.getCount() == 0);
        member.log().close();
        await("closing waits for the updater", ClosedLogTest::anyThreadWaitsForUpdater);
      } finally {
        mayGoOn.countDown();
      }

      group.write(1);
      group.awaitAgreement();
    }
  }

  private static boolean anyThreadWaitsForUpdater() {
    return Thread.getAllStackTraces().values().stream()
        .flatMap(Arrays::stream)
        .anyMatch(frame -> frame.getMethodName().equals("stopAndJoin"));
  }
}
