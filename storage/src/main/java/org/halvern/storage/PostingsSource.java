package org.halvern.storage;

import com.carrotsearch.hppc.LongArrayList;
import java.util.List;
import org.halvern.model.Timelines.Extent;
import org.halvern.storage.codec.PackedColumn;
import org.halvern.storage.codec.RankedSet;
import org.halvern.storage.codec.RunColumn;

/**
 * Reads a narrow selector from any number of segments, for a window of the asked patients at a
 * time. It goes by the selector's rows and not by the patients, so a segment costs nothing for a
 * patient who has no such row in it.
 */
final class PostingsSource {
  private static final int MAX_WINDOW_SPAN = 1 << 17;
  private static final int FIRST_WINDOW_PATIENTS = 1024;
  private static final int MAX_WINDOW_PATIENTS = 4096;

  /** Windows are sized to hold about this many instants, which stay in the processor's cache. */
  private static final int USUAL_INSTANTS = 1 << 13;

  /** A window of several patients that turns out to have more is halved. */
  private static final int MAX_INSTANTS = 1 << 18;

  // What a window costs, counted in instants fetched.
  private static final int COST_OF_OPENING = 400;
  private static final int PATIENTS_PER_INSTANT = 4;

  private static final ThreadLocal<Lists> LISTS = ThreadLocal.withInitial(Lists::new);

  /** Needed only while some blocks are taken, so all of a thread's cursors share them. */
  private static final class Lists {
    int[] numbers = new int[0];
    int[] ends = new int[0];

    Lists withRoomFor(int rows) {
      if (numbers.length < rows) {
        numbers = new int[Math.min(2 * rows, BlockScan.MAX_ROWS)];
        ends = new int[numbers.length];
      }
      return this;
    }
  }

  private final List<SegmentSelection> segments;
  private final int[] patients;
  private final Extent extent;
  private final RankedSet window = new RankedSet();
  private final BlockScan scan = new BlockScan(this::take);
  private final InstantGroups groups = new InstantGroups();

  /** The window is [windowStart, windowEnd) of the list. */
  private int windowStart;

  private int windowEnd;
  private int reads;
  private boolean overflowed;

  PostingsSource(List<SegmentSelection> segments, int[] patients, Extent extent) {
    this.segments = segments;
    this.patients = patients;
    this.extent = extent;
  }

  /** Fills the empty list for the patient at {@code index}, who comes after all read so far. */
  void read(int index, LongArrayList instants) {
    if (index >= windowEnd) {
      moveWindow(index);
    }
    reads++;
    if (extent != Extent.EXISTENCE) {
      groups.read(index - windowStart, instants);
    } else if (groups.has(index - windowStart)) {
      instants.add(0);
    }
  }

  private void moveWindow(int index) {
    int end = Math.min(patients.length, index + nextWindowPatients());
    if (patients[end - 1] - patients[index] > MAX_WINDOW_SPAN) {
      end = Sorted.lowerBound(patients, end, patients[index] + MAX_WINDOW_SPAN);
    }
    windowStart = index;
    windowEnd = end;
    reads = 0;
    while (!fillWindow()) {
      windowEnd = (windowStart + windowEnd) >>> 1;
    }
  }

  /** A late step of a long pattern is read for few of the patients, so it reads less far ahead. */
  private int nextWindowPatients() {
    int last = windowEnd - windowStart;
    if (last == 0) {
      return FIRST_WINDOW_PATIENTS;
    }
    // A window has paid if opening one for each patient who was read would have cost more.
    boolean paid = reads * COST_OF_OPENING >= groups.instantCount() + last / PATIENTS_PER_INSTANT;
    long fitting = Math.max(last / 2, (long) last * USUAL_INSTANTS / (groups.instantCount() + 1));
    return Math.clamp(paid ? Math.min(4L * last, fitting) : last / 8, 1, MAX_WINDOW_PATIENTS);
  }

  private boolean fillWindow() {
    window.set(patients, windowStart, windowEnd);
    groups.clear(windowEnd - windowStart);
    overflowed = false;
    for (SegmentSelection segment : segments) {
      if (!overflowed) {
        segment.scan(window, scan);
      }
    }
    return !overflowed;
  }

  private void take(Segment segment, BlockLanes rows) {
    overflowed |= groups.instantCount() > MAX_INSTANTS && windowEnd - windowStart > 1;
    if (overflowed) {
      return;
    }
    if (extent != Extent.ALL) {
      keepEnds(segment.patients, rows);
    }
    int most = rows.rowCount();
    Lists lists = LISTS.get().withRoomFor(most);
    int[] moments = lists.numbers;
    int[] groupEnds = lists.ends;
    long[] times = groups.room(most);
    if (extent != Extent.EXISTENCE) {
      int count = readMoments(segment.postings, rows, moments);
      segment.moments.times(moments, count, times, groups.instantCount());
    }
    int[] owners = moments;
    int count = 0;
    for (int i = 0, before = groups.instantCount(); i < rows.size; i++) {
      count =
          segment.patients.readRuns(
              rows.blocks[i], rows.lanes[i], before, owners, groupEnds, count);
      before += Long.bitCount(rows.lanes[i]);
    }
    groups.add(window, owners, groupEnds, count);
  }

  private void keepEnds(RunColumn owners, BlockLanes rows) {
    boolean wantsLast = extent == Extent.LATEST || extent == Extent.BOTH_ENDS;
    for (int i = 0; i < rows.size; i++) {
      long first = extent == Extent.LATEST ? 0 : owners.firstLanes(rows.blocks[i], rows.lanes[i]);
      rows.lanes[i] = wantsLast ? first | owners.lastLanes(rows.blocks[i], rows.lanes[i]) : first;
    }
  }

  /** Lists the rows' moments, and drops the rows that repeat one. */
  private static int readMoments(PackedColumn postings, BlockLanes rows, int[] moments) {
    postings.prefetch(rows.blocks, rows.lanes, rows.size);
    int count = 0;
    for (int i = 0; i < rows.size; i++) {
      rows.lanes[i] = postings.readDistinct(rows.blocks[i], rows.lanes[i], moments, count);
      count += Long.bitCount(rows.lanes[i]);
    }
    return count;
  }
}
