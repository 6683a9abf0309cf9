package org.halvern.site.state;

import com.google.common.base.CharMatcher;
import java.util.Map;
import java.util.function.LongPredicate;
import org.halvern.formats.source.CorrectedIds;
import org.halvern.formats.source.SourceNames;
import org.halvern.formats.source.StoredIds;
import org.halvern.site.proto.LostIds;
import org.halvern.site.proto.Source;

/**
 * The kinds of derived id that a site has held and no longer knows. A correction under such an id
 * would miss its event, and cannot be told from a feed's revision that comes early.
 *
 * @param ofDataSets ids of 14 or 15 characters
 * @param ofFiles ids that begin with "h": those of rows without an id, and of release 0.1
 */
record ForgottenIds(boolean ofDataSets, boolean ofFiles) {
  /** In place of an unload's position, for ids that no older snapshot can stand in for. */
  private static final long AT_ONCE = -1;

  /** A hash has so many less than once in a million times, and a serial number mostly has. */
  private static final int DIGITS_OF_A_SERIAL_NUMBER = 12;

  private static final CharMatcher DIGITS = CharMatcher.inRange('0', '9');

  /**
   * @param hasRowsOf whether the site still has the rows that the unload at a position removed
   */
  static ForgottenIds of(Map<String, Source> sources, LongPredicate hasRowsOf) {
    LongPredicate isGone = position -> position != 0 && !hasRowsOf.test(position);
    boolean ofDataSets = false;
    boolean ofFiles = false;
    for (var entry : sources.entrySet()) {
      String name = entry.getKey();
      Source source = entry.getValue();
      // Before release 0.6 the log did not say whether an unload had left its ids.
      boolean isUnsaid =
          !source.getCountsLostIds()
              && !name.equals(SourceNames.correctionsOf(name))
              && (isGone.test(source.getEmptiedAt())
                  || source.getEraseAtList().stream().anyMatch(isGone::test));
      boolean mayBeDataSet = !name.equals(SourceNames.LEGACY) && !SourceNames.isOfUnnamedFile(name);
      ofDataSets |= (isUnsaid && mayBeDataSet) || isGone.test(source.getDataSetIdsLostAt());
      ofFiles |= isUnsaid || isGone.test(source.getFileIdsLostAt());
    }
    return new ForgottenIds(ofDataSets, ofFiles);
  }

  /** Notes what a change at this position loses, unless the source lost such ids earlier. */
  static Source noted(Source source, LostIds lost, long position, boolean isUnload) {
    long at = isUnload ? position : AT_ONCE;
    Source.Builder after = source.toBuilder();
    if (lost.getOfDataSets()) {
      after.setDataSetIdsLostAt(earlierOf(source.getDataSetIdsLostAt(), at));
    }
    if (lost.getOfFiles()) {
      after.setFileIdsLostAt(earlierOf(source.getFileIdsLostAt(), at));
    }
    return after.build();
  }

  private static long earlierOf(long known, long position) {
    return known == 0 ? position : Math.min(known, position);
  }

  boolean mayInclude(String id) {
    return (StoredIds.isOfFirstRelease(id) ? ofFiles : ofDataSets)
        && CorrectedIds.mayBeOfDataSet(id)
        && !isSerialNumber(id);
  }

  static boolean isSerialNumber(String id) {
    return DIGITS.countIn(id) >= DIGITS_OF_A_SERIAL_NUMBER;
  }
}
