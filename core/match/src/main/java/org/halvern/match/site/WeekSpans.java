package org.halvern.match.site;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import org.halvern.match.eval.Rows;
import org.halvern.match.wire.ByteSource;
import org.halvern.match.wire.Weeks;
import org.halvern.model.Keys;

/** The runs of weeks that a request gives for a batch, as spans. */
final class WeekSpans {
  private final LongArrayList starts = new LongArrayList();
  private final LongArrayList ends = new LongArrayList();
  private final IntArrayList runs = new IntArrayList();

  void clear() {
    starts.elementsCount = 0;
    ends.elementsCount = 0;
  }

  /** Returns whether the lane has any. */
  boolean read(int lane, ByteSource in) {
    runs.elementsCount = 0;
    Weeks.readWeeks(in, runs);
    for (int at = 0; at < runs.size(); at += 2) {
      starts.add(Keys.of(lane, runs.buffer[at] * Weeks.SECONDS));
      ends.add(Keys.of(lane, (runs.buffer[at + 1] + 1L) * Weeks.SECONDS - 1));
    }
    return !runs.isEmpty();
  }

  void addAllTime(int lane) {
    starts.add(Keys.of(lane, -Keys.NEVER));
    ends.add(Keys.of(lane, Keys.NEVER));
  }

  Rows rows() {
    starts.ensureCapacity(starts.size() + 1);
    return new Rows(starts.buffer, starts.size(), ends.buffer, null, null, null);
  }
}
