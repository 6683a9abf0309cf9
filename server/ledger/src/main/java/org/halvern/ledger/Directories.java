package org.halvern.ledger;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.halvern.model.Directory;
import org.halvern.model.Snapshot;

/** A copy of the ledger's patient directory, held in memory alone and fetched incrementally. */
public interface Directories {
  /**
   * The directory of a snapshot, at once if the copy has it already. A copy that is far behind, as
   * after a start, refuses at once. So does one that has since lost names which the snapshot needs.
   */
  CompletableFuture<Directory> covering(Snapshot snapshot, Duration timeout);

  /** About what its copies take. */
  default long heapBytes() {
    return 0;
  }
}
