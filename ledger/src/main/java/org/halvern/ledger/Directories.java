package org.halvern.ledger;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.halvern.model.Directory;
import org.halvern.model.Snapshot;

/** A copy of the ledger's patient directory, held in memory alone and fetched incrementally. */
public interface Directories {
  /**
   * A directory that holds at least the snapshot's patients, at once if the copy already does. Its
   * count and array lengths are fixed, and every network number that the snapshot can reach is
   * below that count.
   */
  CompletableFuture<Directory> covering(Snapshot snapshot, Duration timeout);
}
