package org.halvern.storage;

import com.carrotsearch.hppc.LongArrayList;

/** One layer's instants for a selector, read patient by patient in increasing order. */
abstract class InstantSource {
  static final int EXHAUSTED = Integer.MAX_VALUE;

  /** No patient below this has instants here, so that most small layers cost one comparison. */
  int nextPatient;

  /** Appends the patient's instants, increasing and distinct. */
  abstract void append(int patient, LongArrayList instants);
}
