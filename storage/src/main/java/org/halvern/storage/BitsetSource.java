package org.halvern.storage;

import com.carrotsearch.hppc.LongArrayList;
import org.halvern.model.Timelines.Extent;
import org.halvern.storage.codec.Bits;

/**
 * Reads a wide selector from a bitset of one segment's moments, straight into the caller's list.
 * The times of a batch of patients are prefetched, so that their cache misses overlap.
 */
final class BitsetSource extends InstantSource {
  private static final int BATCH_PATIENTS = 128;

  private final Moments moments;
  private final long[] selected;
  private final int[] patients;
  private final Extent extent;
  private final MomentRanges batch = new MomentRanges(BATCH_PATIENTS);

  /** The first index of the list that the batch does not cover. */
  private int batchEnd;

  /** The first patient of the batch who has not been passed. */
  private int next;

  BitsetSource(Moments moments, long[] selected, int[] patients, Extent extent) {
    this.moments = moments;
    this.selected = selected;
    this.patients = patients;
    this.extent = extent;
  }

  @Override
  void append(int index, LongArrayList instants) {
    if (index >= batchEnd) {
      prepareBatch(index);
    }
    while (next < batch.size && batch.indexes[next] < index) {
      next++;
    }
    if (next < batch.size && batch.indexes[next] == index) {
      appendTimes(batch.from[next], batch.to[next], instants);
      next++;
    }
    int following = next < batch.size ? batch.indexes[next] : batchEnd;
    boolean more = following < patients.length && patients[following] <= moments.lastPatient;
    nextPatient = more ? patients[following] : EXHAUSTED;
  }

  private void appendTimes(int from, int to, LongArrayList instants) {
    if (extent == Extent.ALL) {
      long[] times = Sorted.room(instants, to - from);
      instants.elementsCount = moments.times(selected, from, to, times, instants.elementsCount);
    } else if (extent == Extent.EXISTENCE) {
      instants.add(0);
    } else {
      instants.add(moments.time(from));
      if (to - from > 1) {
        instants.add(moments.time(to - 1));
      }
    }
  }

  private void prepareBatch(int index) {
    batchEnd = batch.fill(moments, patients, index);
    next = 0;
    trimBatch();
    if (extent != Extent.EXISTENCE) {
      moments.prefetchTimes(batch);
    }
  }

  /** Cuts each range to the selected moments that the extent needs, and drops the empty ones. */
  private void trimBatch() {
    boolean wantsLast = extent != Extent.EXISTENCE && extent != Extent.EARLIEST;
    int kept = 0;
    for (int i = 0; i < batch.size; i++) {
      int first = Bits.nextSet(selected, batch.from[i], batch.to[i]);
      if (first < batch.to[i]) {
        int last = wantsLast ? Bits.lastSetBefore(selected, batch.to[i]) : first;
        batch.indexes[kept] = batch.indexes[i];
        batch.from[kept] = extent == Extent.LATEST ? last : first;
        batch.to[kept++] = last + 1;
      }
    }
    batch.size = kept;
  }
}
