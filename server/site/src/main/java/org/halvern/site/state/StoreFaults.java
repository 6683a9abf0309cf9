package org.halvern.site.state;

import org.halvern.replication.Replica;
import org.halvern.storage.CorruptStoreException;

/** Only a file that was read and found wrong may cost a replica its vote. */
public final class StoreFaults {
  private StoreFaults() {}

  public static void report(CorruptStoreException found, Replica replica) {
    if (found.isReadError()) {
      replica.reportReadError(found);
    } else {
      replica.reportDamage(String.valueOf(found.getMessage()));
    }
  }
}
