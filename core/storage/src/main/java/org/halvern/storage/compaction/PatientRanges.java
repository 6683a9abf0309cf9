package org.halvern.storage.compaction;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import java.util.List;
import org.halvern.storage.segment.Moments;
import org.halvern.storage.segment.Segment;
import org.halvern.storage.state.Layer;

/** Cuts the patients of some segments into ranges of about equally many rows. */
public final class PatientRanges {
  private PatientRanges() {}

  /** The first patient of each range, and then the end of the last. No patient is split. */
  public static int[] cut(List<Layer> layers, long segmentRows) {
    return cut(layers, 0, Integer.MAX_VALUE, segmentRows);
  }

  /** The same for the patients in [from, to), of whom some has a row. */
  static int[] cut(List<Layer> layers, int from, int to, long segmentRows) {
    List<Segment> segments = layers.stream().map(Layer::segment).toList();
    int first = Math.max(from, segments.stream().mapToInt(s -> s.firstPatient).min().orElseThrow());
    int last = Math.min(to - 1, segments.stream().mapToInt(s -> s.lastPatient).max().orElseThrow());
    int[] rowsOfPatient = new int[last - first + 1];
    for (Segment segment : segments) {
      Moments moments = segment.moments;
      int end = moments.slotAtOrAfter(last + 1);
      for (int slot = moments.slotAtOrAfter(first); slot < end; slot++) {
        rowsOfPatient[moments.patientOf(slot) - first] += moments.rowsOf(slot);
      }
    }
    long total = Arrays.stream(rowsOfPatient).asLongStream().sum();
    // A little more than a segment's worth makes one large segment, not two of half the size.
    long ranges = Math.max(1, Math.ceilDiv(total - segmentRows / 8, segmentRows));
    long share = Math.ceilDiv(total, ranges);
    IntArrayList cuts = IntArrayList.from(first);
    long rows = 0;
    for (int i = 0; i < rowsOfPatient.length; i++) {
      boolean isFull = rows >= share || rows + rowsOfPatient[i] > segmentRows + segmentRows / 4;
      if (isFull && rows > 0 && rowsOfPatient[i] > 0) {
        cuts.add(first + i);
        rows = 0;
      }
      rows += rowsOfPatient[i];
    }
    cuts.add(last + 1);
    return cuts.toArray();
  }
}
