package org.halvern.storage.read;

import com.carrotsearch.hppc.LongArrayList;
import org.halvern.model.Keys;
import org.halvern.storage.codec.Bitsets;
import org.halvern.storage.codec.FlatColumn;
import org.jspecify.annotations.Nullable;

/**
 * Reads stretches that lie close together. It copies a window of their times in one go, which is
 * the fastest way out of memory, and then makes each key in a few instructions. For one thread.
 */
final class CloseReader {
  /** A power of two, whose times stay in the nearest cache. */
  private static final int WINDOW = 2048;

  /** Copying so many times costs about as much as fetching one alone. */
  private static final int COPIED_PER_KEY = 32;

  /** The loops write some keys past their last, which spares them mispredicted branches. */
  private static final int SPARE_KEYS = 8;

  private static final long UNSIGNED = 0xffffffffL;

  private final int[] window = new int[WINDOW];
  private final short[] narrow = new short[WINDOW];

  /** The first stretch that has not been read to its end. */
  private int next;

  /**
   * @param share of the places that count
   */
  static boolean suits(FlatColumn times, Stretches stretches, double share) {
    int span = stretches.to[stretches.size - 1] - stretches.from[0];
    return times.isCopyable() && COPIED_PER_KEY * share * stretches.places() >= span;
  }

  /** Appends the keys of a window from a stretch on, and returns the first that is left. */
  int read(
      FlatColumn times,
      Stretches stretches,
      int first,
      long @Nullable [] counted,
      LongArrayList keys) {
    int start = stretches.from[first];
    int end = Math.min(start + WINDOW, stretches.to[stretches.size - 1]);
    times.copyFields(start, end - start, window, narrow);
    keys.ensureCapacity(keys.size() + end - start + SPARE_KEYS);
    next = first;
    keys.elementsCount =
        counted == null
            ? readAll(times, stretches, start, end, keys.buffer, keys.size())
            : readCounted(times, stretches, start, end, counted, keys.buffer, keys.size());
    if (stretches.to[next - 1] > end) {
      stretches.from[--next] = end;
    }
    return next;
  }

  private int readAll(
      FlatColumn times, Stretches stretches, int start, int end, long[] out, int size) {
    int[] fields = window;
    int mask = fields.length - 1;
    long base = times.base;
    long step = times.step;
    int at = size;
    int i = next;
    for (; i < stretches.size && stretches.from[i] < end; i++) {
      long origin = Keys.of(stretches.lanes[i], base);
      int place = stretches.from[i] - start;
      int stop = at + Math.min(end, stretches.to[i]) - stretches.from[i];
      // Counting in a long keeps the compiler from making three loops of it.
      for (long left = stop - at; left > 0; left -= 4, at += 4, place += 4) {
        out[at + 3] = origin + (fields[(place + 3) & mask] & UNSIGNED) * step;
        out[at] = origin + (fields[place & mask] & UNSIGNED) * step;
        out[at + 1] = origin + (fields[(place + 1) & mask] & UNSIGNED) * step;
        out[at + 2] = origin + (fields[(place + 2) & mask] & UNSIGNED) * step;
      }
      at = stop;
    }
    next = i;
    return at;
  }

  private int readCounted(
      FlatColumn times,
      Stretches stretches,
      int start,
      int end,
      long[] counted,
      long[] out,
      int size) {
    int[] fields = window;
    int mask = fields.length - 1;
    long base = times.base;
    long step = times.step;
    int at = size;
    int i = next;
    for (; i < stretches.size && stretches.from[i] < end; i++) {
      long origin = Keys.of(stretches.lanes[i], base);
      int first = stretches.from[i];
      for (long left = Math.min(end, stretches.to[i]) - first; left > 0; left -= Long.SIZE) {
        long rest = Bitsets.wordAt(counted, first) & (-1L >>> Math.max(0, Long.SIZE - (int) left));
        int place = first - start;
        int stop = at + Long.bitCount(rest);
        do {
          long second = rest & (rest - 1);
          long third = second & (second - 1);
          long fourth = third & (third - 1);
          out[at + 3] = origin + fieldAt(fields, mask, place, fourth) * step;
          out[at] = origin + fieldAt(fields, mask, place, rest) * step;
          out[at + 1] = origin + fieldAt(fields, mask, place, second) * step;
          out[at + 2] = origin + fieldAt(fields, mask, place, third) * step;
          rest = fourth & (fourth - 1);
          at += 4;
        } while (rest != 0);
        at = stop;
        first += Long.SIZE;
      }
    }
    next = i;
    return at;
  }

  private static long fieldAt(int[] fields, int mask, int place, long bits) {
    return fields[(place + Long.numberOfTrailingZeros(bits)) & mask] & UNSIGNED;
  }
}
