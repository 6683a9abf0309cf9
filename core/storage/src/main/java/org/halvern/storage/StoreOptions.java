package org.halvern.storage;

import java.util.function.LongSupplier;
import org.halvern.model.Background;
import org.halvern.model.HeapShare;

/**
 * Sizes that trade memory against speed. No answer and no outcome depends on them.
 *
 * @param tailRows the tail is written out as a segment once it has this many rows
 * @param segmentRows the size of a full segment; building one takes about 100 bytes a row off-heap
 * @param cacheBytes heap for the moments of wide selectors, which each round of a query asks for
 * @param background whether the store flushes and compacts on threads of its own
 * @param mergeHeapBytes what a merge may hold at the moment; with less, it makes smaller segments
 * @param merges paces those in the background
 */
public record StoreOptions(
    int tailRows,
    int segmentRows,
    long cacheBytes,
    boolean background,
    LongSupplier mergeHeapBytes,
    Background merges) {
  private static final int MIN_SEGMENT_ROWS = 16;
  private static final int MAX_SEGMENT_ROWS = 12_000_000;

  public StoreOptions {
    if (tailRows < 1 || segmentRows < MIN_SEGMENT_ROWS || segmentRows > MAX_SEGMENT_ROWS) {
      throw new IllegalArgumentException(
          "tailRows must be at least 1, and segmentRows from %d to %d"
              .formatted(MIN_SEGMENT_ROWS, MAX_SEGMENT_ROWS));
    }
  }

  public StoreOptions(int tailRows, int segmentRows, long cacheBytes, boolean background) {
    this(tailRows, segmentRows, cacheBytes, background, () -> Long.MAX_VALUE, Background.ALONE);
  }

  /**
   * Whether a load's segment ends after so many rows. A cut between patients keeps them disjoint.
   */
  public boolean endsSegment(int rows, boolean isBetweenPatients) {
    return rows >= (isBetweenPatients ? segmentRows : segmentRows + segmentRows / 4);
  }

  public StoreOptions withMergeHeap(LongSupplier bytes) {
    return new StoreOptions(tailRows, segmentRows, cacheBytes, background, bytes, merges);
  }

  public StoreOptions withMergesPacedBy(Background pace) {
    return new StoreOptions(tailRows, segmentRows, cacheBytes, background, mergeHeapBytes, pace);
  }

  /** The system properties {@code halvern.storage.tailRows} and {@code .segmentRows} apply. */
  public static StoreOptions defaults() {
    return new StoreOptions(
        Integer.getInteger("halvern.storage.tailRows", 16_000),
        Integer.getInteger("halvern.storage.segmentRows", 4_000_000),
        HeapShare.READ_CACHE.bytes(),
        true);
  }
}
