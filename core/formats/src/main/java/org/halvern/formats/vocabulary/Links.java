package org.halvern.formats.vocabulary;

import com.carrotsearch.hppc.LongArrayList;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;

/** The pairs of one {@link Relation} of a vocabulary that is being built. */
final class Links {
  /** Each the number that leads in the high half, and the one led to in the low. */
  private final LongArrayList pairs = new LongArrayList();

  private int written;

  void add(int from, int to) {
    pairs.add(pair(from, to));
  }

  int size() {
    return pairs.size();
  }

  /**
   * Renumbers and sorts the links, and drops repeats.
   *
   * @param reflexive whether a link from a code to itself says something, and stays
   * @return the places that any link named
   */
  BitSet sort(int[] places, boolean reflexive) {
    long[] all = pairs.buffer;
    BitSet named = new BitSet();
    for (int i = 0; i < pairs.size(); i++) {
      all[i] = pair(places[from(all[i])], places[(int) all[i]]);
      named.set(from(all[i]));
      named.set((int) all[i]);
    }
    Arrays.parallelSort(all, 0, pairs.size());
    int kept = 0;
    for (int i = 0; i < pairs.size(); i++) {
      if ((reflexive || from(all[i]) != (int) all[i]) && (kept == 0 || all[kept - 1] != all[i])) {
        all[kept++] = all[i];
      }
    }
    pairs.elementsCount = kept;
    return named;
  }

  /** Writes the places that one leads to. Every place must be written, in order. */
  void writeFrom(int place, CodedOutputStream out) throws IOException {
    int end = written;
    while (end < pairs.size() && from(pairs.get(end)) == place) {
      end++;
    }
    out.writeUInt32NoTag(end - written);
    for (int previous = 0; written < end; written++) {
      out.writeUInt32NoTag((int) pairs.get(written) - previous);
      previous = (int) pairs.get(written);
    }
  }

  private static long pair(int from, int to) {
    return ((long) from << 32) | to;
  }

  private static int from(long link) {
    return (int) (link >>> 32);
  }
}
