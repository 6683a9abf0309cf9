package org.halvern.storage.compaction;

import com.carrotsearch.hppc.IntArrayList;
import java.util.List;
import org.halvern.storage.segment.Moments;
import org.halvern.storage.segment.Segment;
import org.halvern.storage.state.Layer;

/** Cuts the patients of some segments into ranges of about equally many rows. */
public final class PatientRanges {
  private PatientRanges() {}

  /** The first patient of each range, and then the end of the last. No patient is split. */
  public static int[] cut(List<Layer> layers, long segmentRows) {
    List<Segment> segments = layers.stream().map(Layer::segment).toList();
    int first = segments.stream().mapToInt(s -> s.moments.firstPatient).min().orElseThrow();
    int last = segments.stream().mapToInt(s -> s.moments.lastPatient).max().orElseThrow();
    int[] rowsOfPatient = new int[last - first + 1];
    long total = 0;
    for (Segment segment : segments) {
      Moments moments = segment.moments;
      for (int slot = moments.slotAtOrAfter(first); slot < moments.slots; slot++) {
        rowsOfPatient[moments.patientOf(slot) - first] += moments.rowsOf(slot);
      }
      total += segment.rows;
    }
    // A little more than a segment's worth makes one large segment, not two of half the size.
    long ranges = Math.max(1, Math.ceilDiv(total - segmentRows / 8, segmentRows));
    long share = Math.ceilDiv(total, ranges);
    IntArrayList cuts = IntArrayList.from(first);
    long rows = 0;
    for (int i = 0; i < rowsOfPatient.length; i++) {
      if (rows >= share || (rows > 0 && rows + rowsOfPatient[i] > segmentRows + segmentRows / 4)) {
        cuts.add(first + i);
        rows = 0;
      }
      rows += rowsOfPatient[i];
    }
    cuts.add(last + 1);
    return cuts.toArray();
  }
}
