package org.halvern.site.source;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.halvern.formats.source.LoadOrder;

/**
 * The doubts about one load that {@code --yes} overrides. A check notes its doubt and carries on as
 * if the user had agreed, so that no stop hides another. Safe for many threads.
 */
final class Stops {

  private final SequencedSet<String> reasons;
  private long heapBytes;

  Stops(LoadOrder order) {

    reasons = new LinkedHashSet<>(order.stops());
  }

  synchronized void add(String reason) {
    if (reasons.add(reason)) {
      heapBytes += Held.inEntries(1) + reason.length();
    }
  }

  synchronized List<String> all() {
    return new ArrayList<>(reasons);
  }

  synchronized long heapBytes() {
    return heapBytes;
  }
}
