package org.halvern.replication;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.server.raftlog.RaftLog;
import org.halvern.model.Refusal;
import org.halvern.node.Deadline;
import org.halvern.node.rpc.Failures;
import org.halvern.replication.wire.Command;
import org.halvern.replication.wire.Hold;
import org.halvern.replication.wire.PeerReply;
import org.halvern.replication.wire.PeerRequest;
import org.halvern.replication.wire.Propose;
import org.halvern.replication.wire.Proposed;

/** Gets a command to the leader, through elections, with its files on a majority first. */
final class Proposer {
  /** A larger command travels as an attachment, which keeps the log's buffers small. */
  private static final int MAX_INLINE_BYTES = RaftSettings.MAX_ENTRY_BYTES / 2;

  private static final int MAX_ATTACHMENTS = 4096;
  private static final Duration RETRY_PAUSE = Duration.ofMillis(25);
  private static final Duration HOLD_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration HOLD_RETRY_PAUSE = Duration.ofMillis(200);

  /** How long copying may fail on too many peers before the proposal is refused. */
  private static final Duration HOLD_PATIENCE = Duration.ofSeconds(15);

  private final Parts parts;
  private final Supervisor supervisor;

  Proposer(Parts parts, Supervisor supervisor) {
    this.parts = parts;
    this.supervisor = supervisor;
  }

  Applied propose(byte[] bytes, List<Path> files, Duration timeout) {
    if (bytes.length > Replica.MAX_COMMAND_BYTES || files.size() > MAX_ATTACHMENTS) {
      throw new Refusal(
          Refusal.Kind.TOO_LARGE,
          "a log entry takes at most %d bytes and %d files"
              .formatted(Replica.MAX_COMMAND_BYTES, MAX_ATTACHMENTS));
    }
    Deadline deadline = Deadline.after(timeout);
    Command.Builder command = Command.newBuilder();
    try {
      for (Path file : files) {
        command.addAttachments(parts.attachments().add(name -> Disk.link(file, name)));
      }
      if (bytes.length > MAX_INLINE_BYTES) {
        parts.space().requireRoomFor(bytes.length);
        command.addAttachments(parts.attachments().add(name -> Files.write(name, bytes)));
        command.setInLastAttachment(true);
      } else {
        command.setInline(ByteString.copyFrom(bytes));
      }
      if (command.getAttachmentsCount() > 0) {
        spread(Hold.newBuilder().addAllFiles(command.getAttachmentsList()).build(), deadline);
      }
      return commit(command.build(), deadline);
    } catch (IOException e) {
      throw Waits.unavailable(parts.peers().self() + " cannot store the files: " + e.getMessage());
    } finally {
      parts.attachments().unpin(command.getAttachmentsList(), RaftLog.INVALID_LOG_INDEX);
    }
  }

  private Applied commit(Command command, Deadline deadline) {
    String obstacle;
    do {
      Optional<Member> member = supervisor.member();
      Optional<String> leader = member.flatMap(Member::leaderNode);
      obstacle = "no replica leads; a majority of " + parts.peers().group() + " must be up";
      if (leader.isPresent()) {
        Proposed reply =
            leader.get().equals(parts.peers().self())
                ? member.get().leadership().propose(command, leader.get(), deadline.left())
                : forward(command, member.get(), leader.get(), deadline);
        if (reply.getTryAgain().isEmpty()) {
          Mark mark = new Mark(reply.getPosition(), reply.getHash());
          return new Applied(mark, reply.getResult().asReadOnlyByteBuffer());
        }
        obstacle = reply.getTryAgain();
      }
      Waits.sleep(deadline.leftAtMost(RETRY_PAUSE));
    } while (!deadline.passed() && !supervisor.isStopping());
    throw Waits.unavailable(obstacle);
  }

  /** Gives up on a leader as soon as it is replaced, since a paused one never answers. */
  private Proposed forward(Command command, Member member, String leader, Deadline deadline) {
    Propose propose =
        Propose.newBuilder()
            .setCommand(command)
            .setTimeoutMillis(deadline.left().toMillis())
            .build();
    CompletableFuture<PeerReply> reply =
        parts
            .peers()
            .send(leader, PeerRequest.newBuilder().setPropose(propose).build(), deadline.left());
    while (!Waits.done(reply, RETRY_PAUSE)) {
      if (deadline.passed() || !member.leaderNode().equals(Optional.of(leader))) {
        reply.cancel(false);
      }
    }
    try {
      return reply.join().getProposed();
    } catch (RuntimeException e) {
      if (Failures.unwrap(e) instanceof Refusal refusal) {
        throw refusal;
      }
      return Proposed.newBuilder().setTryAgain("the leader " + leader + " does not answer").build();
    }
  }

  /**
   * Waits until a majority holds the files. Safety does not depend on this, since no replica stores
   * the entry without them; but the log would stand still while they are copied.
   */
  private void spread(Hold hold, Deadline deadline) {
    Peers peers = parts.peers();
    CountDownLatch majority = new CountDownLatch(peers.majority() - 1);
    AtomicReference<Deadline> hopelessAt = new AtomicReference<>(Deadline.after(HOLD_PATIENCE));
    AtomicReference<String> obstacle = new AtomicReference<>("the copy is too slow");
    for (String peer : peers.others()) {
      Thread.startVirtualThread(
          () -> {
            do {
              try {
                if (peers
                    .call(peer, PeerRequest.newBuilder().setHold(hold), HOLD_TIMEOUT)
                    .getHeld()) {
                  majority.countDown();
                  return;
                }
                hopelessAt.set(Deadline.after(HOLD_PATIENCE));
              } catch (Refusal e) {
                obstacle.set(String.valueOf(e.getMessage()));
                Waits.sleep(HOLD_RETRY_PAUSE);
              }
            } while (majority.getCount() > 0 && !deadline.passed() && !hopelessAt.get().passed());
          });
    }
    try {
      while (!majority.await(HOLD_RETRY_PAUSE.toMillis(), TimeUnit.MILLISECONDS)) {
        if (deadline.passed() || hopelessAt.get().passed() || supervisor.isStopping()) {
          hopelessAt.set(Deadline.now());
          throw Waits.unavailable("the files did not reach most replicas: " + obstacle.get());
        }
      }
    } catch (InterruptedException e) {
      throw Waits.interrupted();
    }
  }
}
