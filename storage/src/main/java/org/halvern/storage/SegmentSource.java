package org.halvern.storage;

import com.carrotsearch.hppc.LongArrayList;

/** Reads a segment. Subclasses find the selector's moments within one patient's. */
abstract class SegmentSource extends InstantSource {
  final Moments moments;

  SegmentSource(Moments moments) {
    this.moments = moments;
  }

  /** Appends the times of the selector's moments in [from, to), which is not empty. */
  abstract void appendMoments(int from, int to, LongArrayList instants);

  /** No moment of the selector lies in [from, result). Calls come in increasing order. */
  abstract int nextMoment(int from);

  @Override
  final void append(int patient, LongArrayList instants) {
    if (patient > moments.lastPatient) {
      nextPatient = EXHAUSTED;
      return;
    }
    int slot = moments.slotAtOrAfter(patient);
    int from = moments.firstOf(slot);
    int to = moments.patientOf(slot) == patient ? moments.firstOf(slot + 1) : from;
    if (from < to) {
      appendMoments(from, to, instants);
    }
    if (!moments.dense) {
      int next = nextMoment(to);
      nextPatient = next >= moments.count ? EXHAUSTED : moments.patientOf(moments.slotOf(next));
    }
  }
}
