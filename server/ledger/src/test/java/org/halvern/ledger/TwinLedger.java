package org.halvern.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.halvern.ledger.state.LedgerDigest;
import org.halvern.ledger.state.LedgerState;
import org.halvern.ledger.wire.Command;
import org.halvern.ledger.wire.Result;

/**
 * A second replica of a {@link DirectLedger}, which compacts and restarts at moments of its own,
 * and must give every command the same result. With {@code -Dledger.restartEvery=1}, every test of
 * the ledger's rules has one.
 */
final class TwinLedger implements AutoCloseable {
  private final Path folder;
  private final List<String> differences = new ArrayList<>();
  private final Random random;
  private final int restartEvery;
  private LedgerState state;
  private int copies;

  TwinLedger(Path folder, LedgerState original, int restartEvery, long seed) {
    this.folder = folder;
    this.restartEvery = restartEvery;
    random = new Random(seed);
    state = copyOf(original);
  }

  /** For what an entry does besides its commands. */
  LedgerState state() {
    return state;
  }

  void apply(long position, Command command, Result expected) {
    // Only the node that is asked sees such a read, so it must change nothing.
    if (LedgerState.readsImmutable(command)) {
      return;
    }
    state.beginEntry(position);
    Result result = state.apply(command);
    if (!result.equals(expected)) {
      differences.add("%s gave %s and %s".formatted(command, expected, result));
    }
    if (random.nextInt(restartEvery) == 0) {
      if (random.nextBoolean()) {
        state.compactNames().join();
      }
      copy(state);
    }
  }

  /** As a replica does that restarts from a checkpoint, or is sent one. */
  void copy(LedgerState other) {
    LedgerState next = copyOf(other);
    state.close();
    state = next;
  }

  private LedgerState copyOf(LedgerState other) {
    try {
      return new LedgerState(checkpointOf(other));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Path checkpointOf(LedgerState other) {
    Path checkpoint = folder.resolve("twin-" + copies++);
    other.checkpoint(checkpoint);
    return checkpoint;
  }

  void assertSameContentsAs(LedgerState original) throws IOException {
    assertThat(LedgerDigest.of(checkpointOf(state)))
        .isEqualTo(LedgerDigest.of(checkpointOf(original)));
  }

  /** A difference is told only here, since a caller may take any failure for a refusal. */
  @Override
  public void close() {
    state.close();
    assertThat(differences).as("results that differ between replicas").isEmpty();
  }
}
