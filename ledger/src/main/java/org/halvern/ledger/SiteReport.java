package org.halvern.ledger;

import com.google.common.collect.ImmutableSortedSet;
import java.util.List;

/**
 * A committed position of a site's log.
 *
 * @param unsettledParts every correction part stamped at most {@code position} that the log has not
 *     settled by that position
 */
public record SiteReport(long position, long hash, List<Part> unsettledParts) {
  /**
   * How many parts may be unsettled at one site. A site refuses further parts until some settle.
   */
  public static final int MAX_UNSETTLED_PARTS = 1000;

  /** The longest correction id, in characters. */
  public static final int MAX_CORRECTION_ID_LENGTH = 200;

  /**
   * One site's share of a cross-site correction.
   *
   * @param stamp the position of the log entry that holds it
   * @param sites all the correction's sites, this one included
   * @param contentHash equal for repeats of the part, and different for other events. With it the
   *     ledger recognizes a repeat for good, so a site may forget a part once it is settled.
   */
  public record Part(
      long stamp, String correctionId, ImmutableSortedSet<String> sites, long contentHash) {}

  public SiteReport {
    unsettledParts = List.copyOf(unsettledParts);
  }
}
