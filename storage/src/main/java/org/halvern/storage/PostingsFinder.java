package org.halvern.storage;

import java.util.Arrays;
import org.halvern.model.Timelines.Extent;
import org.halvern.storage.codec.Bits;
import org.halvern.storage.codec.PackedColumn;

/**
 * Finds a narrow selector's moments in the postings of its series. A series with many rows for each
 * asked patient is searched; any other is decoded whole, which has no branch to mispredict.
 */
final class PostingsFinder implements MomentFinder {
  /** Two searches for one patient cost as much as decoding about this many rows. */
  static final int ROWS_PER_SEARCH = 32;

  /** The sieve has a bit for every 32 moments, so that a whole segment's fits the first cache. */
  private static final int SIEVE_SHIFT = 5;

  private final SegmentView view;
  private final PackedColumn postings;
  private final EventFilter[] filters;
  private final int[] nextRows;
  private final int[] endRows;

  /** Passes every moment of the batch's patients, counted from {@link #origin}, and few others. */
  private long[] sieve = new long[0];

  private int origin;

  PostingsFinder(SegmentView view, SeriesRuns runs) {
    this.view = view;
    postings = view.segment.postings;
    filters = new EventFilter[runs.seriesCount()];
    nextRows = new int[filters.length];
    endRows = new int[filters.length];
    for (int run = 0, i = 0; run < runs.size(); run++) {
      for (int series = runs.firstSeries(run); series < runs.endSeries(run); series++, i++) {
        filters[i] = runs.filter(run);
        nextRows[i] = view.segment.series.firstRow(series);
        endRows[i] = view.segment.series.firstRow(series + 1);
      }
    }
  }

  @Override
  public int batchMoments() {
    return 1 << 18;
  }

  @Override
  public void find(MomentRanges batch, Extent extent, MomentList found, int[] ends) {
    buildSieve(batch);
    boolean sorted = true;
    for (int i = 0; i < filters.length; i++) {
      int before = found.size;
      int from = postings.lowerBound(nextRows[i], endRows[i], origin);
      int to = postings.lowerBound(from, endRows[i], batch.to[batch.size - 1]);
      nextRows[i] = to;
      if (to - from > ROWS_PER_SEARCH * batch.size) {
        search(batch, filters[i], from, to, found);
      } else {
        decode(filters[i], from, to, found);
      }
      sorted &= before == 0 || before == found.size;
    }
    if (!sorted) {
      Arrays.sort(found.moments, 0, found.size);
    }
    deal(batch, extent, found, ends);
  }

  private void buildSieve(MomentRanges batch) {
    origin = batch.from[0];
    int words = Bits.wordsFor(((batch.to[batch.size - 1] - origin) >>> SIEVE_SHIFT) + 1);
    if (sieve.length < words) {
      sieve = new long[words];
    } else {
      Arrays.fill(sieve, 0, words, 0);
    }
    for (int i = 0; i < batch.size; i++) {
      int from = (batch.from[i] - origin) >>> SIEVE_SHIFT;
      int to = ((batch.to[i] - 1 - origin) >>> SIEVE_SHIFT) + 1;
      for (int word = from >>> 6; word < Bits.wordsFor(to); word++) {
        sieve[word] |= Bits.within(word, from, to);
      }
    }
  }

  private void search(MomentRanges batch, EventFilter filter, int from, int to, MomentList found) {
    for (int i = 0, row = from; i < batch.size; i++) {
      int first = postings.lowerBound(row, to, batch.from[i]);
      row = postings.lowerBound(first, to, batch.to[i]);
      decode(filter, first, row, found);
    }
  }

  private void decode(EventFilter filter, int from, int to, MomentList found) {
    int end = SegmentView.endBlock(from, to);
    for (int block = SegmentView.firstBlock(from); block < end; block++) {
      int[] moments = found.room(PackedColumn.BLOCK);
      int kept = found.size;
      int decoded = postings.read(block, view.accepted(filter, block, from, to), moments, kept);
      for (int at = kept; at < decoded; at++) {
        int moment = moments[at];
        int bit = (moment - origin) >>> SIEVE_SHIFT;
        moments[kept] = moment;
        kept += (int) (sieve[bit >>> 6] >>> bit) & 1;
      }
      found.size = kept;
    }
  }

  /** Drops from the sorted moments the repeats, the unasked, and what the extent leaves out. */
  private static void deal(MomentRanges batch, Extent extent, MomentList found, int[] ends) {
    int[] moments = found.room(1);
    moments[found.size] = Integer.MAX_VALUE;
    int kept = 0;
    for (int i = 0, at = 0; i < batch.size; i++) {
      while (moments[at] < batch.from[i]) {
        at++;
      }
      int start = kept;
      for (int previous = -1, to = batch.to[i]; moments[at] < to; at++) {
        int moment = moments[at];
        moments[kept] = moment;
        kept += (previous - moment) >>> 31;
        previous = moment;
      }
      if (extent != Extent.ALL && kept > start) {
        kept = trim(extent, moments, start, kept);
      }
      ends[i] = kept;
    }
    found.size = kept;
  }

  private static int trim(Extent extent, int[] moments, int start, int end) {
    if (extent == Extent.EXISTENCE || extent == Extent.EARLIEST) {
      return start + 1;
    }
    int last = extent == Extent.LATEST ? start : Math.min(start + 1, end - 1);
    moments[last] = moments[end - 1];
    return last + 1;
  }
}
