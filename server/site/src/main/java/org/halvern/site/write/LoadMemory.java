package org.halvern.site.write;

import java.util.function.Supplier;
import org.halvern.model.ErrorCode;
import org.halvern.model.Refusal;
import org.halvern.storage.EventStore;
import org.halvern.storage.MemoryLimit;
import org.halvern.storage.StoreStats;

/**
 * A replica's one account of the memory that loads will take: those that it is receiving, and those
 * that any replica has staged.
 */
final class LoadMemory {
  private final MemoryLimit limit;
  private final Supplier<EventStore> store;
  private long reservedEvents;

  LoadMemory(MemoryLimit limit, Supplier<EventStore> store) {
    this.limit = limit;
    this.store = store;
  }

  /** One load's share. */
  final class Reservation implements AutoCloseable {
    private long events;

    /** Refuses for good if the load would not fit alone, and for now if others are in its way. */
    void growTo(long newEvents) {
      growTo(newEvents, newEvents);
    }

    /** The same, for the segments that it has written, whose tags may make them far larger. */
    void holdWritten(long plainEvents) {
      growTo(plainEvents, 0);
    }

    private void growTo(long asked, long yetToCome) {
      long newEvents = Math.max(events, asked);
      StoreStats stats = store.get().stats();
      long staged = store.get().stagedEvents();
      limit.requireRoom(stats, newEvents);
      // Staged loads have taken their memory already.
      if (newEvents > 0 && !limit.machineHasRoom(yetToCome)) {
        throw new Refusal(
            ErrorCode.SHORT_OF_MEMORY,
            "this replica's machine has too little free memory for the load; free some, or move"
                + " a node to another machine");
      }
      synchronized (LoadMemory.this) {
        long all = reservedEvents - events + newEvents;
        if (!limit.hasRoom(stats, all + staged)) {
          throw new Refusal(
              ErrorCode.SHORT_OF_MEMORY,
              "the loads that are under way would together fill this replica's memory; try again");
        }
        reservedEvents = all;
        events = newEvents;
      }
    }

    @Override
    public void close() {
      synchronized (LoadMemory.this) {
        reservedEvents -= events;
        events = 0;
      }
    }
  }
}
