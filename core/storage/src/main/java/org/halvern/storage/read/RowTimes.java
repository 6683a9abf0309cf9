package org.halvern.storage.read;

import com.carrotsearch.hppc.IntIntHashMap;
import java.lang.foreign.SegmentAllocator;
import java.util.Comparator;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.halvern.storage.MemoryLimit;
import org.halvern.storage.codec.Bitsets;
import org.halvern.storage.codec.FlatColumn;
import org.halvern.storage.codec.PackedColumn;
import org.halvern.storage.segment.Segment;
import org.halvern.storage.segment.SeriesTable;
import org.jspecify.annotations.Nullable;

/**
 * A copy of the time of each row of a segment's most frequent series, so that a patient's lie side
 * by side. It is built in memory, as far as there is room, and no answer depends on it.
 */
public final class RowTimes implements AutoCloseable {
  /** With the id locators, that keeps an event within 12 bytes. */
  private static final int MOST_SEGMENT_BYTES_PER_ROW = 9;

  private static final int BLOCKS_PER_STEP = 16;

  /** What all the segments of this process may yet take. */
  private static final AtomicLong ROOM = new AtomicLong(MemoryLimit.ofThisMachine().forCopies());

  public final long bytes;

  private final IntIntHashMap firstOfSeries = new IntIntHashMap();
  private final FlatColumn copies;

  /**
   * @param otherBytes what the rest of the segment takes
   */
  public RowTimes(Segment segment, long otherBytes, SegmentAllocator allocator) {
    SeriesTable table = segment.series;
    FlatColumn times = segment.moments.times;
    long room = Math.min(ROOM.get(), (long) MOST_SEGMENT_BYTES_PER_ROW * segment.rows - otherBytes);
    int[] frequent =
        IntStream.range(0, table.size())
            .filter(segment.holders::covers)
            .boxed()
            .sorted(Comparator.comparingInt(series -> -table.rows(series)))
            .mapToInt(Integer::intValue)
            .toArray();
    int rows = 0;
    for (int series : frequent) {
      if ((long) (rows + table.rows(series)) * times.width() <= room) {
        firstOfSeries.put(series, rows);
        rows += table.rows(series);
      }
    }
    copies = times.blank(rows, allocator);
    IntStream.of(frequent)
        .filter(firstOfSeries::containsKey)
        .forEach(series -> copy(segment, series));
    bytes = (long) rows * times.width();
    ROOM.addAndGet(-bytes);
  }

  private void copy(Segment segment, int series) {
    int from = segment.series.firstRow(series);
    int to = segment.series.firstRow(series + 1);
    int end = SegmentView.endBlock(from, to);
    int[] moments = new int[BLOCKS_PER_STEP * PackedColumn.BLOCK];
    int at = firstOfSeries.get(series);
    for (int block = SegmentView.firstBlock(from); block < end; ) {
      int count = 0;
      for (int stop = Math.min(end, block + BLOCKS_PER_STEP); block < stop; block++) {
        count = segment.postings.read(block, Bitsets.within(block, from, to), moments, count);
      }
      segment.moments.times.copy(moments, count, copies, at);
      at += count;
    }
  }

  /** The series' times, with its first row's at index {@code first}, or null if it has no copy. */
  @Nullable FlatColumn of(int series, int first) {
    return firstOfSeries.containsKey(series)
        ? copies.from(firstOfSeries.get(series) - first)
        : null;
  }

  @Override
  public void close() {
    ROOM.addAndGet(bytes);
  }
}
