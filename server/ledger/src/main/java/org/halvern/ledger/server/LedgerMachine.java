package org.halvern.ledger.server;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.halvern.ledger.state.LedgerDigest;
import org.halvern.ledger.state.LedgerState;
import org.halvern.ledger.state.LinkCopies;
import org.halvern.ledger.state.LinkStates;
import org.halvern.ledger.state.StoreCheck;
import org.halvern.ledger.state.StoreDamage;
import org.halvern.ledger.wire.Batch;
import org.halvern.ledger.wire.Command;
import org.halvern.ledger.wire.Doubts;
import org.halvern.ledger.wire.Genesis;
import org.halvern.ledger.wire.MergedPair;
import org.halvern.ledger.wire.MergesAtLoss;
import org.halvern.ledger.wire.PageRun;
import org.halvern.ledger.wire.ReadPages;
import org.halvern.ledger.wire.Restore;
import org.halvern.ledger.wire.Result;
import org.halvern.ledger.wire.Results;
import org.halvern.ledger.wire.Roster;
import org.halvern.ledger.wire.Seen;
import org.halvern.ledger.wire.StoredToken;
import org.halvern.ledger.wire.Testimony;
import org.halvern.model.Refusal;
import org.halvern.model.UnknownFormatException;
import org.halvern.replication.LogEntry;
import org.halvern.replication.Mark;
import org.halvern.replication.ReplicatedState;
import org.halvern.replication.ReplicatedState.Capture;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Puts the ledger's state behind the replicated log, and lets other threads read it. */
final class LedgerMachine implements ReplicatedState, AutoCloseable {
  static final int BATCH_FORMAT = LedgerState.FORMAT;

  private static final SecureRandom RANDOM = new SecureRandom();

  private final Genesis ownGenesis =
      Genesis.newBuilder().setKey0(RANDOM.nextLong()).setKey1(RANDOM.nextLong()).build();
  private final Path scratch;

  /** Fair, so that followers copying the directory cannot keep the log from being applied. */
  private final Lock lock = new ReentrantLock(true);

  private @Nullable LedgerState state;
  private int captures;
  private volatile @Nullable HashFunction sealer;
  private volatile long ageMillis;
  private volatile int epoch;
  private volatile int lastDay;
  private volatile Roster roster = Roster.getDefaultInstance();

  private volatile StoreCheck check = new StoreCheck();
  private volatile Consumer<String> onDamage = _ -> {};
  private volatile Runnable onReclaimed = () -> {};

  LedgerMachine(Path scratch) throws IOException {
    this.scratch = scratch;
    delete(scratch);
  }

  /** Sets whom to tell when a checkpoint or a digest meets a damaged file. */
  void onDamage(Consumer<String> listener) {
    onDamage = listener;
  }

  /** Sets whom to tell when only the last checkpoint still has the files of archived entries. */
  void onReclaimed(Runnable listener) {
    onReclaimed = listener;
  }

  @Override
  public void restore(Path checkpoint, Mark mark) throws IOException {
    lock.lock();
    try {
      close();
      Path working = scratch.resolve("working");
      delete(working);
      copyStore(checkpoint, Files.createDirectories(working));
      check = new StoreCheck();
      state = new LedgerState(working);
      publish(state);
    } finally {
      lock.unlock();
    }
  }

  @Override
  public byte[] apply(LogEntry entry) throws IOException {
    Batch batch = Batch.parseFrom(entry.command().duplicate());
    if (batch.getFormat() > BATCH_FORMAT) {
      throw new UnknownFormatException("a ledger entry", batch.getFormat(), BATCH_FORMAT);
    }
    Results.Builder results = Results.newBuilder();
    lock.lock();
    try {
      open().upgradeTo(batch.getFormat());
      open().beginEntry(entry.position());
      open().adoptRules(batch.getRules());
      for (Command command : batch.getCommandsList()) {
        open().adoptDate(batch);
        results.addResults(open().apply(command));
        if (command.hasArchiveAudit()) {
          var _ = open().whenCompacted().thenRun(onReclaimed);
        }
        if (command.hasGenesis()
            || command.hasTick()
            || command.hasRebuild()
            || command.hasAddSite()
            || command.hasRetireSite()
            || command.getForgottenRetiredSitesCount() > 0
            || command.getUnlistedSitesCount() > 0) {
          publish(open());
        }
      }
      lastDay = open().lastDay();
    } finally {
      lock.unlock();
    }
    return results.build().toByteArray();
  }

