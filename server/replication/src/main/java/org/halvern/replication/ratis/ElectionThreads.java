package org.halvern.replication.ratis;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.apache.ratis.server.RaftServer;
import org.halvern.node.Deadline;
import org.halvern.replication.peers.Waits;

/**
 * A candidate's thread in Ratis 3.3.0 raises and writes its term without the server's lock
 * (RATIS-2761). So it can still do that after its election has ended, over a later term and vote.
 */
final class ElectionThreads {
  private static final Pattern NAME = Pattern.compile(".*-LeaderElection\\d+");

  private ElectionThreads() {}

  /** Waits until no more than so many are left. */
  static void awaitAtMost(int running, RaftServer.Division division) throws IOException {
    Deadline deadline = Deadline.after(Votes.TIMEOUT);
    for (var threads = of(division); threads.size() > running; threads = of(division)) {
      if (deadline.passed()) {
        throw new IOException("an earlier election has not ended");
      }
      try {
        threads.getFirst().join(1);
      } catch (InterruptedException e) {
        throw Waits.interrupted();
      }
    }
  }

  /** Ratis offers no handle but the name. */
  static List<Thread> of(RaftServer.Division division) {
    ThreadGroup group = division.getThreadGroup();
    Thread[] threads = new Thread[group.activeCount() + 1];
    while (group.enumerate(threads) == threads.length) {
      threads = new Thread[2 * threads.length];
    }
    return Arrays.stream(threads)
        .filter(Objects::nonNull)
        .filter(thread -> NAME.matcher(thread.getName()).matches())
        .toList();
  }
}
