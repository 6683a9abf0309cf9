package org.halvern.storage;

import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.halvern.model.Timelines;
import org.jspecify.annotations.Nullable;

/** Merges the layers that hold a patient, opening each segment when it reaches its range. */
final class MergingCursor implements Timelines.Cursor {
  private static final int FIRST_READ_AHEAD = 256;
  private static final int MAX_READ_AHEAD = 2048;

  /** Reading ahead stops paying once fewer than one in this many patients is really read. */
  private static final int PATIENTS_PER_READ = 8;

  private final int[] patients;
  private final List<SegmentView> segments;
  private final IntFunction<@Nullable InstantSource> opener;
  private InstantSource[] open;
  private int nextSegment;

  /** The first patient of the next segment. */
  private int reopenAt;

  private int index;
  private int readAhead = FIRST_READ_AHEAD;
  private int windowStart = -1;
  private int readsInWindow;

  /** The segments come in the order of their first patients. */
  MergingCursor(
      int[] patients,
      List<TailHits> tails,
      List<SegmentView> segments,
      IntFunction<@Nullable InstantSource> opener) {
    this.patients = patients;
    this.segments = segments;
    this.opener = opener;
    open = new InstantSource[tails.size()];
    Arrays.setAll(open, tail -> tails.get(tail).source(patients));
  }

  @Override
  public void read(int patient, LongArrayList instants) {
    instants.elementsCount = 0;
    advanceTo(patient);
    if (patient >= reopenAt) {
      reopen(patient);
    }
    for (InstantSource source : open) {
      if (source.nextPatient <= patient) {
        int before = instants.elementsCount;
        source.append(index, readAhead, instants);
        if (before > 0 && instants.elementsCount > before) {
          Sorted.merge(instants, before);
        }
      }
    }
  }

  /** A late step of a long pattern is read for few of the patients, so it reads less far ahead. */
  private void advanceTo(int patient) {
    while (patients[index] < patient) {
      index++;
    }
    if (patients[index] != patient) {
      throw new IllegalArgumentException("a cursor was asked about a patient out of turn");
    }
    if (windowStart < 0) {
      windowStart = index;
    } else if (index - windowStart >= readAhead) {
      boolean paid = readsInWindow * PATIENTS_PER_READ >= index - windowStart;
      readAhead = Math.clamp(paid ? readAhead * 4L : readAhead / 8, 1, MAX_READ_AHEAD);
      windowStart = index;
      readsInWindow = 0;
    }
    readsInWindow++;
  }

  private void reopen(int patient) {
    List<InstantSource> sources = new ArrayList<>(open.length + 1);
    for (; nextSegment < segments.size() && moments().firstPatient <= patient; nextSegment++) {
      InstantSource source = moments().lastPatient < patient ? null : opener.apply(nextSegment);
      if (source != null) {
        // The segment opened last is usually the large one, and merging is cheapest with it first.
        sources.addFirst(source);
      }
    }
    for (InstantSource source : open) {
      if (source.nextPatient != InstantSource.EXHAUSTED) {
        sources.add(source);
      }
    }
    open = sources.toArray(new InstantSource[0]);
    reopenAt = nextSegment < segments.size() ? moments().firstPatient : Integer.MAX_VALUE;
  }

  private Moments moments() {
    return segments.get(nextSegment).segment.moments;
  }
}
