package org.halvern.model;

import java.util.List;

/**
 * One site's contents in a snapshot: every batch stamped at most {@code position}, except the
 * correction parts stamped {@code waitingParts}.
 *
 * @param version the number that users see; it only grows
 * @param hash the running hash of the site's log at {@code position}
 * @param patientCount the site's directory epoch: its patients have local numbers below this
 */
public record SiteVersion(
    long version, long position, long hash, List<Long> waitingParts, int patientCount) {
  public SiteVersion {
    waitingParts = List.copyOf(waitingParts);
  }
}
