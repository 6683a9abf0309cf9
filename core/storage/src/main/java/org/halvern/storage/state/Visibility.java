package org.halvern.storage.state;

import org.halvern.storage.segment.FoldedKills;
import org.halvern.storage.segment.Segment;

/**
 * The stamps that one version sees.
 *
 * @param waiting the correction parts that had not been released at that version
 * @param withdrawn the parts that no version sees
 */
public record Visibility(long position, Stamps waiting, Stamps withdrawn) {
  public boolean sees(long stamp) {
    return stamp <= position && !waiting.contains(stamp) && !withdrawn.contains(stamp);
  }

  public boolean seesAllBirthsOf(Segment segment) {
    return seesAllIn(segment, segment.oldestStamp(), segment.newestStamp());
  }

  /** For a segment that has some. */
  public boolean seesAllFoldedKillsOf(Segment segment) {
    FoldedKills kills = segment.foldedKills;
    return seesAllIn(segment, kills.oldest, Math.max(kills.newest, segment.newestStamp()));
  }

  /** A segment has no row or kill of the parts that were withdrawn before it was written. */
  private boolean seesAllIn(Segment segment, long oldest, long newest) {
    return newest <= position
        && !waiting.anyBetween(oldest, newest)
        && (withdrawn.countUpTo(newest) == segment.withdrawalsApplied
            || !withdrawn.anyBetween(oldest, newest));
  }
}
