package org.halvern.replication.membership;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Consumer;
import org.halvern.replication.CorruptFileException;
import org.halvern.replication.Mark;
import org.halvern.replication.files.CheckpointFolder;
import org.halvern.replication.files.Checksums;
import org.halvern.replication.files.EntryId;
import org.halvern.replication.files.MarkHistory;
import org.halvern.replication.peers.MemberIds;
import org.halvern.replication.ratis.RaftFolder;
import org.halvern.replication.ratis.RatisMember;
import org.halvern.replication.state.Applier;
import org.halvern.replication.state.ReplicaContext;
import org.halvern.replication.wire.Loan;
import org.halvern.replication.wire.Manifest;
import org.halvern.replication.wire.PeerRequest;
import org.halvern.replication.wire.Place;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The steps that start, stop and rebuild a replica's {@link RatisMember}. The {@link
 * GroupSupervisor} decides when, and is the only caller. Every step may be cut short by a crash:
 * the identity is revoked before anything is lost, and granted only over files that are complete.
 */
final class MemberStarter {
  private static final Logger LOG = LoggerFactory.getLogger(MemberStarter.class);

  private final ReplicaContext context;
  private final RaftFolder raftFolder;
  private final Checkpointer checkpointer;
  private final String node;
  private volatile @Nullable RatisMember member;
  private volatile String suspicion = "its data folder is empty, a copy or a restored backup";

  private volatile boolean foundEmpty;

  /** A checkpoint that was verified as it arrived need not be read again. */
  private long verifiedIndex = EntryId.NO_INDEX;

  MemberStarter(ReplicaContext context, RaftFolder raftFolder, Checkpointer checkpointer) {
    this.raftFolder = raftFolder;
    this.context = context;
    this.checkpointer = checkpointer;
    this.node = context.peers().self();
  }

  Optional<RatisMember> member() {
    return Optional.ofNullable(member);
  }

  /** Why this replica was last distrusted. */
  String suspicion() {
    return suspicion;
  }

  /** Notes why it may have to be rebuilt. It keeps its member id until then. */
  void suspect(String why) {
    suspicion = why;
  }

  /**
   * Whether the folder was read to its end, and holds no usable log. A failure never shows that.
   */
  boolean isFoundEmpty() {
    return foundEmpty;
  }

  /** Checks the folder and starts on what is usable in it. Without anything, no member starts. */
  void start() throws IOException {
    foundEmpty = false;
    if (context.identity().exists()) {
      context.identity().endFounding();
    } else if (context.identity().mayFound() && !hasFiles()) {
      raftFolder.delete(); // What a failed founding left is no damage.
    }
    Optional<EntryId> last;
    try {
      last = check();
    } catch (CorruptFileException e) {
      distrust(String.valueOf(e.getMessage()));
      foundEmpty = true;
      return;
    }
    Optional<String> id = context.identity().memberId(node);
    if (id.isPresent() || last.isPresent()) {
      context.applier().restore();
      raftFolder.setConfiguration(context.applier().progress().configuration());
      run(id.orElseGet(() -> MemberIds.fresh(node)), id.isPresent());
    } else {
      foundEmpty = true;
    }
  }

  void stop() throws IOException {
    RatisMember running = member;
    member = null;
    checkpointer.pause();
    if (running != null) {
      running.close();
    }
  }

  /** Gives up the member id for good. The data stays until the group is known to be whole. */
  void distrust(String why) throws IOException {
    LOG.warn("{} stops voting and serving, and will rejoin: {}", node, why);
    suspicion = why;
    member().ifPresent(RatisMember::distrust);
    context.identity().revoke();
  }

  void found() throws IOException {
    LOG.info("{} founds its group", node);
    foundEmpty = false;
    raftFolder.create(0);
    context.identity().grant(MemberIds.founder(node));
    start();
  }

  /** What the folder shows to be committed; empty if nothing in it can be read. */
  Optional<MarkHistory> committed() {
    return member()
        .map(own -> own.entries().committed())
        .or(() -> context.checkpoints().newest().map(CheckpointFolder::history));
  }

  boolean hasFiles() throws IOException {
    return context.checkpoints().anyOnDisk() || raftFolder.hasSegments();
  }

  /**
   * What a leader must hold before the files here may go; empty if an I/O error hides that. A
   * replica that could not start has yet to read its log.
   */
  Optional<Mark> atStake() throws IOException {
    if (member == null && hasFiles()) {
      try {
        return Optional.of(raftFolder.committed(context.checkpoints().load()).mark());
      } catch (CorruptFileException damaged) {
        return Optional.of(Mark.START); // No history can be told without its manifest.
      } catch (IOException e) {
        LOG.warn("{} cannot tell what its log holds", node, e);
        return Optional.empty();
      }
    }
    return Optional.of(committed().orElse(MarkHistory.EMPTY).mark());
  }

  /** Asks a leader to prove itself, and whether it holds the mark. */
  PeerRequest.Builder confirmation(Mark own) throws IOException {
    return PeerRequest.newBuilder()
        .setHoldsNothing(foundEmpty && !hasFiles())
        .setConfirm(Place.newBuilder().setPosition(own.position()).setHash(own.hash()));
  }

  /**
   * Starts from the confirmed leader's checkpoint, under a new id.
   *
   * @param superseded whether the leader holds all that was committed here; if not, the old files
   *     are kept
   */
  void rebuildFrom(String leader, boolean superseded, Consumer<String> progress)
      throws IOException {
    LOG.info("{} rejoins its group through {}, since {}", node, leader, suspicion);
    context.identity().revoke();
    checkpointer.pause();
    Optional<Loan> loan = context.catchUp().borrow(leader);
    try (var _ = LoanKeeper.keep(context, leader, loan)) {
      rebuildOn(loan, leader, superseded, progress);
    }
  }

