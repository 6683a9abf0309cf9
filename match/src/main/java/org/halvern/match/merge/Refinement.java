package org.halvern.match.merge;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;
import org.halvern.match.plan.Plan;

/**
 * K, the most runs for a patient and selector at a site, in each round of summaries. The last is
 * unlimited, which leaves no doubt. journal/summary-rounds.md has the measurements.
 */
public record Refinement(List<Integer> maxRuns) {
  public static final int UNLIMITED = Integer.MAX_VALUE;
  public static final Refinement DEFAULT = new Refinement(List.of(1, 8, 256, UNLIMITED));

  /** Runs that span years settle nothing about windows of minutes, so such a plan skips them. */
  List<Integer> maxRunsFor(Plan plan) {
    if (!plan.hasOnlyShortWindows()) {
      return maxRuns;
    }
    int finest = maxRuns.get(maxRuns.size() - 2);
    return List.of(finest, finest, UNLIMITED);
  }

  public Refinement {
    checkArgument(
        maxRuns.size() >= 2 && maxRuns.getLast() == UNLIMITED,
        "the last refinement must be unlimited");
    checkArgument(maxRuns.stream().allMatch(runs -> runs >= 1), "K is at least 1");
  }
}
