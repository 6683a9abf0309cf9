package org.halvern.site.source;

import org.halvern.model.Event;
import org.halvern.storage.NewestRows.Row;
import org.jspecify.annotations.Nullable;

/**
 * A death of the load whose time also depends on stored events, and so is settled last.
 *
 * @param stored the row that it takes the place of, which is marked as kept until then
 */
record PendingDeath(Event event, @Nullable Row stored) {
  long heapBytes() {
    return Held.inEvent(event) + (stored == null ? 0 : Held.inEvent(stored.event()));
  }
}
