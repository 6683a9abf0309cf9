package org.halvern.storage.read;

import org.halvern.model.Cancellation;
import org.halvern.storage.codec.Bitsets;
import org.halvern.storage.codec.PackedColumn;
import org.halvern.storage.codec.RankedSet;
import org.halvern.storage.codec.RunColumn;
import org.halvern.storage.segment.Segment;
import org.halvern.storage.segment.SeriesTable;
import org.jspecify.annotations.Nullable;

/**
 * Finds the live rows of a segment that pass a filter and belong to wanted patients. It takes each
 * step for many blocks before the next, and prefetches what the step reads: a cache miss costs
 * twenty times more alone than among others. For one thread.
 */
final class BlockScan {
  /** Receives rows, in the order in which they were added. It may change their lanes. */
  interface Taker {
    void take(Segment segment, BlockLanes rows);
  }

  private static final int BLOCKS_PER_STEP = 256;

  /** A series of no more rows is not worth searching. */
  private static final int FEW_ROWS = 32 * PackedColumn.BLOCK;

  private final BlockLanes rows = new BlockLanes();
  private final Taker taker;
  private EventFilter filter = EventFilter.Constant.ALL;
  private SegmentView view;
  private @Nullable RankedSet wanted;

  @SuppressWarnings("NullAway.Init") // Every use begins with start.
  BlockScan(Taker taker) {
    this.taker = taker;
  }

  /** Turns to a segment, and to the given patients or else all. It ends with {@link #flush}. */
  void start(SegmentView segment, @Nullable RankedSet patients) {
    view = segment;
    wanted = patients;
  }

  void addRuns(SeriesRuns runs) {
    for (int run = 0; run < runs.size(); run++) {
      addSeries(runs.filter(run), runs.firstSeries(run), runs.endSeries(run));
    }
  }

  /** Adds the rows of the series in [first, end). */
  void addSeries(EventFilter test, int first, int end) {
    SeriesTable table = view.segment.series;
    RankedSet set = wanted;
    if (set == null) {
      addRows(test, table.firstRow(first), table.firstRow(end));
      return;
    }
    for (int series = first; series < end; series++) {
      int from = table.firstRow(series);
      int to = table.firstRow(series + 1);
      if (to - from > FEW_ROWS) {
        from = view.segment.rowBefore(set.first(), from, to);
        to = view.segment.rowAfter(set.last(), from, to);
      }
      addRows(test, from, to);
    }
  }

  private void use(EventFilter test) {
    if (!test.equals(filter)) {
      flush();
      filter = test;
    }
  }

  void addRows(EventFilter test, int from, int to) {
    use(test);
    int end = SegmentView.endBlock(from, to);
    for (int first = SegmentView.firstBlock(from); first < end; ) {
      int count = Math.min(end - first, BLOCKS_PER_STEP - rows.size);
      rows.reserve(count);
      int[] blocks = rows.blocks;
      long[] lanes = rows.lanes;
      int at = rows.size;
      for (int i = 0; i < count; i++) {
        blocks[at + i] = first + i;
        lanes[at + i] = -1L;
      }
      lanes[at] = Bitsets.within(first, from, to);
      first += count;
      lanes[at + count - 1] = Bitsets.within(first - 1, from, to);
      view.keepLive(first - count, first, lanes, at);
      rows.size += count;
      if (rows.size == BLOCKS_PER_STEP) {
        flush();
      }
    }
  }

  void flush() {
    Cancellation.check();
    RankedSet set = wanted;
    boolean isFiltered = filter != EventFilter.Constant.ALL;
    if (!view.allLive) {
      rows.dropEmpty();
    }
    if (rows.size > 0 && set != null) {
      keepNearWanted(view.segment.patients, set);
    }
    // A filter costs the same for any lanes of a block, and patients cost less for fewer.
    if (rows.size > 0 && isFiltered) {
      view.segment.values.prefetch(rows.blocks, rows.lanes, rows.size);
      keepAccepted();
    }
    if (rows.size > 0 && set != null) {
      keepWanted(view.segment.patients, set);
    }
    if (rows.size > 0) {
      taker.take(view.segment, rows);
    }
    rows.size = 0;
  }

  private void keepNearWanted(RunColumn patients, RankedSet set) {
    int[] blocks = rows.blocks;
    long[] lanes = rows.lanes;
    patients.prefetchDirectory(blocks, rows.size);
    for (int i = 0; i < rows.size; i++) {
      lanes[i] &= -set.countBetween(patients.base(blocks[i]), patients.ceiling(blocks[i])) >> 31;
    }
    rows.dropEmpty();
  }

  private void keepWanted(RunColumn patients, RankedSet set) {
    patients.prefetchNumbers(rows.blocks, rows.size);
    for (int i = 0; i < rows.size; i++) {
      rows.lanes[i] = patients.lanesIn(rows.blocks[i], rows.lanes[i], set);
    }
    rows.dropEmpty();
  }

  private void keepAccepted() {
    for (int i = 0; i < rows.size; i++) {
      rows.lanes[i] = view.passing(filter, rows.blocks[i], rows.lanes[i]);
    }
    rows.dropEmpty();
  }
}
