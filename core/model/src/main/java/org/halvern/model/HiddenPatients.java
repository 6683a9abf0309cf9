package org.halvern.model;

import com.carrotsearch.hppc.IntArrayList;
import java.util.function.IntPredicate;

/**
 * Finds the withdrawn among one range's names. It reads a name once, and again only when the
 * range's withdrawals change. Safe for many threads.
 */
final class HiddenPatients {
  private final int range;
  private final NameList names;

  /** A replica that has yet to erase a patient still has events for such a place. */
  private final IntArrayList blank = new IntArrayList();

  /** As an earlier release stored them. Their normal spelling may lie in another range. */
  private final IntArrayList speltOtherwise = new IntArrayList();

  private int sorted;

  private final IntArrayList listed = new IntArrayList();
  private long listedFor;
  private int lookedUp;

  HiddenPatients(int range, NameList names) {
    this.range = range;
    this.names = names;
  }

  /** Clears their bits in a set of the first so many patients. */
  synchronized void removeFrom(long[] patients, int count, Withdrawals withdrawals) {
    for (; sorted < count; sorted++) {
      if (names.firstByte(sorted) == Directory.NOBODY) {
        blank.add(sorted);
      } else if (!Texts.isNormalName(names.get(sorted))) {
        speltOtherwise.add(sorted);
      }
    }
    if (listedFor != withdrawals.whoIsHiddenIn(range)) {
      listedFor = withdrawals.whoIsHiddenIn(range);
      listed.clear();
      lookedUp = 0;
    }
    for (; lookedUp < count && listedFor != 0; lookedUp++) {
      if (withdrawals.hides(names.utf8(lookedUp))) {
        listed.add(lookedUp);
      }
    }
    clear(patients, count, blank, _ -> true);
    clear(patients, count, listed, _ -> true);
    clear(patients, count, speltOtherwise, patient -> withdrawals.hides(names.get(patient)));
  }

  private static void clear(long[] patients, int count, IntArrayList some, IntPredicate isHidden) {
    for (int at = 0; at < some.size() && some.get(at) < count; at++) {
      int patient = some.get(at);
      if (isHidden.test(patient)) {
        patients[patient >>> 6] &= ~(1L << patient);
      }
    }
  }
}
