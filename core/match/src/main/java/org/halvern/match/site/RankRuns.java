package org.halvern.match.site;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;

/**
 * A site's ordinals as runs of one range, in which ranks rise with them. A load numbers its
 * patients by range, so a set goes from ordinals to ranks a word at a time.
 *
 * @param starts a bit for each ordinal that starts a run
 * @param runsBefore for each word of those
 * @param runs each one's range, above what it adds to an ordinal to give the rank
 */
@SuppressWarnings("ArrayRecordComponent") // They are never compared.
record RankRuns(long[] starts, int[] runsBefore, long[] runs) {
  /**
   * Takes patients in the order of their ordinals. What it adds changes nothing for the earlier.
   */
  static final class Builder {
    private final LongArrayList starts = new LongArrayList();
    private final IntArrayList runsBefore = new IntArrayList();
    private final LongArrayList runs = new LongArrayList();
    private int lastRange = -1;

    void add(int ordinal, int range, int rank) {
      if (ordinal % Long.SIZE == 0) {
        starts.add(0);
        runsBefore.add(runs.size());
      }
      if (range != lastRange) {
        starts.buffer[ordinal >>> 6] |= 1L << ordinal;
        runs.add(((long) range << Integer.SIZE) | Integer.toUnsignedLong(rank - ordinal));
        lastRange = range;
      }
    }

    RankRuns build() {
      return new RankRuns(starts.buffer, runsBefore.buffer, runs.buffer);
    }
  }

  /**
   * Adds the patients of one word of ordinals to a set of ranks, which has a word to spare.
   *
   * @param firstWords for each range, the word of that set which holds its rank 0
   */
  void addRanks(int word, long ordinals, int[] firstWords, long[] ranks) {
    for (long rest = ordinals; rest != 0; ) {
      int bit = Long.numberOfTrailingZeros(rest);
      long laterStarts = starts[word] & (-2L << bit);
      long run = runs[runsBefore[word] + Long.bitCount(starts[word] & ~(-2L << bit)) - 1];
      long ofRun = rest & (Long.lowestOneBit(laterStarts) - 1);
      int rank = word * Long.SIZE + bit + (int) run;
      int at = firstWords[(int) (run >>> Integer.SIZE)] + (rank >>> 6);
      ranks[at] |= ofRun >>> bit << rank;
      ranks[at + 1] |= ofRun >>> bit >>> 1 >>> ~rank;
      rest ^= ofRun;
    }
  }
}
