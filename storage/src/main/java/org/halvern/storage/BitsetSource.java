package org.halvern.storage;

import com.carrotsearch.hppc.LongArrayList;
import org.halvern.storage.codec.Bits;

/** Reads a wide selector from a bitset of all its moments in the segment. */
final class BitsetSource extends SegmentSource {
  private final long[] selected;

  BitsetSource(Moments moments, long[] selected) {
    super(moments);
    this.selected = selected;
  }

  @Override
  void appendMoments(int from, int to, LongArrayList instants) {
    for (int word = from >>> 6; word < Bits.wordsFor(to); word++) {
      long lanes = selected[word] & Bits.within(word, from, to);
      if (lanes != 0) {
        moments.appendTimes(word, lanes, instants);
      }
    }
  }

  @Override
  int nextMoment(int from) {
    return Bits.nextSet(selected, from, moments.count);
  }
}
