package org.halvern.storage;

import org.halvern.model.Timelines;
import org.halvern.storage.codec.Bits;
import org.halvern.storage.codec.PackedColumn;
import org.jspecify.annotations.Nullable;

/** The rows of one segment that a selector accepts at one version. Safe for many threads. */
final class SegmentSelection {
  /** Up to this many series are read afresh for each range; more are read whole and cached. */
  private static final int FEW_SERIES = 32;

  /**
   * Many series are put in a bitset for their presence if they have a row for each of its words.
   */
  private static final int MOMENTS_PER_ROW_IF_WIDE = 64;

  // What the two ways of reading cost, in nanoseconds, roughly.
  private static final double PER_SERIES_OPENED = 200;
  private static final double PER_ROW_DECODED = 2;
  private static final double PER_ROW_SORTED = 12;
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
        selector.ranges.size() <= FEW_SERIES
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
    long[] slots = slotsIn(fromSlot, toSlot);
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
  private long[] slotsIn(int fromSlot, int toSlot) {
    if (runs.seriesCount() <= FEW_SERIES) {
      return findSlots(fromSlot, toSlot);
    }
    if (rows() >= moments.count / MOMENTS_PER_ROW_IF_WIDE) {
      return slotsOf(selectedMoments(), fromSlot, toSlot);
    }
    return toSlot - fromSlot == moments.slots
        ? findSlots(fromSlot, toSlot)
        : cache.get(
            key(ReadCache.Kind.SLOTS),
            () -> findSlots(0, moments.slots),
            bits -> bits.length * Long.BYTES);
  }

  private long[] slotsOf(long[] selected, int fromSlot, int toSlot) {
    long[] slots = new long[Bits.wordsFor(moments.slots)];
    for (int slot = fromSlot, from = moments.firstOf(slot); slot < toSlot; slot++) {
      int to = moments.firstOf(slot + 1);
      slots[slot >>> 6] |= (long) ((Bits.nextSet(selected, from, to) - to) >>> 31) << slot;
      from = to;
    }
    return slots;
  }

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
    boolean whole = toSlot - fromSlot == moments.slots;
    int[] decoded = new int[PackedColumn.BLOCK];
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

  private void markSlots(EventFilter filter, int from, int to, int[] decoded, long[] slots) {
    for (int block = SegmentView.firstBlock(from);
        block < SegmentView.endBlock(from, to);
        block++) {
      int count = segment.postings.read(block, view.accepted(filter, block, from, to), decoded, 0);
      for (int i = 0; i < count; i++) {
        Bits.set(slots, moments.slotOf(decoded[i]));
      }
    }
  }

  /** A reader for those of the patients who are in the segment, or null if none can match. */
  @Nullable InstantSource source(int[] patients, Timelines.Extent extent) {
    if (runs.size() == 0) {
      return null;
    }
    MomentFinder finder =
        runs.seriesCount() == 1
                || (arePostingsCheaper(patients) && !cache.has(key(ReadCache.Kind.MOMENTS)))
            ? new PostingsFinder(view, runs)
            : new BitsetFinder(selectedMoments());
    return new SegmentSource(moments, finder, patients, extent);
  }

  /** Compares the costs for the whole segment, since other slices will ask about the rest of it. */
  private boolean arePostingsCheaper(int[] patients) {
    double share = patients.length / (patients[patients.length - 1] - patients[0] + 1.0);
    double searched = share * moments.slots * runs.seriesCount() * PostingsFinder.ROWS_PER_SEARCH;
    double postings =
        runs.seriesCount() * PER_SERIES_OPENED
            + Math.min(rows(), searched) * PER_ROW_DECODED
            + share * rows() * PER_ROW_SORTED;
    double bitset =
        rows() * PER_ROW_DECODED + Bits.wordsFor(moments.count) * PER_BITSET_WORD + PER_CACHE_ENTRY;
    return postings < bitset;
  }

  private long[] selectedMoments() {
    return cache.get(
        key(ReadCache.Kind.MOMENTS), () -> view.moments(runs), bits -> bits.length * Long.BYTES);
  }

  private ReadCache.Key key(ReadCache.Kind kind) {
    return new ReadCache.Key(
        kind, segment.serial, selector.serial, view.allLive ? null : view.visibility);
  }
}
