package org.halvern.site.source;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.HashSet;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.halvern.formats.dataset.Codes;
import org.halvern.model.Event;

/**
 * Release 0.2 gave some times in intensive care two transfers. Stops a reload that removes the one
 * which a site kept, while the one that it now gives was retracted. For one thread at a time.
 */
final class DoubledTransfers {
  private record Transfer(String patient, long date) {
    Transfer(Event event) {
      this(event.patient(), event.localDate());
    }
  }

  /** By patient, the ids of the retractions that keep a transfer of the load out. */
  private final SetMultimap<String, String> retracted = HashMultimap.create();

  private final Set<Transfer> standing = new HashSet<>();
  private final SortedSet<String> inDoubt = new TreeSet<>();

  private static boolean matters(Event event, BatchComparison.Shared shared) {
    return event.code().equals(Codes.ICU_TRANSFER)
        && !shared.corrections().isEmpty()
        && shared.request().mayRefreshOlderRelease();
  }

  void noteLive(Event event, BatchComparison.Shared shared) {
    if (matters(event, shared)) {
      standing.add(new Transfer(event));
    }
  }

  void noteLeftOut(Event event, Event correction, BatchComparison.Shared shared) {
    if (matters(event, shared) && correction.deleted()) {
      retracted.put(event.patient(), correction.id());
    }
  }

  /** Only once all batches are added. */
  void noteLost(Event event, BatchComparison.Shared shared) {
    if (matters(event, shared) && !standing.contains(new Transfer(event))) {
      inDoubt.addAll(retracted.get(event.patient()));
    }
  }

  void add(DoubledTransfers more) {
    retracted.putAll(more.retracted);
    standing.addAll(more.standing);
  }

  long heapBytes() {
    return Held.inEntries(retracted.size(), standing.size(), inDoubt.size());
  }

  void check(LoadRequest request) {
    if (!inDoubt.isEmpty()) {
      request.stop(
          ("at site %s, this load removes a transfer to intensive care that release 0.2.0 may have"
                  + " given twice, and the other was retracted: %s. If it was retracted only as the"
                  + " double, write it again with a higher revision; or else give --yes")
              .formatted(request.site(), String.join(", ", inDoubt)));
    }
  }
}
