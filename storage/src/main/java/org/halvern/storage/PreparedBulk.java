package org.halvern.storage;

import java.util.Optional;

/** A bulk folder, verified and checked against the store, ready to be adopted once. */
public final class PreparedBulk implements AutoCloseable {
  /** A conflict with the store as it was, for refusing early. Only adoption decides. */
  public Optional<Outcome.Conflict> conflict() {
    throw new UnsupportedOperationException("not built yet");
  }

  @Override
  public void close() {}
}
