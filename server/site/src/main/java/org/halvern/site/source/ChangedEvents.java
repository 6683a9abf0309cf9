package org.halvern.site.source;

import com.carrotsearch.hppc.LongIntHashMap;
import com.google.common.hash.Hashing;
import org.halvern.formats.source.Original;
import org.halvern.model.Event;

/** Counts the events of each resource and code that are no stored row's. Safe for many threads. */
final class ChangedEvents {
  private final LongIntHashMap counts = new LongIntHashMap();

  synchronized void note(String resource, Event event) {
    counts.addTo(keyOf(resource, event), 1);
  }

  synchronized boolean hasSeveral(String resource, Event event) {
    return counts.get(keyOf(resource, event)) > 1;
  }

  synchronized long heapBytes() {
    return Held.inTables(counts);
  }

  private static long keyOf(String resource, Event event) {
    return Hashing.murmur3_128().hashUnencodedChars(resource + Original.codeOf(event)).asLong();
  }
}
