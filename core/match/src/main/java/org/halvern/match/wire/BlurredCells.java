package org.halvern.match.wire;

import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import org.halvern.match.eval.Rows;
import org.halvern.match.eval.Scratch;
import org.halvern.match.plan.Blur;
import org.halvern.model.Keys;

/**
 * Gives blurred instants times. A cell that one site has to itself gives its first seconds to that
 * site's instants, in their order. Where two sites share a cell its order is unknown: any instant
 * may be at any place, and usually none is sure. Those come after its {@link Blur#sureSeconds}, by
 * which they are known.
 */
final class BlurredCells {
  /** Added to the channel of each of a record's {@link Entries} but the first in its cell. */
  static final int NOT_FIRST = 1 << (Entries.CHANNEL_BITS - 1);

  private final int shift;
  private final Scratch scratch;
  private final LongArrayList placed = new LongArrayList();
  private final BitSet channels = new BitSet();

  /** By lane: 1 if none of its instants is to count as sure. */
  private final byte[] unsure = new byte[Entries.MOST_LANES];

  BlurredCells(int shift, Scratch scratch) {
    this.shift = shift;
    this.scratch = scratch;
  }

  /** Every instant that may be there, given a batch's merged entries. */
  Rows possible(Rows merged) {
    Arrays.fill(unsure, (byte) 0);
    placed.elementsCount = 0;
    if (placed.buffer.length > Scratch.BATCH_LONGS / 2) {
      placed.release();
    }
    long[] entries = merged.starts;
    int done = 0;
    for (int at = nextShared(entries, 0, merged.size); at < merged.size; ) {
      placed.add(entries, done, at - done);
      done = placeShared(entries, at);
      at = nextShared(entries, done, merged.size);
    }
    if (done == 0) {
      return merged;
    }
    scratch.charge(merged.size);
    placed.add(entries, done, merged.size - done + 1);
    return new Rows(placed.buffer, placed.size() - 1);
  }

  /** The records' first entries in a cell sort before all others there. */
  private static int nextShared(long[] entries, int from, int size) {
    for (int at = from; at < size; at++) {
      if ((((entries[at] ^ entries[at + 1]) & -NOT_FIRST) | (entries[at] & NOT_FIRST)) == 0) {
        return at;
      }
    }
    return size;
  }

  private int placeShared(long[] entries, int from) {
    int lane = Entries.lane(entries[from]);
    long start = Entries.time(entries[from]);
    long seconds = 1L << shift;
    long limit = Entries.of(lane, start + seconds, 0);
    channels.clear();
    int to = from;
    for (; entries[to] < limit; to++) {
      channels.set((int) entries[to] & (NOT_FIRST - 1));
    }
    long instants = Math.min(to - from, seconds);
    long first = Blur.sureSeconds(shift);
    if (first + instants > seconds) {
      first = 0;
      unsure[lane] = 1;
    } else if (channels.cardinality() == 1) {
      // Whichever comes first is of that channel. A birth that each site records is such a cell.
      placed.add(Entries.of(lane, start, channels.nextSetBit(0)));
    }
    scratch.charge(instants * channels.cardinality());
    Scratch.checkFits(placed.size() + instants * channels.cardinality());
    for (int channel = channels.nextSetBit(0);
        channel >= 0;
        channel = channels.nextSetBit(channel + 1)) {
      for (long order = first; order < first + instants; order++) {
        placed.add(Entries.of(lane, start + order, channel));
      }
    }
    return to;
  }

  /** Says that sure instants matter only in the lanes where this is not 0. */
  void keepSureOf(int[] lanes) {
    for (int lane = 0; lane < lanes.length; lane++) {
      unsure[lane] |= (byte) (lanes[lane] == 0 ? 1 : 0);
    }
  }

  /** Some of a channel's possible instants, which are all true. */
  Rows sure(Rows possible) {
    long[] keys = possible.starts;
    long[] sure = scratch.longs(possible.size);
    long later = (1L << shift) - Blur.sureSeconds(shift);
    int count = 0;
    for (int row = 0; row < possible.size; row++) {
      sure[count] = keys[row];
      count += (int) (((keys[row] & later) - 1) >>> 63) & ~unsure[Keys.lane(keys[row])];
    }
    return new Rows(sure, count);
  }
}
