package org.halvern.storage;

import com.carrotsearch.hppc.LongArrayList;
import org.halvern.model.Timelines.Extent;

/**
 * Reads a segment a batch of patients at a time: first all their moments, then all those moments'
 * times. Nearly every time is a cache miss, and fetched together the misses overlap.
 */
final class SegmentSource extends InstantSource {
  private final Moments moments;
  private final MomentFinder finder;
  private final int[] patients;
  private final Extent extent;
  private final MomentRanges batch = new MomentRanges();
  private final MomentList found = new MomentList();
  private int[] ends = new int[0];
  private long[] times = new long[0];

  /** The first index of the list that the batch does not cover. */
  private int batchEnd;

  /** The first patient of the batch who has not been passed. */
  private int next;

  SegmentSource(Moments moments, MomentFinder finder, int[] patients, Extent extent) {
    this.moments = moments;
    this.finder = finder;
    this.patients = patients;
    this.extent = extent;
  }

  @Override
  void append(int index, int readAhead, LongArrayList instants) {
    if (index >= batchEnd) {
      readBatch(index, readAhead);
    }
    while (next < batch.size && batch.indexes[next] < index) {
      next++;
    }
    if (next < batch.size && batch.indexes[next] == index) {
      int start = next == 0 ? 0 : ends[next - 1];
      copyTimes(start, ends[next++], instants);
    }
    int following = next < batch.size ? batch.indexes[next] : batchEnd;
    boolean more = following < patients.length && patients[following] <= moments.lastPatient;
    nextPatient = more ? patients[following] : EXHAUSTED;
  }

  /** Most patients have an instant or two, for which a bulk copy takes longer to set up. */
  private void copyTimes(int start, int end, LongArrayList instants) {
    if (end - start > 2) {
      instants.add(times, start, end - start);
    } else {
      instants.add(times[start], times[end - 1]);
      instants.elementsCount -= 2 - (end - start);
    }
  }

  private void readBatch(int index, int readAhead) {
    int end = Math.min(patients.length, index + readAhead);
    batchEnd = batch.fill(moments, patients, index, end, finder.batchMoments());
    next = 0;
    if (batch.size == 0) {
      return;
    }
    ends = ends.length < batch.size ? new int[batch.indexes.length] : ends;
    found.size = 0;
    finder.find(batch, extent, found, ends);
    dropEmpty();
    times = times.length < found.size ? new long[found.size + found.size / 2] : times;
    if (extent != Extent.EXISTENCE) {
      moments.times(found.moments, found.size, times);
    }
  }

  /** Keeps in the batch only the patients who have instants, so that the cursor skips the rest. */
  private void dropEmpty() {
    int kept = 0;
    for (int i = 0, start = 0; i < batch.size; i++) {
      int end = ends[i];
      batch.indexes[kept] = batch.indexes[i];
      ends[kept] = end;
      kept += (start - end) >>> 31;
      start = end;
    }
    batch.size = kept;
  }
}
