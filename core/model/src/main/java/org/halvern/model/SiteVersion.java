package org.halvern.model;

import java.util.List;
import java.util.OptionalLong;

/**
 * One site's contents in a snapshot: every batch stamped at most {@code position}, except the
 * correction parts that waited. Those are the parts that the site's log had not settled by then,
 * less {@code releasedParts}.
 *
 * @param version the number that users see; it only grows
 * @param hash the running hash of the site's log at {@code position}
 * @param waitingParts only in versions of release 0.1.0, which list the parts that waited
 * @param patientCount the site's patients have ordinals below this
 * @param rowsChanged how many rows the site has stored or removed so far. Those of a correction
 *     part count when it arrives, and again when the log settles it.
 * @param history changes when the site's ordinals may come to name other patients, as after a loss
 * @param unknown the ledger cannot vouch for the site's contents, as after a restart or a rebuild,
 *     so it may know any patient
 * @param verdicts the running hash of the verdicts of the replica that reported it; 0 if unsaid
 */
public record SiteVersion(
    long version,
    long position,
    long hash,
    List<Long> waitingParts,
    List<Long> releasedParts,
    int patientCount,
    long rowsChanged,
    int history,
    boolean unknown,
    long verdicts) {
  /** After the nth rebuild of the ledger, versions and its other counters start at n times this. */
  public static final long EPOCH_SPAN = 1L << 40;

  /** A {@code rowsChanged} so far from every real one that a comparison allows any change. */
  public static final long UNCOUNTED = 1L << 48;

  public SiteVersion {
    waitingParts = List.copyOf(waitingParts);
    releasedParts = List.copyOf(releasedParts);
  }

  public SiteVersion(
      long version,
      long position,
      long hash,
      List<Long> waitingParts,
      List<Long> releasedParts,
      int patientCount,
      long rowsChanged,
      int history,
      boolean unknown) {
    this(
        version,
        position,
        hash,
        waitingParts,
        releasedParts,
        patientCount,
        rowsChanged,
        history,
        unknown,
        0);
  }

  public SiteVersion(
      long version, long position, long hash, List<Long> waitingParts, int patientCount) {
    this(version, position, hash, waitingParts, List.of(), patientCount, 0, 0, false);
  }

  /**
   * How many rows changed between two versions of one site, in either order. Empty if a loss or a
   * rebuild lies between them, or entries of release 0.1.0, which were not counted.
   */
  public OptionalLong rowsChangedSince(SiteVersion other) {
    if (unknown || other.unknown) {
      return OptionalLong.empty();
    } else if (equals(other)) {
      return OptionalLong.of(0);
    }
    boolean sameLog =
        history == other.history && version / EPOCH_SPAN == other.version / EPOCH_SPAN;
    return sameLog && isCounted() && other.isCounted()
        ? OptionalLong.of(Math.abs(rowsChanged - other.rowsChanged))
        : OptionalLong.empty();
  }

  private boolean isCounted() {
    return rowsChanged > 0 && rowsChanged < UNCOUNTED;
  }

  /** Whether it only stands in for a site that has not reported since the ledger was rebuilt. */
  public boolean isUnheard() {
    return unknown && version > 0 && version % EPOCH_SPAN == 0;
  }
}
