package org.halvern.match.wire;

import java.util.Arrays;
import org.halvern.match.eval.Rows;
import org.halvern.match.eval.Scratch;
import org.halvern.match.plan.Unit;
import org.halvern.model.Keys;

/** A lane, a time and a channel in one number that sorts in that order. */
public final class Entries {
  public static final int MOST_LANES = 1 << 10;
  static final int CHANNEL_BITS = Integer.numberOfTrailingZeros(Unit.MOST_CHANNELS);
  static final long SECOND = 1L << CHANNEL_BITS;
  private static final int TIME_BITS = 39;

  /** Makes every time of an event positive. */
  private static final long TIME_BIAS = 1L << 36;

  /** So many can each have room for all entries, which spares counting them. */
  private static final int FEW_CHANNELS = 4;

  private Entries() {}

  static long of(int lane, long time, int channel) {
    return ((((long) lane << TIME_BITS) + time + TIME_BIAS) << CHANNEL_BITS) | channel;
  }

  /** Above every entry of the lane, and no later one. */
  static long endOf(int lane) {
    return (lane + 1L) << (TIME_BITS + CHANNEL_BITS);
  }

  static int lane(long entry) {
    return (int) (entry >>> (TIME_BITS + CHANNEL_BITS));
  }

  static long time(long entry) {
    return ((entry >>> CHANNEL_BITS) & ((1L << TIME_BITS) - 1)) - TIME_BIAS;
  }

  static int channel(long entry) {
    return (int) entry & ((1 << CHANNEL_BITS) - 1);
  }

  /**
   * Each channel's instants. Within a channel the entries are in order, and repeats are neighbours.
   */
  static Rows[] split(Rows entries, int channels, Scratch scratch) {
    int[] sizes = new int[Integer.highestOneBit(Math.max(1, 2 * channels - 1))];
    int mask = sizes.length - 1;
    long[] all = entries.starts;
    if (sizes.length <= FEW_CHANNELS && entries.size < Scratch.LARGE / 2) {
      Arrays.fill(sizes, 0, channels, entries.size);
    } else {
      for (int i = 0; i < entries.size; i++) {
        sizes[(int) all[i] & mask]++;
      }
    }
    long[][] keys = new long[sizes.length][];
    Arrays.setAll(keys, channel -> scratch.longs(sizes[channel]));
    Arrays.fill(sizes, 0);
    long previous = Keys.SENTINEL;
    for (int i = 0; i < entries.size; i++) {
      long entry = all[i];
      int channel = (int) entry & mask;
      int size = sizes[channel];
      keys[channel][size] = Keys.of(lane(entry), time(entry));
      sizes[channel] = size + (int) (-(entry ^ previous) >>> 63);
      previous = entry;
    }
    Rows[] rows = new Rows[channels];
    Arrays.setAll(rows, channel -> new Rows(keys[channel], sizes[channel]));
    return rows;
  }
}
