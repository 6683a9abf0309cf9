package org.halvern.gateway;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.halvern.language.ParsedQuery;
import org.halvern.model.query.Selector;
import org.halvern.model.query.Selectors;
import org.halvern.node.work.Priority;

/** Estimates of a query's core time over all nodes. They steer only its place in queues. */
final class Costs {
  private static final int HEAVY_CODES = 300;
  private static final int HEAVY_STEPS = 10;

  /**
   * A typical everyday query at full size has a weight of a million, and takes a core-second or
   * two.
   */
  private static final long NANOS_PER_WEIGHTED_PATIENT = 1000;

  /** The guess follows about this many of the latest measurements. */
  private static final int MEASUREMENTS_AVERAGED = 8;

  /** What queries that look heavy have lately cost. On a small network, that is next to nothing. */
  private final AtomicLong heavyLookNanos = new AtomicLong(Priority.HEAVY_COST_NANOS);

  /** All that there is to go by until the sites have been asked. Expand any UNDER first. */
  long guessNanos(ParsedQuery query) {
    return looksHeavy(query) ? heavyLookNanos.get() : 0;
  }

  /** From the first round: the patients who may match, each weighted by its instants. */
  long measure(ParsedQuery query, long weightedPatients) {
    long nanos = NANOS_PER_WEIGHTED_PATIENT * weightedPatients;
    if (looksHeavy(query)) {
      heavyLookNanos.updateAndGet(old -> old + (nanos - old) / MEASUREMENTS_AVERAGED);
    }
    return nanos;
  }

  private static boolean looksHeavy(ParsedQuery query) {
    List<Selector.Named> codes =
        query.writtenCodes().values().stream().flatMap(List::stream).toList();
    return codes.size() >= HEAVY_CODES
        || Selectors.of(query.query().cohort()).size() > HEAVY_STEPS
        || codes.stream().anyMatch(Costs::isWholeCodeSystem);
  }

  private static boolean isWholeCodeSystem(Selector.Named code) {
    String text = code.text();
    return code instanceof Selector.Prefix && (text.endsWith(":") || !text.contains(":"));
  }
}
