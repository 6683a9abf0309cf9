package org.halvern.storage;

/** A batch of asked patients who are in a segment, each with their range of its moments. */
final class MomentRanges {
  /** Each patient's place in the cursor's list. */
  final int[] indexes;

  final int[] from;
  final int[] to;
  int size;

  /** No patient of a later batch has a lower slot. */
  private int slot;

  MomentRanges(int capacity) {
    indexes = new int[capacity];
    from = new int[capacity];
    to = new int[capacity];
  }

  /**
   * Replaces the batch with the patients of the list from {@code first} on, who is not before the
   * segment. Returns the first index that is not covered.
   */
  int fill(Moments moments, int[] patients, int first) {
    int end = moments.dense ? findDense(moments, patients, first) : find(moments, patients, first);
    for (int i = 0; i < size; i++) {
      to[i] = moments.firstOf(from[i] + 1);
      from[i] = moments.firstOf(from[i]);
    }
    return end;
  }

  /** Leaves each patient's slot in {@link #from}. */
  private int findDense(Moments moments, int[] patients, int first) {
    int count = 0;
    int limit = Math.min(indexes.length, patients.length - first);
    for (; count < limit && patients[first + count] <= moments.lastPatient; count++) {
      indexes[count] = first + count;
      from[count] = patients[first + count] - moments.origin;
    }
    size = count;
    return first + count;
  }

  /** The same for a segment that has few of the site's patients, so most of the list is passed. */
  private int find(Moments moments, int[] patients, int first) {
    int count = 0;
    int index = first;
    while (count < indexes.length
        && index < patients.length
        && patients[index] <= moments.lastPatient) {
      if (moments.patientOf(slot) < patients[index]
          && moments.patientOf(++slot) < patients[index]) {
        slot = moments.slotAtOrAfter(patients[index], slot);
      }
      int present = moments.patientOf(slot);
      while (index < patients.length && patients[index] < present) {
        index++;
      }
      if (index < patients.length && patients[index] == present) {
        indexes[count] = index++;
        from[count++] = slot;
      }
    }
    size = count;
    return index;
  }
}
