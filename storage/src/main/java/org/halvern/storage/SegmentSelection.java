package org.halvern.storage;

import java.util.Arrays;
import org.halvern.storage.codec.Bits;
import org.halvern.storage.codec.PackedColumn;
import org.jspecify.annotations.Nullable;

/** The rows of one segment that a selector accepts at one version. Safe for many threads. */
final class SegmentSelection {
  /** Up to this many series are read afresh for each range; more are read whole and cached. */
  private static final int FEW_SERIES = 32;

  /** Once all but this share of patients are known to have a selector, the rest are assumed to. */
  private static final int SLOTS_PER_UNCHECKED_SLOT = 64;

  // What the two ways of reading cost, in nanoseconds, roughly.
  private static final double PER_SERIES_CHECKED = 1;
  private static final double PER_SEEK = 25;
  private static final double PER_ROW_GATHERED = 4;
  private static final double PER_ROW_SCANNED = 2;
  private static final double PER_BITSET_WORD = 2;
  private static final double PER_CACHE_ENTRY = 2_000;

  private final SegmentView view;
  private final Segment segment;
  private final Moments moments;
  private final CodeFilter selector;
  private final ReadCache cache;
  private final SeriesRuns runs;

  SegmentSelection(SegmentView view, CodeFilter selector, ReadCache cache) {
    this.view = view;
    this.selector = selector;
    this.cache = cache;
    segment = view.segment;
    moments = segment.moments;
    runs =
        selector.steps.size() <= FEW_SERIES
            ? new SeriesRuns(segment.series, selector)
            : cache.get(
                new ReadCache.Key(ReadCache.Kind.RUNS, segment.serial, selector.serial, null),
                () -> new SeriesRuns(segment.series, selector),
                resolved -> 20 * resolved.size());
  }

  int rows() {
    return runs.rows();
  }

  void markPatients(int fromPatient, int toPatient, long[] patients) {
    int fromSlot = moments.slotAtOrAfter(fromPatient);
    int toSlot = moments.slotAtOrAfter(toPatient);
    if (runs.size() == 0 || fromSlot == toSlot) {
      return;
    }
    long[] slots =
        runs.seriesCount() <= FEW_SERIES || toSlot - fromSlot == moments.slots
            ? findSlots(fromSlot, toSlot)
            : cache.get(
                key(ReadCache.Kind.SLOTS),
                () -> findSlots(0, moments.slots),
                bits -> bits.length * Long.BYTES);
    for (int word = fromSlot >>> 6; word < Bits.wordsFor(toSlot); word++) {
      long lanes = slots[word] & Bits.within(word, fromSlot, toSlot);
      if (moments.dense) {
        patients[(moments.origin >>> 6) + word] |= lanes;
      } else {
        for (; lanes != 0; lanes &= lanes - 1) {
          Bits.set(patients, moments.patientOf((word << 6) + Long.numberOfTrailingZeros(lanes)));
        }
      }
    }
  }

  /** A bitset that is right, or a little generous, for the slots in [fromSlot, toSlot). */
  private long[] findSlots(int fromSlot, int toSlot) {
    SeriesTable table = segment.series;
    long[] slots = new long[Bits.wordsFor(moments.slots)];
    for (int run = 0; run < runs.size(); run++) {
      if (runs.filter(run) == EventFilter.Constant.ALL) {
        int end = table.bitmapsBefore(runs.endSeries(run));
        for (int bitmap = table.bitmapsBefore(runs.firstSeries(run)); bitmap < end; bitmap++) {
          table.orBitmap(bitmap, slots);
        }
      }
    }
    if (runs.seriesCount() > FEW_SERIES && isNearlyFull(slots)) {
      Arrays.fill(slots, -1L);
      return slots;
    }
    boolean whole = toSlot - fromSlot == moments.slots;
    long[] decoded = new long[PackedColumn.BLOCK];
    for (int run = 0; run < runs.size(); run++) {
      EventFilter filter = runs.filter(run);
      for (int series = runs.firstSeries(run); series < runs.endSeries(run); series++) {
        if (filter == EventFilter.Constant.ALL && table.hasBitmap(series)) {
          continue;
        }
        int from = table.firstRow(series);
        int to = table.firstRow(series + 1);
        if (!whole) {
          from = segment.postings.lowerBound(from, to, moments.firstOf(fromSlot));
          to = segment.postings.lowerBound(from, to, moments.firstOf(toSlot));
        }
        markSlots(filter, from, to, decoded, slots);
      }
    }
    return slots;
  }

  private boolean isNearlyFull(long[] slots) {
    int used = moments.slots - moments.slotAtOrAfter(moments.firstPatient);
    long missing = used - Arrays.stream(slots).map(Long::bitCount).sum();
    return missing * SLOTS_PER_UNCHECKED_SLOT < used;
  }

  private void markSlots(EventFilter filter, int from, int to, long[] decoded, long[] slots) {
    for (int block = SegmentView.firstBlock(from);
        block < SegmentView.endBlock(from, to);
        block++) {
      int count = segment.postings.read(block, view.accepted(filter, block, from, to), decoded, 0);
      for (int i = 0; i < count; i++) {
        Bits.set(slots, moments.slotOf((int) decoded[i]));
      }
    }
  }

  /** A reader that will be asked about this share, 0 to 1, of the patients. Null if none match. */
  @Nullable InstantSource source(double shareAsked) {
    if (runs.size() == 0) {
      return null;
    }
    ReadCache.Key key = key(ReadCache.Kind.MOMENTS);
    if (runs.seriesCount() == 1 || (isSeekingCheaper(shareAsked) && !cache.has(key))) {
      return new SeekingSource(view, runs);
    }
    return new BitsetSource(
        moments, cache.get(key, this::findMoments, bits -> bits.length * Long.BYTES));
  }

  private boolean isSeekingCheaper(double shareAsked) {
    int series = runs.seriesCount();
    double asked = shareAsked * (moments.dense ? moments.slots : Math.min(moments.slots, rows()));
    double seeking =
        (asked + PER_SEEK) * series * PER_SERIES_CHECKED
            + Math.min(asked * series, rows()) * (1 - shareAsked) * PER_SEEK
            + shareAsked * rows() * PER_ROW_GATHERED;
    double scanning =
        rows() * PER_ROW_SCANNED + Bits.wordsFor(moments.count) * PER_BITSET_WORD + PER_CACHE_ENTRY;
    return seeking < scanning;
  }

  private long[] findMoments() {
    long[] selected = new long[Bits.wordsFor(moments.count)];
    for (int run = 0; run < runs.size(); run++) {
      EventFilter filter = runs.filter(run);
      int from = segment.series.firstRow(runs.firstSeries(run));
      int to = segment.series.firstRow(runs.endSeries(run));
      int end = SegmentView.endBlock(from, to);
      for (int block = SegmentView.firstBlock(from); block < end; block++) {
        segment.postings.setBits(block, view.accepted(filter, block, from, to), selected);
      }
    }
    return selected;
  }

  private ReadCache.Key key(ReadCache.Kind kind) {
    return new ReadCache.Key(
        kind, segment.serial, selector.serial, view.allLive ? null : view.visibility);
  }
}
