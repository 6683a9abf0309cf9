package org.halvern.storage;

import org.halvern.model.Timelines.Extent;
import org.halvern.storage.codec.Bits;

/** Finds a wide selector's moments in a bitset of all of them. */
final class BitsetFinder implements MomentFinder {
  private final long[] selected;

  BitsetFinder(long[] selected) {
    this.selected = selected;
  }

  @Override
  public int batchMoments() {
    return 1 << 14;
  }

  @Override
  public void find(MomentRanges batch, Extent extent, MomentList found, int[] ends) {
    for (int i = 0; i < batch.size; i++) {
      if (extent == Extent.ALL) {
        addAll(batch.from[i], batch.to[i], found);
      } else {
        addEnds(batch.from[i], batch.to[i], extent, found);
      }
      ends[i] = found.size;
    }
  }

  private void addAll(int from, int to, MomentList found) {
    for (int word = from >>> 6; word < Bits.wordsFor(to); word++) {
      int[] moments = found.room(Long.SIZE);
      int size = found.size;
      for (long rest = selected[word] & Bits.within(word, from, to); rest != 0; rest &= rest - 1) {
        moments[size++] = (word << 6) + Long.numberOfTrailingZeros(rest);
      }
      found.size = size;
    }
  }

  private void addEnds(int from, int to, Extent extent, MomentList found) {
    int first = Bits.nextSet(selected, from, to);
    if (first < to) {
      boolean wantsLast = extent == Extent.LATEST || extent == Extent.BOTH_ENDS;
      int last = wantsLast ? Bits.lastSetBefore(selected, to) : first;
      int[] moments = found.room(2);
      if (extent == Extent.BOTH_ENDS && first < last) {
        moments[found.size++] = first;
      }
      moments[found.size++] = last;
    }
  }
}
