package org.halvern.storage;

/**
 * Sizes that trade memory against speed. No answer and no outcome depends on them.
 *
 * @param tailRows the tail is written out as a segment once it has this many rows
 * @param segmentRows the size of a full segment; building one takes about 100 bytes a row off-heap
 * @param cacheBytes heap for the moments of wide selectors, which each round of a query asks for
 * @param background whether the store flushes and compacts on threads of its own
 */
public record StoreOptions(int tailRows, int segmentRows, long cacheBytes, boolean background) {
  public static StoreOptions defaults() {
    return new StoreOptions(16_000, 4_000_000, Runtime.getRuntime().maxMemory() / 6, true);
  }
}
