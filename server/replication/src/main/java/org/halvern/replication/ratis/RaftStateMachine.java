package org.halvern.replication.ratis;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.FileListSnapshotInfo;
import org.halvern.replication.Applied;
import org.halvern.replication.files.CheckpointFolder;
import org.halvern.replication.files.EntryId;
import org.halvern.replication.state.ReplicaContext;
import org.halvern.replication.wire.Command;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Hands what one run of Ratis commits to the {@link Applier}, and results to their proposers. */
final class RaftStateMachine extends BaseStateMachine {

  private static final Logger LOG = LoggerFactory.getLogger(RaftStateMachine.class);

  private final ReplicaContext context;
  private final RaftFolder folder;
  private final long run;
  private final CommitHint commitHint;
  private final Map<Long, CompletableFuture<Applied>> proposers = new ConcurrentHashMap<>();
  private final Optional<CheckpointFolder> startedFrom;
  private final long recordedTerm;
  private final long configurationIndex;
  private volatile @Nullable Throwable failure;
  private volatile boolean stopping;
  private volatile boolean takesEntries;

  RaftStateMachine(ReplicaContext context, RaftFolder folder, long run, CommitHint commitHint)
      throws IOException {
    this.recordedTerm = folder.recordedTerm();
    this.configurationIndex = folder.configurationIndex();
    this.folder = folder;
    this.commitHint = commitHint;
    this.context = context;
    this.run = run;
    this.startedFrom = context.checkpoints().newest();
    setLastAppliedTermIndex(RaftEntries.termIndexOf(context.applier().progress().last()));
  }

  /** Ratis has just read its small files, and takes one that it cannot read for absent. */
  @Override
  public void initialize(RaftServer server, RaftGroupId group, RaftStorage storage)
      throws IOException {
    if (storage.getMetadataFile().getMetadata().getTerm() < recordedTerm) {
      throw new IOException("the term and the vote could not be read");
    }
    if (server.getDivision(group).getRaftConf().getLogEntryIndex() != configurationIndex) {
      throw new IOException("the list of members could not be read");
    }
    super.initialize(server, group, storage);
  }

  /** Completes when this run's call is applied. The caller completes it if it gives up. */
  CompletableFuture<Applied> expect(long callId) {
    CompletableFuture<Applied> applied = new CompletableFuture<>();
    proposers.put(callId, applied);
    var _ = applied.whenComplete((_, _) -> proposers.remove(callId));
    return applied;
  }

  Optional<Throwable> failure() {
    return Optional.ofNullable(failure);
  }

  /** After a failure nothing more is applied, until the next run restores the checkpoint. */
  void fail(Throwable cause) {
    if (failure == null && !stopping) {
      failure = cause;
      context.signals().wake();
    }
  }

  /** Until then it only replays, which must work on a full disk. */
  void noteTakingEntries() {
    takesEntries = true;
  }

  void stop() {
    stopping = true;
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto entry = transaction.getLogEntry();
    if (isApplying()) {
      try {
        Command command = RaftEntries.of(entry).orElseThrow();
        boolean proposedHere = command.getRun() == run;
        if (proposedHere || takesEntries) {
          folder.syncIfChanged(entry.getTerm()); // This copy may have made the majority.
        }
        commitHint.raise(TermIndex.valueOf(entry));
        Applied applied =
            context.applier().apply(new EntryId(entry.getTerm(), entry.getIndex()), command);
        CompletableFuture<Applied> proposer =
            proposedHere ? proposers.get(entry.getStateMachineLogEntry().getCallId()) : null;
        if (proposer != null) {
          proposer.complete(applied);
        }
      } catch (IOException | RuntimeException | Error e) {
        LOG.error("{} cannot apply log entry {}", context.peers().self(), entry.getIndex(), e);
        fail(e);
      }
    }
    updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
    return CompletableFuture.completedFuture(Message.EMPTY);
  }

  @Override
  public void notifyConfigurationChanged(long term, long index, RaftConfigurationProto members) {
    if (isApplying()) {
      LogEntryProto entry =
          LogEntryProto.newBuilder()
              .setTerm(term)
              .setIndex(index)
              .setConfigurationEntry(members)
              .build();
      context
          .applier()
          .skip(new EntryId(term, index), Optional.of(ByteString.copyFrom(entry.toByteArray())));
      context.signals().wake();
    }
  }

  @Override
  public void notifyTermIndexUpdated(long term, long index) {
    if (isApplying()) {
      context.applier().skip(new EntryId(term, index), Optional.empty());
    }
    super.notifyTermIndexUpdated(term, index);
  }

  /** A checkpoint copied from a peer counts only from the next run on, which starts from it. */
  @Override
  public @Nullable SnapshotInfo getLatestSnapshot() {
    return context
        .checkpoints()
        .newest()
        .filter(newest -> newest.index() <= context.applier().progress().last().index())
        .or(() -> startedFrom)
        .map(from -> new FileListSnapshotInfo(List.of(), RaftEntries.termIndexOf(from.lastEntry())))
        .orElse(null);
  }

  @Override
  public void notifyLogFailed(Throwable cause, LogEntryProto entry) {
    fail(cause);
  }

  @Override
  public void notifyLeaderChanged(RaftGroupMemberId member, RaftPeerId leader) {
    context.signals().wake();
  }

  @Override
  public void notifyLeaderReady() {
    context.signals().wake();
  }

  @Override
  public void notifyNotLeader(Collection<TransactionContext> pending) {
    context.signals().wake();
  }

  private boolean isApplying() {
    return failure == null && !stopping;
  }
}
