package org.halvern.gateway.codes;

import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.halvern.match.plan.Planner;
import org.halvern.model.Snapshot;
import org.halvern.model.query.CodeCounts;
import org.halvern.model.query.Selector;
import org.halvern.model.query.Threshold;
import org.halvern.node.summaries.TotalsReuse;
import org.jspecify.annotations.Nullable;

/** The codes that sites store, summed over the network. Immutable. */
public final class NetworkCodes {
  static final NetworkCodes NONE = new NetworkCodes(Map.of(), Set.of(), Map.of());

  final Map<String, StoredCode> byCode;

  /** The sites that have codes which are not counted. */
  final Set<String> partialSites;

  private final Map<String, TotalsReuse> summed;

  /** Each counted once at every site that knows them. */
  private final long patients;

  private final CodeCounts events;
  private @Nullable Common common;

  private record Common(Threshold threshold, Map<String, StoredCode> byCode) {}

  NetworkCodes(
      Map<String, StoredCode> byCode, Set<String> partialSites, Map<String, TotalsReuse> summed) {
    this.byCode = byCode;
    this.partialSites = partialSites;
    this.summed = summed;
    patients = summed.values().stream().mapToLong(each -> each.listed().patientCount()).sum();
    events = new CodeCounts(byCode.entrySet(), Map.Entry::getKey, code -> code.getValue().events());
  }

  /** The sites of a snapshot whose codes these say nothing of, or too little to go by. */
  Set<String> lacking(Snapshot snapshot) {
    return Maps.filterEntries(
            snapshot.sites(),
            site -> {
              TotalsReuse known = summed.get(site.getKey());
              return site.getValue().patientCount() > 0
                  && (known == null || known.isFarBehind(site.getValue()));
            })
        .keySet();
  }

  /** The common codes, with their common units. The threshold changes only at a rebuild. */
  synchronized Map<String, StoredCode> common(Threshold threshold) {
    if (common == null || !common.threshold.equals(threshold)) {
      Map<String, StoredCode> kept = new HashMap<>();
      byCode.forEach(
          (code, usage) -> {
            int least = threshold.of(code);
            // Not by the sum, which at 12 sites may be one patient.
            if (usage.mostPatientsAtOneSite() >= least) {
              kept.put(code, usage.withUnitsOf(least));
            }
          });
      common = new Common(threshold, kept);
    }
    return common.byCode;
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
