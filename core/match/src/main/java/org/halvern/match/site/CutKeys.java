package org.halvern.match.site;

import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.halvern.match.wire.Bits;
import org.halvern.match.wire.Entries;
import org.halvern.model.Keys;
import org.halvern.model.Timelines;
import org.halvern.model.Times;
import org.jspecify.annotations.Nullable;

/**
 * Reads a store's selection of all dates, and drops the instants after the last one. A filter in
 * the store would cost it its bitmaps and rollups. Whole events are left to {@link DateCut#rowsOf}.
 *
 * @param dates the selection by local date
 * @param times the same by time, which has its day shifts; or null if dates are wanted
 */
record CutKeys(Timelines.Selection dates, Timelines.@Nullable Selection times, long lastDate)
    implements Timelines.Selection {
  private static final int[] EVERY_LANE = IntStream.range(0, Entries.MOST_LANES).toArray();
  private static final int NO_LIMIT = Integer.MAX_VALUE / 2;

  @Override
  public long estimatedEvents() {
    return dates.estimatedEvents();
  }

  @Override
  public List<Runnable> preparations() {
    return dates.preparations();
  }

  @Override
  public void readEvents(Timelines.Batch batch, Timelines.EventSink sink) {
    (times == null ? dates : times).readEvents(batch, sink);
  }

  @Override
  public void markPatients(int from, int to, long[] bits) {
    long[] held = Bits.none(to);
    dates.markPatients(from, to, held);
    int[] holders = Bits.list(Arrays.copyOfRange(held, from / Long.SIZE, held.length), from);
    var firsts = new LongArrayList();
    for (int next = 0; next < holders.length; next += EVERY_LANE.length) {
      int[] patients =
          Arrays.copyOfRange(holders, next, Math.min(holders.length, next + EVERY_LANE.length));
      firsts.elementsCount = 0;
      dates.read(
          new Timelines.Batch(patients, EVERY_LANE), Timelines.Extent.EARLIEST, NO_LIMIT, firsts);
      for (int at = 0; at < firsts.size(); at++) {
        if (Keys.time(firsts.buffer[at]) <= lastDate) {
          Bits.set(bits, patients[Keys.lane(firsts.buffer[at])]);
        }
      }
    }
  }

  @Override
  public Optional<List<Integer>> dayShifts() {
    return times == null ? Optional.empty() : times.dayShifts();
  }

  @Override
  public void read(Timelines.Batch batch, Timelines.Extent extent, int limit, LongArrayList keys) {
    int first = keys.size();
    int runs = 0;
    for (int dayShift : dayShifts().orElse(List.of(0))) {
      int before = keys.size();
      readShifted(dayShift, batch, extent, limit, keys);
      if (keys.size() > limit) {
        return;
      }
      runs += keys.size() > before ? 1 : 0;
    }
    if (runs > 1) {
      DerivedSelection.sortDistinct(keys, first);
    }
  }

  @Override
  public void readShifted(
      int dayShift, Timelines.Batch batch, Timelines.Extent extent, int limit, LongArrayList keys) {
    Timelines.Extent wider =
        switch (extent) {
          case EXISTENCE, EARLIEST -> Timelines.Extent.EARLIEST;
          case LATEST, BOTH_ENDS, ALL -> Timelines.Extent.ALL;
          case SOME -> Timelines.Extent.SOME;
        };
    Timelines.Batch asked =
        wider == extent ? batch : new Timelines.Batch(batch.patients(), batch.lanes());
    int end = keys.size();
    if (times == null) {
      dates.read(asked, wider, limit, keys);
    } else {
      times.readShifted(dayShift, asked, wider, limit, keys);
    }
    // A read that was cut short must still look so.
    if (keys.size() <= limit) {
      long firstHidden = lastDate + (1 - dayShift) * Times.SECONDS_PER_DAY;
      for (int at = end; at < keys.size(); at++) {
        keys.buffer[end] = keys.buffer[at];
        end += Keys.time(keys.buffer[at]) < firstHidden ? 1 : 0;
      }
      keys.elementsCount = end;
    }
  }
}
