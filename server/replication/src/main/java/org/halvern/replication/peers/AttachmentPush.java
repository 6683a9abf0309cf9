package org.halvern.replication.peers;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.halvern.model.Refusal;
import org.halvern.node.Deadline;
import org.halvern.replication.wire.FileInfo;
import org.halvern.replication.wire.Hold;
import org.halvern.replication.wire.PeerRequest;

/**
 * Has the peers copy a proposal's attachments before it is proposed. Safety does not depend on
 * this, since no replica stores the entry without them; but the log would stand still while they
 * are copied.
 */
public final class AttachmentPush {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration RETRY_PAUSE = Duration.ofMillis(200);

  /** How long no peer may be seen copying before the proposal is refused. */
  private static final Duration MOST_WAIT_WITHOUT_PROGRESS = Duration.ofSeconds(15);

  private final Peers peers;
  private final Hold hold;
  private final Deadline deadline;
  private final CountDownLatch majority;
  private volatile Deadline giveUpAt = Deadline.after(MOST_WAIT_WITHOUT_PROGRESS);
  private volatile String obstacle = "the copy is too slow";
  private volatile boolean over;

  public AttachmentPush(Peers peers, List<FileInfo> files, Deadline deadline) {
    this.peers = peers;
    this.hold = Hold.newBuilder().addAllFiles(files).build();
    this.deadline = deadline;
    this.majority = new CountDownLatch(peers.majority() - 1);
  }

  /** The other peers go on copying after this returns. */
  public void awaitMajority(BooleanSupplier stopping) {
    peers.others().forEach(peer -> Thread.startVirtualThread(() -> askToCopy(peer)));
    try {
      while (!majority.await(RETRY_PAUSE.toMillis(), TimeUnit.MILLISECONDS)) {
        if (deadline.passed() || giveUpAt.passed() || stopping.getAsBoolean()) {
          throw Waits.unavailable("the files did not reach most replicas: " + obstacle);
        }
      }
    } catch (InterruptedException e) {
      throw Waits.interrupted();
    } finally {
      over = true;
    }
  }

  private void askToCopy(String peer) {
    do {
      try {
        if (peers.call(peer, PeerRequest.newBuilder().setHold(hold), CALL_TIMEOUT).getHeld()) {
          majority.countDown();
          return;
        }
        giveUpAt = Deadline.after(MOST_WAIT_WITHOUT_PROGRESS);
      } catch (Refusal e) {
        obstacle = String.valueOf(e.getMessage());
        Waits.sleep(RETRY_PAUSE);
      }
    } while (!over);
  }
}
