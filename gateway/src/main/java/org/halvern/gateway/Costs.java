package org.halvern.gateway;

import java.util.List;
import org.halvern.language.ParsedQuery;
import org.halvern.model.query.Selector;
import org.halvern.model.query.Selectors;
import org.halvern.node.work.Priority;

/** Estimates of a query's core time over all nodes. They steer only its place in queues. */
final class Costs {
  private static final int HEAVY_CODES = 300;
  private static final int HEAVY_STEPS = 10;

  /** Within a factor of four over the benchmark's shapes at full size. */
  private static final long NANOS_PER_WEIGHTED_PATIENT = 1000;

  private Costs() {}

  /** All that there is to go by until the sites have been asked. Expand any UNDER first. */
  static long guessNanos(ParsedQuery query) {
    List<Selector.Named> codes =
        query.writtenCodes().values().stream().flatMap(List::stream).toList();
    boolean looksHeavy =
        codes.size() >= HEAVY_CODES
            || Selectors.of(query.query().cohort()).size() > HEAVY_STEPS
            || codes.stream().anyMatch(Costs::isWholeCodeSystem);
    return looksHeavy ? Priority.HEAVY_COST_NANOS : 0;
  }

  /** From the first round: the patients who may match, each weighted by its instants. */
  static long measuredNanos(long weightedPatients) {
    return NANOS_PER_WEIGHTED_PATIENT * weightedPatients;
  }

  private static boolean isWholeCodeSystem(Selector.Named code) {
    String text = code.text();
    return code instanceof Selector.Prefix && (text.endsWith(":") || !text.contains(":"));
  }
}
