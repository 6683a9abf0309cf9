package org.halvern.storage;

import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.halvern.model.Timelines;

/** Merges the layers that hold a patient. */
final class MergingCursor implements Timelines.Cursor {
  private final int[] patients;
  private final Timelines.Extent extent;
  private final PostingsSource narrow;
  private final boolean hasNarrow;

  /** The segments that are read through a bitset, each opened when its range is reached. */
  private final List<SegmentSelection> wide = new ArrayList<>();

  private InstantSource[] open;
  private int nextWide;

  /** The first patient of the next wide segment. */
  private int reopenAt;

  private int index;

  /** The segments come in the order of their first patients. */
  MergingCursor(
      int[] patients,
      Timelines.Extent extent,
      List<TailHits> tails,
      List<SegmentSelection> segments) {
    this.patients = patients;
    this.extent = extent;
    List<SegmentSelection> byPostings = new ArrayList<>();
    for (SegmentSelection segment : segments) {
      (segment.arePostingsCheaper(patients) ? byPostings : wide).add(segment);
    }
    narrow = new PostingsSource(byPostings, patients, extent);
    hasNarrow = !byPostings.isEmpty();
    open = new InstantSource[tails.size()];
    Arrays.setAll(open, tail -> tails.get(tail).source(patients));
  }

  @Override
  public void read(int patient, LongArrayList instants) {
    instants.elementsCount = 0;
    int at = index;
    while (patients[at] < patient) {
      at++;
    }
    if (patients[at] != patient) {
      throw new IllegalArgumentException("a cursor was asked about a patient out of turn");
    }
    index = at + 1;
    if (hasNarrow) {
      narrow.read(at, instants);
    }
    if (patient >= reopenAt) {
      reopen(patient);
    }
    for (InstantSource source : open) {
      if (source.nextPatient <= patient) {
        int before = instants.elementsCount;
        source.append(at, instants);
        if (before > 0 && instants.elementsCount > before) {
          Sorted.merge(instants, before);
        }
      }
    }
  }

  private void reopen(int patient) {
    List<InstantSource> sources = new ArrayList<>(open.length + 1);
    for (; nextWide < wide.size() && moments().firstPatient <= patient; nextWide++) {
      if (moments().lastPatient >= patient) {
        // The segment opened last is usually the large one, and merging is cheapest with it first.
        sources.addFirst(wide.get(nextWide).bitsetSource(patients, extent));
      }
    }
    for (InstantSource source : open) {
      if (source.nextPatient != InstantSource.EXHAUSTED) {
        sources.add(source);
      }
    }
    open = sources.toArray(new InstantSource[0]);
    reopenAt = nextWide < wide.size() ? moments().firstPatient : Integer.MAX_VALUE;
  }

  private Moments moments() {
    return wide.get(nextWide).moments;
  }
}
