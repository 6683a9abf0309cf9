package org.halvern.gateway.codes;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.halvern.match.plan.Planner;
import org.halvern.model.query.CodeCounts;
import org.halvern.model.query.Selector;
import org.halvern.model.query.Threshold;
import org.jspecify.annotations.Nullable;

/** The codes that sites store, summed over the network. Immutable. */
public final class NetworkCodes {
  static final NetworkCodes NONE = new NetworkCodes(Map.of(), Set.of(), 0);

  final Map<String, StoredCode> byCode;

  /** The sites that have codes which are not counted. */
  final Set<String> partialSites;

  private final long patients;
  private final CodeCounts events;
  private @Nullable CommonCodes common;

  /**
   * @param patients each counted once at every site that knows them
   */
  NetworkCodes(Map<String, StoredCode> byCode, Set<String> partialSites, long patients) {
    this.byCode = byCode;
    this.partialSites = partialSites;
    this.patients = patients;
    events = new CodeCounts(byCode.entrySet(), Map.Entry::getKey, code -> code.getValue().events());
  }

  /** The threshold changes only if the ledger is rebuilt. */
  public synchronized CommonCodes common(Threshold threshold) {
    if (common == null || !common.threshold.equals(threshold)) {
      common = new CommonCodes(byCode, threshold);
    }
    return common;
  }

  /**
   * For planning: how many of the selector's events a site has of one of its patients, on average.
   */
  public double eventsPerPatient(Selector selector) {
    if (patients == 0) {
      return Planner.guessEventsPerPatient(selector);
    }
    return switch (selector) {
      case Selector.Filtered filtered -> eventsPerPatient(filtered.of()) / 2;
      // A code may have come since the totals, so none counts as absent.
      default -> (1.0 + events.sum(List.of(selector))) / patients;
    };
  }
}
