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
    for (int total = 0; index < end && total < maxMoments; index++) {
      int patient = patients[index];
      if (patient > moments.lastPatient) {
        break;
      }
      slot = moments.slotAtOrAfter(patient, slot);
      if (moments.patientOf(slot) == patient) {
        indexes[count] = index;
        from[count] = moments.firstOf(slot);
        to[count] = moments.firstOf(slot + 1);
        total += to[count] - from[count];
        count++;
      }
    }
    size = count;
    return index;
  }
}
