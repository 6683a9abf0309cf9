package org.halvern.storage.read;

import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import org.halvern.model.Times;
import org.halvern.storage.state.Content;

/** The rows of a tail that a selector accepts, in the order of patients. Immutable. */
final class TailHits {
  /** Besides the rows, which the tail holds anyway. */
  static final int BYTES_PER_ROW = Listing.BYTES_PER_ROW + Long.BYTES + Integer.BYTES;

  final List<Content> rows = new ArrayList<>();

  /** Their instants, unless there are none. */
  final KeySource[] sources;

  /**
   * @param byDate whether a row's local date stands for its time
   */
  TailHits(TailView tail, CodeFilter selector, boolean byDate) {
    tail.forEachAccepted(selector, rows::add);
    ToLongFunction<Content> clock =
        byDate ? row -> Times.localDate(row.time(), row.details().dayShift()) : Content::time;
    rows.sort(Comparator.comparingInt(Content::patient).thenComparingLong(clock));
    long[] times = rows.stream().mapToLong(clock).toArray();
    var entries = new LongArrayList(times.length);
    for (int i = 0; i < times.length; i++) {
      int patient = rows.get(i).patient();
      if (i == 0 || times[i] != times[i - 1] || patient != rows.get(i - 1).patient()) {
        entries.add(Listing.entry(patient, i));
      }
    }
    Listing.Clock toTimes =
        (keys, count) -> {
          for (int i = 0; i < count; i++) {
            keys[i] += times[(int) keys[i]] - (int) keys[i];
          }
        };
    sources = entries.isEmpty() ? KeySource.NONE : new KeySource[] {new Listing(entries, toTimes)};
  }
}
