package org.halvern.replication.membership;

import com.google.common.base.Stopwatch;
import com.google.protobuf.ByteString;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import org.halvern.model.Refusal;
import org.halvern.node.Deadline;
import org.halvern.node.rpc.Failures;
import org.halvern.replication.Applied;
import org.halvern.replication.CommandBytes;
import org.halvern.replication.LeaderCall;
import org.halvern.replication.Mark;
import org.halvern.replication.Replica;
import org.halvern.replication.files.Disk;
import org.halvern.replication.files.EntryId;
import org.halvern.replication.peers.AttachmentPush;
import org.halvern.replication.peers.Waits;
import org.halvern.replication.ratis.RatisMember;
import org.halvern.replication.state.ReplicaContext;
import org.halvern.replication.state.Tuning;
import org.halvern.replication.wire.Command;
import org.halvern.replication.wire.PeerReply;
import org.halvern.replication.wire.PeerRequest;
import org.halvern.replication.wire.Propose;
import org.halvern.replication.wire.Proposed;

/** Gets a command to the leader, through elections, with its files on a majority first. */
final class Proposer {
  /** A larger command travels as an attachment, which keeps the log's buffers small. */
  private static final int MAX_INLINE_BYTES = Tuning.MAX_ENTRY_BYTES / 2;

  private static final int MAX_ATTACHMENTS = 4096;
  private static final Duration RETRY_PAUSE = Duration.ofMillis(25);

  private final ReplicaContext context;
  private final GroupSupervisor supervisor;

  Proposer(ReplicaContext context, GroupSupervisor supervisor) {
    this.context = context;
    this.supervisor = supervisor;
  }

  Applied propose(
      CommandBytes bytes, List<Path> files, Duration timeout, Duration mostWithoutLeader) {
    if (bytes.size() > Replica.MAX_COMMAND_BYTES || files.size() > MAX_ATTACHMENTS) {
      throw new Refusal(
          Refusal.Kind.TOO_LARGE,
          "a log entry takes at most %d bytes and %d files"
              .formatted(Replica.MAX_COMMAND_BYTES, MAX_ATTACHMENTS));
    }
    Deadline deadline = Deadline.after(timeout);
    BooleanSupplier leaderless = leaderlessFor(mostWithoutLeader);
    Command.Builder command = Command.newBuilder();
    try {
      for (Path file : files) {
        command.addAttachments(context.attachments().add(name -> Disk.link(file, name)));
      }
      if (bytes.size() > MAX_INLINE_BYTES) {
        context.space().requireRoomFor(bytes.size());
        command.addAttachments(context.attachments().add(name -> write(name, bytes)));
        command.setInLastAttachment(true);
      } else {
        ByteString.Output inline = ByteString.newOutput(bytes.size());
        bytes.writer().writeTo(inline);
        command.setInline(inline.toByteString());
      }
      if (command.getAttachmentsCount() > 0) {
        new AttachmentPush(context.peers(), command.getAttachmentsList(), deadline)
            .awaitMajority(() -> supervisor.isStopping() || leaderless.getAsBoolean());
      }
      return commit(command.build(), deadline, leaderless);
    } catch (IOException e) {
      throw Waits.unavailable(
          context.peers().self() + " cannot store the files: " + e.getMessage());
    } finally {
      context.attachments().unpin(command.getAttachmentsList(), EntryId.NO_INDEX);
    }
  }

  /** A channel would keep a native buffer as large as the largest piece. */
  private static void write(Path file, CommandBytes bytes) throws IOException {
    try (var out = new FileOutputStream(file.toFile())) {
      bytes.writer().writeTo(out);
    }
  }

  /** It counts from the first of an unbroken series of looks that found no leader. */
  private BooleanSupplier leaderlessFor(Duration limit) {
    Stopwatch unled = Stopwatch.createUnstarted();
    return () -> {
      if (leader().isPresent()) {
        unled.reset();
      } else if (!unled.isRunning()) {
        unled.start();
      }
      return unled.elapsed().compareTo(limit) > 0;
    };
  }

  private Applied commit(Command command, Deadline deadline, BooleanSupplier giveUp) {
    Proposed reply = callLeader(new Proposal(command), deadline, giveUp);
    return new Applied(
        new Mark(reply.getPosition(), reply.getHash()), reply.getResult().asReadOnlyByteBuffer());
  }

  /** Gives up on a leader as soon as it is replaced, since a paused one never answers. */
  <R> R callLeader(LeaderCall<R> call, Deadline deadline, BooleanSupplier giveUp) {
    // What it would propose may rest on its own contents, or on its own numbers of patients.
    context.divergence().requireNone();
    String obstacle;
    do {
      Optional<String> leader = leader();
      obstacle = "no replica leads; a majority of " + context.peers().group() + " must be up";
      if (giveUp.getAsBoolean()) {
        break;
      } else if (leader.isPresent()) {
        CompletableFuture<R> attempt = call.send(leader.get(), deadline.left());
        while (!Waits.done(attempt, call.pause())) {
          if (deadline.passed() || !leader().equals(leader)) {
            attempt.cancel(false);
          }
        }
        if (attempt.state() == Future.State.SUCCESS) {
          obstacle = call.obstacleIn(attempt.resultNow());
          if (obstacle.isEmpty()) {
            return attempt.resultNow();
          }
        } else if (!attempt.isCancelled()
            && Failures.unwrap(attempt.exceptionNow()) instanceof Refusal refusal) {
          throw refusal;
        } else {
          obstacle = "the leader " + leader.get() + " does not answer";
        }
      }
      if (leader().equals(leader)) {
        Waits.sleep(deadline.leftAtMost(call.pause()));
      }
    } while (!deadline.passed() && !supervisor.isStopping());
    throw Waits.unavailable(obstacle);
  }

  private Optional<String> leader() {
    return supervisor.member().flatMap(RatisMember::leaderNode);
  }

  /** Commits a command whose files are on a majority. */
  Proposed proposeHere(Command command, String proposer, Duration timeout) {
    return supervisor
        .member()
        .map(member -> member.leadership().propose(command, proposer, timeout))
        .orElseGet(() -> Proposed.newBuilder().setTryAgain("the leader is restarting").build());
  }

  private final class Proposal implements LeaderCall<Proposed> {
    private final Command command;

    Proposal(Command command) {
      this.command = command;
    }

    @Override
    public CompletableFuture<Proposed> send(String leader, Duration timeout) {
      if (leader.equals(context.peers().self())) {
        return CompletableFuture.completedFuture(proposeHere(command, leader, timeout));
      }
      Propose.Builder propose =
          Propose.newBuilder().setCommand(command).setTimeoutMillis(timeout.toMillis());
      CompletableFuture<PeerReply> reply =
          context
              .peers()
              .send(leader, PeerRequest.newBuilder().setPropose(propose).build(), timeout);
      CompletableFuture<Proposed> proposed = reply.thenApply(PeerReply::getProposed);
      var _ = proposed.whenComplete((_, _) -> reply.cancel(false));
      return proposed;
    }

    @Override
    public String obstacleIn(Proposed reply) {
      return reply.getTryAgain();
    }

    @Override
    public Duration pause() {
      return RETRY_PAUSE;
    }
  }
}
