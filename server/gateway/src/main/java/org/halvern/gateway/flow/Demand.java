package org.halvern.gateway.flow;

import java.util.Map;
import java.util.Set;
import org.halvern.node.work.Priority;

/**
 * What the flow control knows of a query.
 *
 * @param token whose share of the gateway it uses
 * @param costNanos a guess at its core time over all nodes
 * @param patients how many each site of its snapshot has
 * @param versions of those sites
 * @param goneSites those of them that are missing for good
 * @param planBytes what each part sends to each site
 */
public record Demand(
    String token,
    long costNanos,
    long arrivalNanos,
    long deadlineNanos,
    Map<String, Integer> patients,
    Map<String, Long> versions,
    Set<String> goneSites,
    int planBytes) {
  long allPatients() {
    return patients.values().stream().mapToLong(count -> count).sum();
  }

  /** As a {@link Priority} states it. */
  long scaledCost() {
    return (long) (costNanos / FlowSettings.scaleOf((double) allPatients()));
  }

  boolean isHeavy() {
    return scaledCost() >= Priority.HEAVY_COST_NANOS;
  }

  boolean isSurelyHeavy() {
    return scaledCost() >= FlowSettings.GUESS_ERROR * Priority.HEAVY_COST_NANOS;
  }

  /** It is lower for an older snapshot of those sites. */
  long versionOf(Set<String> sites) {
    return sites.stream().mapToLong(site -> versions.getOrDefault(site, 0L)).sum();
  }

  /** That share of its time limit. */
  long nanosOf(double share) {
    return (long) (share * (deadlineNanos - arrivalNanos));
  }
}
