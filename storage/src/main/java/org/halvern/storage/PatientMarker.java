package org.halvern.storage;

import org.halvern.storage.codec.Bits;
import org.halvern.storage.codec.PackedColumn;
import org.halvern.storage.codec.RankedSet;
import org.jspecify.annotations.Nullable;

/** Sets the bits of exactly those patients of a range who have a selected row. For one thread. */
final class PatientMarker {
  /** A bitmap is not worth correcting if more than one in this many blocks has a dead row. */
  private static final int BLOCKS_PER_DOUBT = 4;

  private final int fromPatient;
  private final int toPatient;
  private final long[] marks;
  private final RankedSet range = new RankedSet();
  private final BlockScan scan = new BlockScan(this::take);
  private final BlockLanes dead = new BlockLanes();

  PatientMarker(int fromPatient, int toPatient, long[] marks) {
    this.fromPatient = fromPatient;
    this.toPatient = toPatient;
    this.marks = marks;
    range.setRange(fromPatient, toPatient);
  }

  /** Marks the patients who have one of the selected moments. */
  void markMoments(Moments moments, long[] selected) {
    int toSlot = moments.slotAtOrAfter(toPatient);
    int slot = moments.slotAtOrAfter(fromPatient);
    for (int from = moments.firstOf(slot); slot < toSlot; slot++) {
      int to = moments.firstOf(slot + 1);
      int patient = moments.patientOf(slot);
      marks[patient >>> 6] |= (long) ((Bits.nextSet(selected, from, to) - to) >>> 31) << patient;
      from = to;
    }
  }

  void markRows(SegmentView view, SeriesRuns runs, @Nullable PassingRows passing) {
    Moments moments = view.segment.moments;
    boolean whole = fromPatient <= moments.firstPatient && moments.lastPatient < toPatient;
    scan.start(view, whole ? null : range);
    if (runs.isFiltered() || !moments.dense) {
      scan.addRuns(runs, passing);
    } else {
      addWithBitmaps(view, runs);
    }
    scan.flush();
  }

  private void addWithBitmaps(SegmentView view, SeriesRuns runs) {
    for (int run = 0; run < runs.size(); run++) {
      int first = runs.firstSeries(run);
      int end = runs.endSeries(run);
      for (int series = first; series < end; series++) {
        if (view.segment.series.hasBitmap(series, view.segment.moments.slots)
            && markByBitmap(view, series)) {
          scan.addSeries(EventFilter.Constant.ALL, first, series);
          first = series + 1;
        }
      }
      scan.addSeries(EventFilter.Constant.ALL, first, end);
    }
  }

  private void take(Segment segment, BlockLanes rows) {
    segment.patients.prefetch(rows.blocks, rows.size);
    for (int i = 0; i < rows.size; i++) {
      segment.patients.setBits(rows.blocks[i], rows.lanes[i], marks, 0);
    }
  }

  /**
   * A bitmap counts dead rows too, so the patients of those are left out of it. Any of them who has
   * a live row has one next to a dead row, where the scan finds it.
   */
  private boolean markByBitmap(SegmentView view, int series) {
    Segment segment = view.segment;
    int from = segment.series.firstRow(series);
    int to = segment.series.firstRow(series + 1);
    view.listDead(from, to, dead);
    if (dead.size > (to - from) / PackedColumn.BLOCK / BLOCKS_PER_DOUBT + 1) {
      return false;
    }
    Moments moments = segment.moments;
    long[] doubtful = new long[Bits.wordsFor(moments.slots)];
    segment.patients.prefetch(dead.blocks, dead.size);
    for (int i = 0; i < dead.size; i++) {
      int first = dead.blocks[i] * PackedColumn.BLOCK;
      segment.patients.setBits(dead.blocks[i], dead.lanes[i], doubtful, moments.origin);
      scan.addRows(
          EventFilter.Constant.ALL,
          Math.max(from, first + Long.numberOfTrailingZeros(dead.lanes[i]) - 1),
          Math.min(to, first + Bits.widthOf(dead.lanes[i]) + 1));
    }
    int fromSlot = moments.slotAtOrAfter(fromPatient);
    int toSlot = moments.slotAtOrAfter(toPatient);
    int firstWord = segment.series.bitmapsBefore(series) * doubtful.length;
    for (int word = fromSlot >>> 6; word < Bits.wordsFor(toSlot); word++) {
      long sure = segment.series.bitmapWord(firstWord + word) & ~doubtful[word];
      marks[(moments.origin >>> 6) + word] |= sure & Bits.within(word, fromSlot, toSlot);
    }
    return true;
  }
}
