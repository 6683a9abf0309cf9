package org.halvern.replication;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;

/**
 * The deterministic state that a group replicates.
 *
 * <p>The newest checkpoint and the log after it are the only durable truth. Whatever else the state
 * keeps on disk is scratch: it need not be synced, and {@link #restore} replaces it. These methods
 * are never called at the same time; only {@link Capture#writeTo} runs beside {@link #apply}.
 */
public interface ReplicatedState {
  /**
   * Replaces the whole state with a checkpoint's. Called at every start, when catching up, and
   * after a failed {@link #apply}; so it can move the state backwards, and readers may still be
   * running.
   *
   * @param checkpoint what {@link Capture#writeTo} wrote on this or another replica, verified; an
   *     empty folder at {@link Mark#START}. A later checkpoint deletes it: hard-link what is kept.
   */
  void restore(Path checkpoint, Mark mark) throws IOException;

  /**
   * Applies the next entry. A retried proposal may be committed twice, so commands must be
   * idempotent. To reject a command, say so in the result: an exception means that this replica
   * failed (a full disk, say), and it restores its checkpoint and tries again.
   *
   * @return the proposer's answer, at most {@link Replica#MAX_RESULT_BYTES}
   */
  byte[] apply(LogEntry entry) throws IOException;

  /** Quickly freezes the state as of the last applied entry, which is {@code mark}. */
  Capture capture(Mark mark) throws IOException;

  /** Quickly freezes the state, so that replicas can compare theirs; empty if it has no digest. */
  default Optional<Digest> digest() throws IOException {
    return Optional.empty();
  }

  /** A frozen state, to be hashed on a background thread. */
  interface Digest extends AutoCloseable {
    /** The same on all replicas that have applied the same entries, whatever their files. */
    long compute() throws IOException;

    /** A hash of its verdicts, if the state holds those against its witness's itself. */
    default long verdicts() {
      return 0;
    }

    @Override
    default void close() {}
  }

  /** A frozen state, on its way to disk. */
  interface Capture extends AutoCloseable {
    /**
     * Writes or hard-links files into the empty {@code folder}, on a background thread. They must
     * never change afterwards. The caller checksums and syncs them.
     */
    void writeTo(Path folder) throws IOException;

    /** Releases what was frozen, whether or not it was written. */
    @Override
    default void close() {}
  }
}
