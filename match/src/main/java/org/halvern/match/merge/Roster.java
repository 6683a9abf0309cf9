package org.halvern.match.merge;

import com.carrotsearch.hppc.ByteArrayList;
import com.carrotsearch.hppc.IntArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/** One site's patients in a share, in the order of their local numbers. */
final class Roster {
  final String site;
  private final IntArrayList locals = new IntArrayList();
  private final IntArrayList slots = new IntArrayList();
  private final ByteArrayList held = new ByteArrayList();

  /**
   * Lists the site's patients who have a slot and may hold a selector there.
   *
   * @param holders by local number, for each tracked selector
   * @param alwaysHeld tracking bits that count as held for every patient
   */
  Roster(String site, Network network, Slots share, List<long[]> holders, int alwaysHeld) {
    this.site = site;
    int[] numbers = network.directory().networkNumbers(site);
    int count = network.patientCount(site);
    long[][] tracked = holders.toArray(long[][]::new);
    for (int first = 0; first < count; first += Long.SIZE) {
      int word = first / Long.SIZE;
      long wanted = share.whichOf(numbers, first, Math.min(Long.SIZE, count - first));
      for (; wanted != 0; wanted &= wanted - 1) {
        int bit = Long.numberOfTrailingZeros(wanted);
        int bits = alwaysHeld;
        for (int selector = 0; selector < tracked.length; selector++) {
          bits |= (int) ((tracked[selector][word] >>> bit) & 1) << selector;
        }
        if (bits != 0) {
          locals.add(first + bit);
          slots.add(share.slotOf(numbers[first + bit]));
          held.add((byte) bits);
        }
      }
    }
  }

  int size() {
    return locals.size();
  }

  int local(int row) {
    return locals.buffer[row];
  }

  int slot(int row) {
    return slots.buffer[row];
  }

  /** The tracking bits of the selectors that the site may hold of the patient. */
  int held(int row) {
    return held.buffer[row] & 0xff;
  }

  void retainSlots(IntPredicate keep) {
    int kept = 0;
    for (int row = 0; row < size(); row++) {
      if (keep.test(slot(row))) {
        locals.buffer[kept] = locals.buffer[row];
        slots.buffer[kept] = slots.buffer[row];
        held.buffer[kept++] = held.buffer[row];
      }
    }
    locals.elementsCount = kept;
    slots.elementsCount = kept;
    held.elementsCount = kept;
  }
}
