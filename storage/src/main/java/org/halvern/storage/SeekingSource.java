package org.halvern.storage;

import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import org.halvern.storage.codec.Bits;
import org.halvern.storage.codec.PackedColumn;

/** Reads a narrow selector by skipping through each of its series to the patient's moments. */
final class SeekingSource extends SegmentSource {
  private final SegmentView view;
  private final PackedColumn postings;
  private final EventFilter[] filters;
  private final int[] rows;
  private final int[] endRows;

  /** The moment of each series' current row, or {@link #EXHAUSTED}. */
  private final int[] heads;

  private final int[] judgedBlocks;
  private final long[] acceptedLanes;

  /** The patient's moments, gathered as bits, which sorts them and merges ties. All 0 at rest. */
  private long[] gathered = new long[8];

  SeekingSource(SegmentView view, SeriesRuns runs) {
    super(view.segment.moments);
    this.view = view;
    postings = view.segment.postings;
    filters = new EventFilter[runs.seriesCount()];
    rows = new int[filters.length];
    endRows = new int[filters.length];
    heads = new int[filters.length];
    judgedBlocks = new int[filters.length];
    acceptedLanes = new long[filters.length];
    Arrays.fill(judgedBlocks, -1);
    for (int run = 0, i = 0; run < runs.size(); run++) {
      for (int series = runs.firstSeries(run); series < runs.endSeries(run); series++, i++) {
        filters[i] = runs.filter(run);
        rows[i] = view.segment.series.firstRow(series);
        endRows[i] = view.segment.series.firstRow(series + 1);
        heads[i] = (int) postings.get(rows[i]);
      }
    }
  }

  @Override
  void appendMoments(int from, int to, LongArrayList instants) {
    int firstWord = from >>> 6;
    int words = Bits.wordsFor(to) - firstWord;
    boolean found = false;
    for (int i = 0; i < heads.length; i++) {
      if (heads[i] < from) {
        seek(i, from);
      }
      if (heads[i] < to) {
        gathered = words <= gathered.length ? gathered : new long[words];
        gather(i, to, firstWord << 6);
        found = true;
      }
    }
    for (int word = 0; found && word < words; word++) {
      if (gathered[word] != 0) {
        moments.appendTimes(firstWord + word, gathered[word], instants);
        gathered[word] = 0;
      }
    }
  }

  private void seek(int i, int moment) {
    rows[i] = postings.lowerBound(rows[i] + 1, endRows[i], moment);
    heads[i] = momentAt(rows[i], endRows[i]);
  }

  private void gather(int i, int to, int origin) {
    boolean acceptsAll = view.allLive && filters[i] == EventFilter.Constant.ALL;
    int row = rows[i];
    int end = endRows[i];
    int moment = heads[i];
    for (; moment < to; moment = momentAt(++row, end)) {
      long accepted = acceptsAll ? 1 : (acceptedAround(i, row) >>> row) & 1;
      gathered[(moment - origin) >>> 6] |= accepted << moment;
    }
    rows[i] = row;
    heads[i] = moment;
  }

  private long acceptedAround(int i, int row) {
    int block = row >>> PackedColumn.BLOCK_SHIFT;
    if (judgedBlocks[i] != block) {
      judgedBlocks[i] = block;
      acceptedLanes[i] = view.accepted(filters[i], block, row, endRows[i]);
    }
    return acceptedLanes[i];
  }

  private int momentAt(int row, int end) {
    return row < end ? (int) postings.get(row) : EXHAUSTED;
  }

  @Override
  int nextMoment(int from) {
    int next = EXHAUSTED;
    for (int i = 0; i < heads.length; i++) {
      if (heads[i] < from) {
        seek(i, from);
      }
      next = Math.min(next, heads[i]);
    }
    return next;
  }
}