  private void rebuildOn(
      Optional<Loan> loan, String leader, boolean superseded, Consumer<String> progress)
      throws IOException {
    Optional<Manifest> wanted = loan.map(Loan::getManifest);
    if (wanted.isPresent()) {
      context.catchUp().reuseLocalFiles(wanted.get());
      // The old data stays as long as it can, in case the leader's disk is the next to go.
      if (superseded && !context.space().hasRoomFor(context.catchUp().missingBytes(wanted.get()))) {
        discard();
      }
      gather(leader, loan.orElseThrow(), progress);
    }
    if (!superseded) {
      stop();
      Path kept = context.provenance().setAside();
      LOG.warn("{} keeps its history in {}, since {} may lack part of it", node, kept, leader);
      context.catchUp().takeBackFrom(kept);
    }
    foundEmpty = false;
    discard();
    if (wanted.isPresent()) {
      install(wanted.get());
    }
    raftFolder.create(wanted.map(Manifest::getTerm).orElse(0L));
    context.identity().grant(MemberIds.fresh(node));
    context.signals().clearDistrust();
    start();
  }

  /** Moves a history that the group has given up out of the way, and goes on as an empty folder. */
  void setHistoryAside() throws IOException {
    distrust("its group was rebuilt from another history");
    stop();
    LOG.warn("{} keeps its history in {}", node, context.provenance().setAside());
    discard();
    context.provenance().forgetOrigin();
  }

  /** Skips ahead to the leader's checkpoint. The member goes on voting and serving meanwhile. */
  void skipAheadTo(String leader, Consumer<String> progress) throws IOException {
    Optional<Loan> loan = context.catchUp().borrow(leader);
    Optional<Manifest> wanted = loan.map(Loan::getManifest);
    Applier.Progress applied = context.applier().progress();
    if (wanted.isEmpty() || wanted.get().getIndex() <= applied.last().index()) {
      return;
    }
    MarkHistory offered =
        new MarkHistory(wanted.get().getTenuresList(), wanted.get().getPosition());
    if (!offered.holds(applied.history().mark())) {
      context.signals().distrust("its history differs from the leader's");
      return;
    }
    try (var _ = LoanKeeper.keep(context, leader, loan)) {
      copyBesideMember(leader, loan.orElseThrow(), progress);
      stop();
      start();
    }
  }

  private void copyBesideMember(String leader, Loan loan, Consumer<String> progress)
      throws IOException {
    checkpointer.pause();
    try {
      context.catchUp().reuseLocalFiles(loan.getManifest());
      gather(leader, loan, progress);
      install(loan.getManifest());
    } catch (IOException | RuntimeException e) {
      member().ifPresent(checkpointer::resume);
      throw e;
    }
  }

  /** Makes this replica the only member, under a new id. The others then rejoin it. */
  void refound() throws IOException {
    LOG.warn("{} has the most advanced log, and forms its group again from it", node);
    context.identity().revoke();
    stop();
    EntryId last = check().orElseThrow(() -> new IOException("the log is gone"));
    String id = MemberIds.fresh(node);
    context.identity().grant(id);
    context.applier().restore();
    raftFolder.setSoleMember(id, last);
    run(id, true);
  }

  private void discard() throws IOException {
    stop();
    raftFolder.delete();
    context.checkpoints().deleteAll();
    context.attachments().deleteAll();
    context.applier().restore(); // The state lets go of its links to the old files.
  }

  private void gather(String leader, Loan loan, Consumer<String> progress) throws IOException {
    long totalMib = Math.ceilDiv(Checksums.totalBytes(loan.getManifest().getFilesList()), 1 << 20);
    LOG.info("{} catches up from a checkpoint of {} MiB on {}", node, totalMib, leader);
    context
        .catchUp()
        .gather(
            leader,
            loan,
            bytes ->
                progress.accept(
                    "copied %d of %d MiB from %s".formatted(bytes >> 20, totalMib, leader)));
  }

  private void install(Manifest wanted) throws IOException {
    context.catchUp().install(wanted);
    verifiedIndex = wanted.getIndex();
  }

  /** Verifies the checkpoint and repairs the log; returns the last entry that is left. */
  private Optional<EntryId> check() throws IOException {
    Optional<CheckpointFolder> checkpoint = context.checkpoints().load();
    checkpoint.map(CheckpointFolder::history).ifPresent(context.provenance()::learn);
    if (checkpoint.isPresent() && checkpoint.get().index() != verifiedIndex) {
      checkpoint.get().verifyOnEveryCore();
    }
    verifiedIndex = EntryId.NO_INDEX;
    if (checkpoint.isEmpty() && !raftFolder.exists()) {
      if (context.identity().memberId(node).isPresent()) {
        distrust("its log is gone");
      }
      return Optional.empty();
    }
    Optional<EntryId> last = raftFolder.repair(checkpoint, context.attachments(), this::distrust);
    if (context.provenance().isProved() && context.identity().memberId(node).isPresent()) {
      context.attachments().deleteStrays();
    }
    return last;
  }

  private void run(String id, boolean trusted) throws IOException {
    RatisMember started = new RatisMember(context, raftFolder, id, trusted);
    checkpointer.resume(started);
    member = started;
  }
}
