package org.halvern.ledger.wire;

/** What a {@link Standing} says of its own floor. */
public final class Floors {
  private Floors() {}

  /**
   * Whether the floor covers all that the site has acknowledged and no admin has given up. That of
   * a ledger which has restarted, or was rebuilt, may not until it has heard the site.
   */
  public static boolean isKnown(Standing standing) {
    return standing.getLossPending()
        || (standing.getDoubt().isEmpty() && !standing.getVersion().getUnknown());
  }
}
