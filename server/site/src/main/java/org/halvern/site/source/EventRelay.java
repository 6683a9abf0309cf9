package org.halvern.site.source;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.halvern.formats.Pipeline;
import org.halvern.model.Background;
import org.halvern.model.Event;

/** Passes a load's events on in batches, so that one core can decode while another takes them. */
public final class EventRelay {
  private static final int BATCH_EVENTS = 512;
  private static final int EVENTS_AT_ONCE = 8 * BATCH_EVENTS;

  /** Takes batches in their order. */
  public interface Batches {
    /**
     * @param first the place of the first event in the load
     */
    void accept(long first, List<Event> events) throws IOException;
  }

  private record Batch(long first, List<Event> events) {}

  private EventRelay() {}

  /** Reads on this thread. The sink runs on another, and has ended when this returns. */
  public static void passAll(Difference.Events load, String thread, Batches sink)
      throws IOException {
    try (var relay =
        new Pipeline<Batch>(
            thread, EVENTS_AT_ONCE, batch -> sink.accept(batch.first, batch.events))) {
      forEachBatch(
          load,
          BATCH_EVENTS,
          (first, events) -> relay.addDone(events.size(), new Batch(first, events)));
      relay.finish();
    }
  }

  static void forEachBatch(Difference.Events load, int size, Batches sink) throws IOException {
    long first = 0;
    List<Event> events = new ArrayList<>(size);
    for (Event event = load.next(); event != null; event = load.next()) {
      events.add(event);
      if (events.size() == size) {
        sink.accept(first, events);
        first += size;
        events = new ArrayList<>(size);
        Background.giveWay();
      }
    }
    sink.accept(first, events);
  }
}
