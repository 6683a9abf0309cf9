package org.halvern.storage;

import com.carrotsearch.hppc.LongArrayList;

/** One layer's instants for a selector, for the increasing list of patients that a cursor has. */
abstract class InstantSource {
  static final int EXHAUSTED = Integer.MAX_VALUE;

  /** No patient below this has instants here, so that most small layers cost one comparison. */
  int nextPatient;

  /** Appends, increasing and distinct, the instants of the patient at {@code index} of the list. */
  abstract void append(int index, LongArrayList instants);
}
