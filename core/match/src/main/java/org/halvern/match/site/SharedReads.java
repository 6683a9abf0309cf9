package org.halvern.match.site;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.halvern.match.wire.Bits;
import org.halvern.model.Timelines.Selection;

/** What the calls for different ranges of one query would each read of the whole site. */
final class SharedReads {
  /** Holders are marked for so many neighbours at once, if a call wants any of them. */
  private static final int GROUP_PATIENTS = 256;

  private final Map<Integer, Long> estimates = new ConcurrentHashMap<>();
  private final Map<Integer, long[]> holders = new ConcurrentHashMap<>();
  private final Map<Long, Marking> slices = new ConcurrentHashMap<>();

  /** Which groups of a slice are marked. A call that finds another at work on it waits for that. */
  private static final class Marking {
    private final BitSet done = new BitSet();

    synchronized void mark(
        int from, long[] wanted, int sitePatients, Supplier<Selection> selection, long[] bits) {
      BitSet due = new BitSet();
      for (int word = 0; word < wanted.length; word++) {
        if (wanted[word] != 0) {
          due.set(word * Long.SIZE / GROUP_PATIENTS);
        }
      }
      due.andNot(done);
      for (int first = due.nextSetBit(0); first >= 0; ) {
        int end = due.nextClearBit(first);
        int to = Math.min(sitePatients, from + end * GROUP_PATIENTS);
        selection.get().markPatients(from + first * GROUP_PATIENTS, to, bits);
        first = due.nextSetBit(end);
      }
      done.or(due);
    }
  }

  long estimate(int selector, LongSupplier estimate) {
    return estimates.computeIfAbsent(selector, _ -> estimate.getAsLong());
  }

  /** See {@link Selections#holders}. */
  long[] holders(
      int selector, int from, long[] wanted, int sitePatients, Supplier<Selection> selection) {
    long[] all = holders.computeIfAbsent(selector, _ -> Bits.none(sitePatients));
    slices
        .computeIfAbsent(((long) selector << Integer.SIZE) | from, _ -> new Marking())
        .mark(from, wanted, sitePatients, selection, all);
    return Bits.and(Arrays.copyOfRange(all, from >>> 6, (from >>> 6) + wanted.length), wanted);
  }
}
