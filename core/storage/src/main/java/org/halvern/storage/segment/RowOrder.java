package org.halvern.storage.segment;

import com.google.common.math.LongMath;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import org.halvern.storage.codec.Bitsets;
import org.halvern.storage.codec.CountingSort;
import org.halvern.storage.codec.KeyIndex;
import org.halvern.storage.codec.OffHeap;
import org.jspecify.annotations.Nullable;

/**
 * Sorts a buffer's rows into a segment's order, numbering moments on the way: a counting sort by
 * patient, a sort of each patient's times, and a stable counting sort by series.
 */
final class RowOrder {
  /** A segment is dense when at least one in this many of its slots would be used. */
  private static final int SLOTS_PER_PATIENT_IF_DENSE = 4;

  private static final int GATHER = 128;

  private final int[] gathered = new int[2 * GATHER];
  private final RowBuffer rows;
  private final VisitColumns.@Nullable Writer visits;
  private final List<SeriesTable.Draft> sortedSeries;
  private int firstPatient = Integer.MAX_VALUE;
  private int lastPatient;
  private long earliest = Long.MAX_VALUE;

  /** The largest step that all times share: a day at a site that records only dates. */
  private long timeStep;

  /** It numbers the rows' visits too, if they have any. */
  RowOrder(RowBuffer rows, VisitColumns.Writer visits) {
    this.visits = rows.visitIds.isEmpty() ? null : visits;
    this.rows = rows;
    rows.retimeRetractions();
    sortedSeries =
        rows.allSeries().stream().filter(s -> s.rows > 0).sorted(SeriesTable.Draft.ORDER).toList();
    long someTime = rows.time(0);
    for (int row = 0; row < rows.size(); row++) {
      firstPatient = Math.min(firstPatient, rows.patient(row));
      lastPatient = Math.max(lastPatient, rows.patient(row));
      earliest = Math.min(earliest, rows.time(row));
      long distance = Math.abs(rows.time(row) - someTime);
      if (timeStep == 0 || (timeStep > 1 && distance % timeStep != 0)) {
        timeStep = LongMath.gcd(timeStep, distance);
      }
    }
    timeStep = Math.max(timeStep, 1);
  }

  List<SeriesTable.Draft> sortedSeries() {
    return sortedSeries;
  }

  /**
   * Fills {@code order} with a moment above a record for each row of the segment, and returns the
   * moments. Both memories hold a long for each row.
   */
  Moments.Writer sortInto(OffHeap order, OffHeap scratch) {
    int[] ends = groupByPatient(scratch);
    int patients = 0;
    for (int i = 0; i < ends.length; i++) {
      patients += ends[i] > (i == 0 ? 0 : ends[i - 1]) ? 1 : 0;
    }
    boolean dense = ends.length <= (long) patients * SLOTS_PER_PATIENT_IF_DENSE;
    int slots = dense ? lastPatient - Moments.originOf(firstPatient) + 1 : patients;
    var moments = new Moments.Writer(firstPatient, lastPatient, dense, earliest, timeStep);
    var placer = new SeriesPlacer(order, slots);
    long[] timeline = new long[0];
    int start = 0;
    for (int i = 0; i < ends.length; i++) {
      int count = ends[i] - start;
      if (count > 0) {
        timeline = count <= timeline.length ? timeline : new long[count];
        MemorySegment.copy(
            scratch.memory(), Bitsets.LONG, (long) start * Long.BYTES, timeline, 0, count);
        Arrays.sort(timeline, 0, count);
        place(timeline, count, moments.startPatient(firstPatient + i, count), moments, placer);
      }
      start = ends[i];
    }
    sortedSeries.forEach(series -> series.patients = placer.patients[series.number]);
    return moments;
  }

  /** Writes each row's time and number, grouped by patient, and returns where each group ends. */
  private int[] groupByPatient(OffHeap grouped) {
    int[] next = rowsOfEachPatient();
    CountingSort.countsToStarts(next);
    for (int row = 0; row < rows.size(); row++) {
      grouped.setLong(
          next[rows.patient(row) - firstPatient]++, KeyIndex.entry(rows.time(row) - earliest, row));
    }
    return next;
  }

  private int[] rowsOfEachPatient() {
    int[] counts = new int[lastPatient - firstPatient + 1];
    for (int row = 0; row < rows.size(); row++) {
      counts[rows.patient(row) - firstPatient]++;
    }
    return counts;
  }

  private void place(
      long[] timeline, int count, int slot, Moments.Writer moments, SeriesPlacer placer) {
    int moment = 0;
    for (int i = 0; i < count; i++) {
      if (visits != null && i % GATHER == 0) {
        prefetchRecords(timeline, i, Math.min(i + GATHER, count));
      }
      long time = KeyIndex.keyOf(timeline[i]);
      if (i == 0 || time != KeyIndex.keyOf(timeline[i - 1])) {
        moment = moments.add(earliest + time);
      }
      placer.place(KeyIndex.rowOf(timeline[i]), slot, moment);
    }
  }

  private void prefetchRecords(long[] timeline, int from, int to) {
    for (int i = from; i < to; i++) {
      gathered[i - from] = rows.recordOf(KeyIndex.rowOf(timeline[i]));
    }
    rows.records.prefetch(gathered, to - from);
  }

  /** Puts rows, which come in the order of their moments, in their series. */
  private final class SeriesPlacer {
    private final OffHeap order;
    private final int[] nextRow = new int[rows.allSeries().size()];
    private final int[] lastSlot = new int[nextRow.length];
    private final int[] patients = new int[nextRow.length];
    private final long[][] bitmaps = new long[nextRow.length][];

    SeriesPlacer(OffHeap order, int slots) {
      this.order = order;
      Arrays.fill(lastSlot, -1);
      int firstRow = 0;
      for (SeriesTable.Draft series : sortedSeries) {
        nextRow[series.number] = firstRow;
        firstRow += series.rows;
        if (SeriesTable.deservesBitmap(series.rows, slots)) {
          series.bitmap = new long[Bitsets.wordsFor(slots)];
          bitmaps[series.number] = series.bitmap;
        }
      }
    }

    void place(int row, int slot, int moment) {
      int number = rows.seriesOf(row);
      order.setLong(nextRow[number]++, (long) moment << Integer.SIZE | rows.recordOf(row));
      if (visits != null) {
        int record = rows.recordOf(row);
        rows.records.renumberVisit(record, visits.number(slot, rows.records.visit(record)));
      }
      if (lastSlot[number] != slot) {
        lastSlot[number] = slot;
        patients[number]++;
        if (bitmaps[number] != null) {
          Bitsets.set(bitmaps[number], slot);
        }
      }
    }
  }
}