  @Override
  public Capture capture(Mark mark) {
    return freeze();
  }

  @Override
  public Optional<Digest> digest() {
    return Optional.of(freeze());
  }

  private FrozenLedger freeze() {
    return locked(
        () -> {
          Path folder = scratch.resolve("capture-" + captures++);
          open().checkpoint(folder);
          return new FrozenLedger(folder, check, onDamage);
        });
  }

  /** A copy of the store, in a folder of its own. */
  private record FrozenLedger(Path folder, StoreCheck check, Consumer<String> onDamage)
      implements Capture, Digest {
    @Override
    public void writeTo(Path checkpoint) throws IOException {
      copyStore(folder, checkpoint);
      try {
        check.verify(folder);
      } catch (StoreDamage damage) {
        throw reported(damage);
      }
    }

    @Override
    public long compute() throws IOException {
      try {
        return LedgerDigest.of(folder);
      } catch (StoreDamage damage) {
        throw reported(damage);
      }
    }

    private IOException reported(StoreDamage damage) {
      onDamage.accept(String.valueOf(damage.getMessage()));
      return new IOException(damage.getMessage(), damage);
    }

    @Override
    public void close() {
      try {
        delete(folder);
      } catch (IOException e) {
        LoggerFactory.getLogger(LedgerMachine.class).warn("Could not delete {}", folder, e);
      }
    }
  }

  /** Answers a command for which {@link LedgerState#readsImmutable} holds. */
  Result read(Command command) {
    return locked(() -> open().apply(command));
  }

  /**
   * Without the lock, so that gateways which start hold up no query's snapshot. It gives no pages
   * if names were erased meanwhile.
   *
   * @param cores runs the reading, and returns when that has ended
   */
  PageRun read(ReadPages wanted, Consumer<Runnable> cores) {
    LedgerState read = locked(this::open);
    Supplier<PageRun> reading = locked(() -> read.readingOf(wanted));
    PageRun[] run = {PageRun.getDefaultInstance()};
    cores.accept(() -> run[0] = reading.get());
    return locked(() -> read.equals(state) && read.erasures() == run[0].getErasures())
        ? run[0]
        : PageRun.getDefaultInstance();
  }

  /** As far as this replica has applied its log. No site ever comes back from retirement. */
  boolean isRetired(String site) {
    return locked(() -> state != null && state.isRetired(site));
  }

  /** Likewise, those that may hold the site's last write. */
  List<String> replicasOf(String site) {
    return locked(() -> state == null ? List.of() : state.replicasOf(site));
  }

  List<StoredToken> tokens() {
    return locked(() -> state == null ? List.of() : state.tokens());
  }

  boolean isKnown(String site) {
    return locked(() -> open().isKnown(site));
  }

  boolean isJoining(String site) {
    return locked(() -> open().isJoining(site));
  }

  List<String> knownSites() {
    return locked(() -> open().knownSites());
  }

  OptionalLong unscrubbedErasures() {
    return locked(() -> open().unscrubbedErasures());
  }

  long scrubs() {
    return locked(() -> open().scrubs());
  }

  CompletableFuture<Boolean> compactNames() {
    return locked(() -> open().compactNames());
  }

  long sitesChangedInDoubt() {
    return locked(() -> state == null ? 0 : state.sitesChangedInDoubt());
  }

  LinkCopies.Copy linksOf(String site) {
    return locked(() -> open().linksOf(site));
  }

  List<MergedPair> mergesLostBy(String site) {
    return locked(() -> open().mergesLostBy(site));
  }

  MergesAtLoss mergesAtLossOf(String site) {
    return locked(() -> open().mergesAtLossOf(site));
  }

  LinkStates.Summary summaryOfLinks() {
    return locked(() -> open().summaryOfLinks());
  }

