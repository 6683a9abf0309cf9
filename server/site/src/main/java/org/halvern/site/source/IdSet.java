package org.halvern.site.source;

import com.carrotsearch.hppc.LongHashSet;

/** Ids or digests, held as their {@link Held#keyOf keys}. Safe for many threads. */
final class IdSet {
  private final LongHashSet keys = new LongHashSet();

  synchronized void add(String id) {
    keys.add(Held.keyOf(id));
  }

  synchronized boolean contains(String id) {
    return keys.contains(Held.keyOf(id));
  }

  /** With the table that it has while it doubles. */
  synchronized long heapBytes() {
    return 3L * Long.BYTES * keys.keys.length / 2;
  }
}
