package org.halvern.storage;

import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import org.halvern.storage.codec.RankedSet;

/**
 * The instants of a window of patients, in the order in which they were found: as groups, each of
 * one patient and increasing. A patient's groups are put together only if the patient is read.
 */
final class InstantGroups {
  private static final int NONE = 0;

  /** Merging one by one is quadratic, so a patient with more groups is sorted. */
  private static final int MAX_MERGES = 8;

  /** So many are copied whatever a small group's size, which spares a mispredicted branch. */
  private static final int SMALL_GROUP = 4;

  private long[] times = new long[0];

  /** Groups are numbered from 1, and each begins where the one before it ends. */
  private int[] ends = new int[1];

  private int[] patientsPrevious = new int[1];
  private int[] lastOfPatient = new int[0];
  private int last;

  void clear(int patients) {
    last = NONE;
    if (lastOfPatient.length < patients) {
      lastOfPatient = new int[patients];
    } else {
      Arrays.fill(lastOfPatient, 0, patients, NONE);
    }
  }

  int instantCount() {
    return ends[last];
  }

  /** The array in which the caller puts this many more instants, from {@link #instantCount} on. */
  long[] room(int more) {
    int needed = instantCount() + more + SMALL_GROUP;
    if (times.length < needed) {
      times = Arrays.copyOf(times, Math.max(needed, 2 * times.length));
    }
    return times;
  }

  /** Deals the instants that were put in out to groups, given each one's patient and end. */
  void add(RankedSet window, int[] patients, int[] groupEnds, int count) {
    if (ends.length <= last + count) {
      ends = Arrays.copyOf(ends, Math.max(last + count + 1, 2 * ends.length));
      patientsPrevious = Arrays.copyOf(patientsPrevious, ends.length);
    }
    int group = last;
    for (int i = 0; i < count; i++) {
      int patient = window.rank(patients[i]);
      int previous = lastOfPatient[patient];
      // A series' rows for one patient come in a piece for each block that they span.
      if (previous != group || group == NONE || times[ends[group] - 1] >= times[ends[group]]) {
        patientsPrevious[++group] = previous;
        lastOfPatient[patient] = group;
      }
      ends[group] = groupEnds[i];
    }
    last = group;
  }

  boolean has(int patient) {
    return lastOfPatient[patient] != NONE;
  }

  /** Fills the empty list with the patient's instants, increasing and distinct. */
  void read(int patient, LongArrayList instants) {
    int group = lastOfPatient[patient];
    if (group != NONE) {
      append(group, instants);
      if (patientsPrevious[group] != NONE) {
        mergeIn(patientsPrevious[group], instants);
      }
    }
  }

  private void mergeIn(int first, LongArrayList instants) {
    int merges = 0;
    for (int group = first; group != NONE; group = patientsPrevious[group]) {
      int before = instants.elementsCount;
      append(group, instants);
      if (++merges <= MAX_MERGES) {
        Sorted.merge(instants, before);
      }
    }
    if (merges > MAX_MERGES) {
      Sorted.sortDistinct(instants);
    }
  }

  private void append(int group, LongArrayList instants) {
    int from = ends[group - 1];
    int count = ends[group] - from;
    long[] out = Sorted.room(instants, count + SMALL_GROUP);
    int at = instants.elementsCount;
    if (count <= SMALL_GROUP) {
      for (int i = 0; i < SMALL_GROUP; i++) {
        out[at + i] = times[from + i];
      }
    } else {
      System.arraycopy(times, from, out, at, count);
    }
    instants.elementsCount = at + count;
  }
}
