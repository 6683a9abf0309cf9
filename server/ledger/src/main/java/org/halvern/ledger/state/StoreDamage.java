package org.halvern.ledger.state;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** A file of the store does not match its own checksums. An error in reading it is not this. */
public final class StoreDamage extends UncheckedIOException {
  private static final long serialVersionUID = 1;

  StoreDamage(IOException cause) {
    super("the ledger's store is damaged", cause);
  }

  static UncheckedIOException orFailure(RocksDBException cause) {
    Status status = cause.getStatus();
    return status != null && status.getCode() == Status.Code.Corruption
        ? new StoreDamage(new IOException(cause))
        : new UncheckedIOException(new IOException("the ledger's store failed", cause));
  }
}
