package org.halvern.storage.read;

import java.util.IdentityHashMap;
import java.util.function.IntPredicate;
import org.halvern.storage.segment.DetailColumns;
import org.halvern.storage.segment.Segment;

/**
 * Rules out the series that lack a tag which a filter needs, without building their details. ATLAS
 * asks every code for the ids of its concepts. For one thread.
 */
final class TagSieve {
  private final Segment segment;
  private final IdentityHashMap<EventFilter.Tagged, IntPredicate> tests = new IdentityHashMap<>();

  TagSieve(Segment segment) {
    this.segment = segment;
  }

  /** False only if no row of the series passes. */
  boolean mayPass(EventFilter filter, int series) {
    DetailColumns details = segment.details;
    return switch (filter) {
      case EventFilter.Both(var a, var b) -> mayPass(b, series) && mayPass(a, series);
      case EventFilter.Either(var a, var b) -> mayPass(a, series) || mayPass(b, series);
      case EventFilter.Tagged tagged ->
          details != null
              && tests
                  .computeIfAbsent(tagged, _ -> details.seriesTagged(tagged.key(), tagged.values()))
                  .test(series);
      default -> true;
    };
  }
}
