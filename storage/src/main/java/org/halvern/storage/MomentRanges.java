package org.halvern.storage;

/** A batch of asked patients who are in a segment, each with their range of its moments. */
final class MomentRanges {
  /** Each patient's place in the cursor's list. */
  int[] indexes = new int[0];

  int[] from = new int[0];
  int[] to = new int[0];
  int size;

  private int slot;

  /**
   * Replaces the batch with patients from [first, end) of the list, stopping once they have {@code
   * maxMoments}. Returns the first index that is not covered.
   */
  int fill(Moments moments, int[] patients, int first, int end, int maxMoments) {
    if (indexes.length < end - first) {
      indexes = new int[end - first];
      from = new int[end - first];
      to = new int[end - first];
    }
    int count = 0;
    int index = first;
    for (int total = 0;
        index < end && total < maxMoments && patients[index] <= moments.lastPatient; ) {
      slot = moments.slotAtOrAfter(patients[index], slot);
      int present = moments.patientOf(slot);
      if (present == patients[index]) {
        indexes[count] = index++;
        from[count] = moments.firstOf(slot);
        to[count] = moments.firstOf(slot + 1);
        total += to[count] - from[count];
        count++;
      } else {
        // A small segment has few of the site's patients, so most of the list is passed over here.
        while (index < end && patients[index] < present) {
          index++;
        }
      }
    }
    size = count;
    return index;
  }
}
