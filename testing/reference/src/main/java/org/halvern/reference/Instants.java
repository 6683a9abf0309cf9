package org.halvern.reference;

import java.util.Arrays;
import java.util.stream.LongStream;

/** A sorted set of instants. */
final class Instants {
  private final long[] times;

  /** {@code sorted} may hold repeats. */
  Instants(LongStream sorted) {
    long[] all = sorted.toArray();
    int size = 0;
    for (long time : all) {
      if (size == 0 || all[size - 1] != time) {
        all[size++] = time;
      }
    }
    times = Arrays.copyOf(all, size);
  }

  int size() {
    return times.length;
  }

  long get(int index) {
    return times[index];
  }

  LongStream stream() {
    return Arrays.stream(times);
  }

  boolean has(long time) {
    return Arrays.binarySearch(times, time) >= 0;
  }

  /** How many are earlier than {@code time}, which is also the index of the next one. */
  int countBefore(long time) {
    int found = Arrays.binarySearch(times, time);
    return found >= 0 ? found : -found - 1;
  }

  /** How many lie from {@code min} to {@code max}, both included. */
  int count(long min, long max) {
    return Math.max(0, countBefore(max + 1) - countBefore(min));
  }
}
