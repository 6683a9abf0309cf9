package org.halvern.storage.codec;

import java.util.Arrays;

/**
 * Brings many places of a region into the processor's cache. Java has no prefetch instruction, so
 * the places are listed and then loaded, by a loop so short that dozens of misses overlap.
 */
public final class Prefetcher {
  private static final ThreadLocal<Prefetcher> OF_THREAD = ThreadLocal.withInitial(Prefetcher::new);

  private int[] offsets = new int[0];
  private long[] loaded = new long[0];

  private Prefetcher() {}

  /** It holds nothing from one use to the next. */
  static Prefetcher ofThisThread() {
    return OF_THREAD.get();
  }

  /** Keeps the compiler from dropping the loads that make a sum, and hardly ever writes. */
  public static void keep(int sum) {
    if (sum == Integer.MIN_VALUE) {
      ofThisThread().sink(1)[0] = sum;
    }
  }

  /** The list to fill with byte offsets, at least this long. Growing keeps what it holds. */
  int[] offsets(int count) {
    if (offsets.length < count) {
      offsets = Arrays.copyOf(offsets, Math.max(count, 2 * offsets.length));
    }
    return offsets;
  }

  /** Where to put so many loaded words, which the compiler may then not leave unread. */
  long[] sink(int count) {
    if (loaded.length < count) {
      loaded = new long[Math.max(count, 2 * loaded.length)];
    }
    return loaded;
  }

  /** Eight bytes must be readable at each of the first {@code count} offsets. */
  void load(Region memory, int count) {
    memory.gather(offsets, count, 1, sink(count));
  }
}