  boolean hasSnapshotsWithoutLinks() {
    return locked(() -> open().hasSnapshotsWithoutLinks());
  }

  BitSet renamedBeforeLoss(String site) {
    return locked(() -> open().renamedBeforeLoss(site));
  }

  boolean hasUnsweptNames() {
    return locked(() -> open().hasUnsweptNames());
  }

  long sealedWithdrawals() {
    return locked(() -> open().sealedWithdrawals());
  }

  /** With the key under which this process would found a ledger. */
  Genesis.Builder ownGenesis() {
    return ownGenesis.toBuilder();
  }

  boolean wasFoundedByThisProcess() {
    return locked(() -> open().genesis())
        .filter(genesis -> genesis.getKey0() == ownGenesis.getKey0())
        .isPresent();
  }

  boolean doubtsWithdrawals() {
    return locked(() -> state != null && state.doubtsWithdrawals());
  }

  List<String> heldByCorrections() {
    return locked(() -> state == null ? List.of() : state.heldByCorrections());
  }

  Doubts doubts() {
    return locked(() -> state == null ? Doubts.getDefaultInstance() : state.doubts());
  }

  boolean needsAcceptance(Restore restore) {
    return locked(() -> open().needsAcceptance(restore));
  }

  boolean isContradictedBy(String site, Testimony testimony) {
    return locked(() -> open().isContradictedBy(site, testimony));
  }

  private <T> T locked(Supplier<T> reading) {
    lock.lock();
    try {
      return reading.get();
    } finally {
      lock.unlock();
    }
  }

  int lastDay() {
    return lastDay;
  }

  int epoch() {
    return epoch;
  }

  Roster roster() {
    return roster;
  }

  boolean isFounded() {
    return sealer != null;
  }

  long ageMillis() {
    return ageMillis;
  }

  /** The mark in the form that clients keep; nothing, before this replica has the network's key. */
  Seen seal(Mark mark) {
    HashFunction keyed = sealer;
    if (keyed == null) {
      return Seen.getDefaultInstance();
    }
    return Seen.newBuilder()
        .setEpoch(epoch)
        .setPosition(mark.position())
        .setHash(mark.hash())
        .setSeal(keyed.newHasher().putLong(mark.position()).putLong(mark.hash()).hash().asLong())
        .build();
  }

  /**
   * The mark that a client claims to have seen, or the start if this ledger never issued it or was
   * rebuilt since. A replica that lacks even the key has to believe the claim.
   */
  Mark unseal(Seen seen) {
    return seen.getEpoch() < epoch || isForeign(seen)
        ? Mark.START
        : new Mark(seen.getPosition(), seen.getHash());
  }

  /** Whether another ledger issued the mark, and no rebuild has set it aside. */
  boolean isForeign(Seen seen) {
    return isFounded()
        && seen.getPosition() != 0
        && seen.getEpoch() >= epoch
        && seal(new Mark(seen.getPosition(), seen.getHash())).getSeal() != seen.getSeal();
  }

  @Override
  public void close() {
    lock.lock();
    try {
      if (state != null) {
        state.close();
        state = null;
      }
    } finally {
      lock.unlock();
    }
  }

  private LedgerState open() {
    if (state == null) {
      throw new Refusal(Refusal.Kind.UNAVAILABLE, "it has not loaded its state");
    }
    return state;
  }

  private void publish(LedgerState current) {
    ageMillis = current.ageMillis();
    epoch = current.doubts().getEpoch();
    roster = current.roster();
    lastDay = current.lastDay();
    // The keys are swapped so that a seal is never also the check of a snapshot id.
    sealer = current.genesis().map(g -> Hashing.sipHash24(g.getKey1(), g.getKey0())).orElse(null);
  }

  /** Table and blob files never change, so they are linked. The store appends to the others. */
  private static void copyStore(Path from, Path to) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(from)) {
      for (Path file : files) {
        Path target = to.resolve(from.relativize(file));
        if (StoreCheck.isImmutable(file)) {
          Files.createLink(target, file);
        } else {
          Files.copy(file, target);
        }
      }
    }
  }

  private static void delete(Path folder) throws IOException {
    if (Files.exists(folder)) {
      MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }
}
