package org.halvern.ledger;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.halvern.ledger.state.LedgerState;
import org.halvern.ledger.wire.Command;
import org.halvern.ledger.wire.Genesis;
import org.halvern.ledger.wire.Nothing;
import org.halvern.ledger.wire.PageRun;
import org.halvern.ledger.wire.ReadPages;
import org.halvern.ledger.wire.Rebuild;
import org.halvern.ledger.wire.Result;
import org.halvern.ledger.wire.Review;
import org.halvern.ledger.wire.Seen;
import org.halvern.ledger.wire.Tick;
import org.halvern.ledger.wire.Turn;
import org.halvern.model.Refusal;
import org.halvern.model.Snapshot;
import org.halvern.model.WithdrawalKey;

/** The real state machine behind the real client, with no log or network between them. */
final class DirectLedger implements Ledger, AutoCloseable {
  static final Duration RETENTION = Duration.ofDays(7);

  final List<Command> log = new ArrayList<>();
  final List<Result> results = new ArrayList<>();
  final AuditTrail audit = new AuditTrail(this, "node");
  final Snapshots snapshots = new SnapshotCalls(this, audit);
  final LedgerAdmin admin = new LedgerAdmin(this, audit);

  final Set<String> restored = ConcurrentHashMap.newKeySet();
  volatile String secret = "the operator's";
  private final Path folder;
  private LedgerState state;
  private Optional<TwinLedger> twin = Optional.empty();
  private int restarts;
  private boolean closed;

  DirectLedger(Path folder, String... sites) throws IOException {
    this.folder = folder;
    state = new LedgerState(folder.resolve("0"));
    state.upgrade();
    Optional.ofNullable(Integer.getInteger("ledger.restartEvery")).ifPresent(n -> addTwin(n, 0));
    Genesis.Builder genesis = Genesis.newBuilder().setKey0(folder.hashCode());
    call(Command.newBuilder().setGenesis(genesis.addAllSites(List.of(sites))));
  }

  @Override
  public synchronized Result send(Command command, Duration timeout) {
    if (closed) {
      // A follower's thread can outlive its test, and a closed RocksDB crashes the JVM.
      throw new Refusal(Refusal.Kind.UNAVAILABLE, "the ledger is closed");
    }
    if (command.hasTakeBallot()
        || command.hasHandInWithdrawals()
        || command.getRebuild().getLostSecret()) {
      command =
          command.toBuilder()
              .setWithdrawalKey(ByteString.copyFrom(WithdrawalKey.derive(secret)))
              .build();
    }
    log.add(command);
    state.beginEntry(log.size());
    results.add(state.apply(command));
    twin.ifPresent(other -> other.apply(log.size(), log.getLast(), results.getLast()));
    return results.getLast();
  }

  /** This state as the only node that serves runs of pages. */
  List<BulkReading.Source> sources() {
    return List.of(wanted -> CompletableFuture.completedFuture(readPages(wanted)));
  }

  synchronized PageRun readPages(ReadPages wanted) {
    return state.readingOf(wanted).get();
  }

  /** Of the last entry. */
  synchronized Seen mark() {
    return Seen.newBuilder().setEpoch(state.doubts().getEpoch()).setPosition(log.size()).build();
  }

  /** For one request, which is made now. */
  synchronized LedgerAdmin inNewTurn() {
    Turn.Builder turn =
        Turn.newBuilder()
            .setSnapshot(
                call(Command.newBuilder().setNewestSnapshot(Nothing.getDefaultInstance()))
                    .getCut()
                    .getSequence());
    turn.setMark(mark());
    return admin.under(new RequestKey(RequestKey.fresh().text(), Optional.of(turn.build())));
  }

  SiteLog site(String name) {
    return new SiteLog(name, callsOf(name));
  }

  SiteLedger callsOf(String site) {
    return new RemoteSiteLedger(this, site, Set::of, () -> restored.contains(site));
  }

  Snapshot newest() {
    return snapshots.newest(TIMEOUT).join();
  }

  /** Delivers every command so far once more, as a network that duplicates and delays might. */
  void deliverAllAgain() {
    List.copyOf(log).forEach(command -> send(command, TIMEOUT));
  }

  synchronized void pass(Duration time) {
    Tick.Builder tick =
        Tick.newBuilder()
            .setFromAgeMillis(state.ageMillis())
            .setElapsedMillis(time.toMillis())
            .setRetentionMillis(RETENTION.toMillis());
    call(Command.newBuilder().setTick(tick));
  }

  /** A copy of the state, for {@link #rollBackTo}. */
  synchronized Path copy() {
    Path checkpoint = folder.resolve(String.valueOf(++restarts));
    state.checkpoint(checkpoint);
    return checkpoint;
  }

  /** Loses everything, and is founded anew. */
  void refound(String... sites) {
    refoundInFormat(LedgerState.FORMAT, sites);
  }

  synchronized void upgrade() {
    state.upgrade();
    twin.ifPresent(other -> other.state().upgrade());
  }

  synchronized void addTwin(int restartEvery, long seed) {
    if (twin.isEmpty()) {
      twin = Optional.of(new TwinLedger(folder, state, restartEvery, seed));
    }
  }

  synchronized void assertTwinHasTheSameContents() throws IOException {
    twin.orElseThrow().assertSameContentsAs(state);
  }

  /** As the first entry of this release does. */
  synchronized void adoptCurrentRules() {
    state.adoptRules(Snapshot.CURRENT_RULES);
    twin.ifPresent(other -> other.state().adoptRules(Snapshot.CURRENT_RULES));
  }

  synchronized void refoundInFormat(int format, String... sites) {
    rollBackTo(folder.resolve(String.valueOf(++restarts)));
    state.upgradeTo(format);
    twin.ifPresent(other -> other.state().upgradeTo(format));
    call(
        Command.newBuilder()
            .setGenesis(Genesis.newBuilder().setKey0(restarts).addAllSites(List.of(sites))));
  }

  void review(Review.Builder review) {
    call(Command.newBuilder().setReview(review.setEpoch(state.doubts().getEpoch())));
  }

  void rebuild(int highestEpoch, String... sites) {
    Rebuild.Builder rebuild =
        Rebuild.newBuilder().setHighestEpoch(highestEpoch).addAllSites(List.of(sites));
    call(
        Command.newBuilder()
            .setRebuild(rebuild)
            .addAudit(audit.entryFor(Act.onNetwork("admin", "rebuild-ledger", ""))));
  }

  void restartFromCheckpoint() {
    rollBackTo(copy());
  }

  synchronized void rollBackTo(Path checkpoint) {
    state.close();
    try {
      state = new LedgerState(checkpoint);
      twin.ifPresent(other -> other.copy(state));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    state.close();
    twin.ifPresent(TwinLedger::close);
  }
}
