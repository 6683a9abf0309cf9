package org.halvern.match.site;

import com.carrotsearch.hppc.LongArrayList;
import java.util.function.IntConsumer;
import org.halvern.model.Keys;
import org.halvern.model.Timelines;
import org.halvern.model.query.Selector;

/** One row on today's date, for each patient who has an event of another selection. */
record TodaySelection(Timelines.Selection anyEvent, Selector.Today today)
    implements Timelines.Selection {
  @Override
  public long estimatedEvents() {
    return anyEvent.estimatedEvents();
  }

  @Override
  public void markPatients(int from, int to, long[] bits) {
    anyEvent.markPatients(from, to, bits);
  }

  @Override
  public void read(Timelines.Batch batch, Timelines.Extent extent, int limit, LongArrayList keys) {
    forEachHolder(batch, lane -> keys.add(Keys.of(lane, today.date())));
  }

  @Override
  public void readEvents(Timelines.Batch batch, Timelines.EventSink sink) {
    Timelines.Row row = Timelines.Row.of(today.asEvent(), 0);
    forEachHolder(batch, lane -> sink.accept(lane, row));
  }

  private void forEachHolder(Timelines.Batch batch, IntConsumer lanes) {
    var found = new LongArrayList();
    anyEvent.read(batch, Timelines.Extent.EXISTENCE, Integer.MAX_VALUE / 2, found);
    int last = -1;
    for (int at = 0; at < found.size(); at++) {
      int lane = Keys.lane(found.get(at));
      if (lane != last) {
        lanes.accept(lane);
        last = lane;
      }
    }
  }
}
