package org.halvern.replication;

import java.io.IOException;

/**
 * Someone outside a group who remembers how far it got: the ledger for a site, and the sites for
 * the ledger. It guards against losses that the group cannot see, such as a disk rolled back
 * underneath the file system.
 */
@FunctionalInterface
public interface Witness {
  Witness NONE = () -> Mark.START;

  /**
   * The highest mark that the group is known to have applied. A replica that does not hold it does
   * not lead. This is asked at every election, so it should answer within about a second.
   *
   * @throws IOException if it cannot be learned now, which postpones the election; a {@code
   *     Refusal} does the same
   */
  Mark floor() throws IOException;
}
