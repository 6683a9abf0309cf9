package org.halvern.site.source;

import org.halvern.model.Details;
import org.jspecify.annotations.Nullable;

/**
 * Remembers, by their identity, the tags that name a table. Searching each event's took a fifth of
 * a first load. Threads may race, which at worst repeats a search.
 */
final class TableCheck {
  private final @Nullable Object[] passed = new Object[1 << 16];

  @SuppressWarnings("ReferenceEquality")
  boolean hasTable(Details details) {
    int slot = System.identityHashCode(details.tags()) & (passed.length - 1);
    if (passed[slot] != details.tags()) {
      if (Differences.tableOf(details).isEmpty()) {
        return false;
      }
      passed[slot] = details.tags();
    }
    return true;
  }
}
