package org.halvern.storage.segment;

import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import org.halvern.storage.codec.Bitsets;
import org.halvern.storage.codec.Region;
import org.halvern.storage.codec.SectionReader;
import org.halvern.storage.codec.SparseColumn;

/**
 * The kills that were known when a segment was written, and that some readable version may not see.
 * Most versions see them all, so their rows are also kept as a bitset, in memory only.
 */
public final class FoldedKills {
  public final SparseColumn stamps;
  public final long oldest;
  public final long newest;

  private final Region killedRows;

  FoldedKills(SectionReader sections, int rows) {
    stamps = new SparseColumn(sections);
    LongSummaryStatistics range =
        IntStream.range(0, stamps.size()).mapToLong(stamps::number).summaryStatistics();
    oldest = range.getMin();
    newest = range.getMax();
    long[] killed = new long[stamps.size() == 0 ? 0 : Bitsets.wordsFor(rows)];
    for (int block = 0; block < killed.length; block++) {
      killed[block] = stamps.lanesWhere(block, _ -> true);
    }
    killedRows = Region.copyOf(killed, killed.length, sections.allocator());
  }

  /** The rows of a block that have any of these kills, of which there is at least one. */
  public long killedLanes(int block) {
    return killedRows.getLong(block);
  }

  public boolean isKilled(int row) {
    return (killedLanes(row >>> 6) >>> row & 1) != 0;
  }

  /** The memory that it takes besides its sections. */
  int derivedBytes() {
    return killedRows.size();
  }
}
