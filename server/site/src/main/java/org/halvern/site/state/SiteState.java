package org.halvern.site.state;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Consumer;
import org.halvern.model.Background;
import org.halvern.model.Refusal;
import org.halvern.model.SiteVersion;
import org.halvern.model.Withdrawals;
import org.halvern.replication.LogEntry;
import org.halvern.replication.Mark;
import org.halvern.replication.ReplicatedState;
import org.halvern.site.proto.Verdicts;
import org.halvern.storage.CorruptStoreException;
import org.halvern.storage.Deletions;
import org.halvern.storage.PatientTable;
import org.halvern.storage.StoreOptions;
import org.halvern.storage.StoreView;
import org.jspecify.annotations.Nullable;

/** The site's state machine: it keeps the current {@link Contents}, which each restore replaces. */
public final class SiteState implements ReplicatedState, AutoCloseable {
  @FunctionalInterface
  private interface Step<T> {
    T run() throws IOException;
  }

  private final Path scratch;
  private final StoreOptions options;
  private final Consumer<CorruptStoreException> onDamage;
  private volatile @Nullable Contents contents;
  private volatile int erasedBeforeRestore;

  /**
   * @param scratch a folder on the same file system as the checkpoints
   * @param onDamage told when one of the store's files is found corrupt, or cannot be read
   */
  public SiteState(Path scratch, StoreOptions options, Consumer<CorruptStoreException> onDamage) {
    this.scratch = scratch;
    this.options = options;
    this.onDamage = onDamage;
  }

  /** Refuses while a restore is under way. */
  public Contents contents() {
    Contents current = contents;
    if (current == null) {
      throw new Refusal(Refusal.Kind.UNAVAILABLE, "this replica is loading its state");
    }
    return current;
  }

  /**
   * See {@code WithdrawalsState.erased_at_purge}. It never falls, since views outlive a restore.
   */
  public int erasedAtPurge() {
    Contents current = contents;
    return Math.max(
        erasedBeforeRestore,
        current == null ? 0 : current.withdrawals().progress().getErasedAtPurge());
  }

  /** The list as far as this replica knows it, which during a restore is not at all. */
  public Withdrawals withdrawals() {
    Contents current = contents;
    return current == null ? Withdrawals.NONE : current.withdrawals().list();
  }

  /** The file that lists {@link AmbiguousWrites}. It exists only if there were any. */
  public Path ambiguousWrites() {
    return scratch.resolveSibling("ambiguous-writes.csv");
  }

  /** Tries again to delete the scratch files that would not go, and says whether all have. */
  public boolean finishDeletions() {
    return Deletions.finishIn(scratch);
  }

  @Override
  public void restore(Path checkpoint, Mark mark) throws IOException {
    close();
    Path folder = Files.createTempDirectory(Files.createDirectories(scratch), "state-");
    try {
      contents =
          watched(() -> Contents.restore(folder, checkpoint, mark, options, ambiguousWrites()));
    } finally {
      if (contents == null) {
        Folders.discard(folder);
      }
    }
  }

  @Override
  public byte[] apply(LogEntry entry) throws IOException {
    return Verdicts.newBuilder()
        .addAllVerdicts(watched(() -> contents().apply(entry)))
        .build()
        .toByteArray();
  }

  @Override
  public Capture capture(Mark mark) throws IOException {
    Capture capture = watched(() -> contents().capture());
    return new Capture() {
      @Override
      public void writeTo(Path folder) throws IOException {
        watched(
            () -> {
              capture.writeTo(folder);
              return folder;
            });
      }

      @Override
      public void close() {
        capture.close();
      }
    };
  }

  /** Of the live events, without the parts that wait, and of the patients' numbers. */
  @Override
  public Optional<Digest> digest() {
    Background background = contents().store().background();
    SiteVersion version = contents().newestVersion();
    long verdicts = contents().verdictsAt(version.position()).orElse(0);
    PatientTable.Frozen patients = contents().store().patients().freeze();
    StoreView view = contents().view(version);
    return Optional.of(
        new Digest() {
          @Override
          public long compute() throws IOException {
            long[] sum = {0};
            return watched(
                () -> {
                  background.paced(() -> sum[0] = view.digest() + patients.digest()).run();
                  return sum[0];
                });
          }

          @Override
          public long verdicts() {
            return verdicts;
          }

          @Override
          public void close() {
            view.close();
          }
        });
  }

  @Override
  public void close() {
    erasedBeforeRestore = erasedAtPurge();
    Contents old = contents;
    contents = null;
    if (old != null) {
      old.close();
    }
  }

  private <T> T watched(Step<T> step) throws IOException {
    try {
      return step.run();
    } catch (CorruptStoreException e) {
      onDamage.accept(e);
      throw e;
    }
  }
}
