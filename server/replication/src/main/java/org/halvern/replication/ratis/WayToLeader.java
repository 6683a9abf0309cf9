package org.halvern.replication.ratis;

import java.time.Duration;
import org.halvern.model.Refusal;
import org.halvern.node.Deadline;
import org.halvern.node.rpc.Failures;
import org.halvern.replication.peers.Peers;
import org.halvern.replication.peers.Timing;
import org.halvern.replication.wire.PeerRequest;

/**
 * Tells whether a follower can call the leader whose calls it gets. It pings as heartbeats come,
 * and counts those and not the time, so a pause of either process is not taken for a broken way.
 */
final class WayToLeader {
  private static final Duration PAUSE = Timing.HEARTBEAT.multipliedBy(3).dividedBy(4);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final int MOST_UNANSWERED = 6;

  private final Peers peers;
  private String leader = "";
  private Deadline nextPing = Deadline.now();
  private int unanswered;

  WayToLeader(Peers peers) {
    this.peers = peers;
  }

  void heardFrom(String node) {
    if (isPingDue(node)) {
      var _ =
          peers
              .send(node, PeerRequest.newBuilder().setPing(true).build(), TIMEOUT)
              .whenComplete(
                  (_, failure) -> {
                    if (failure == null || Failures.unwrap(failure) instanceof Refusal) {
                      noteAnswer();
                    }
                  });
    }
  }

  synchronized boolean isBrokenTo(String node) {
    return node.equals(leader) && unanswered > MOST_UNANSWERED;
  }

  private synchronized boolean isPingDue(String node) {
    if (!node.equals(leader)) {
      leader = node;
      unanswered = 0;
    }
    if (!nextPing.passed()) {
      return false;
    }
    nextPing = Deadline.after(PAUSE);
    unanswered++;
    return true;
  }

  private synchronized void noteAnswer() {
    unanswered = 0;
  }
}
