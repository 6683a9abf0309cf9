package org.halvern.match.merge;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.List;
import org.halvern.match.plan.Plan;

/**
 * K, the most runs for a patient and selector at a site, in each round of summaries. The last is
 * unlimited, which leaves no doubt. journal/summary-rounds.md has the measurements.
 */
public record Refinement(List<Integer> maxRuns) {
  public static final int UNLIMITED = Integer.MAX_VALUE;
  public static final Refinement DEFAULT = new Refinement(List.of(1, 32, 256, UNLIMITED));

  /**
   * Runs that span years settle nothing about windows of minutes, and one run little about the
   * order of a long pattern's rarest steps. So such plans start finer.
   */
  List<Integer> maxRunsFor(Plan plan) {
    if (plan.hasOnlyShortWindows()) {
      int finest = maxRuns.get(maxRuns.size() - 2);
      return List.of(finest, finest, UNLIMITED);
    }
    List<Integer> schedule = new ArrayList<>(maxRuns);
    if (plan.positives().size() > Leaders.MOST && maxRuns.size() > 2) {
      schedule.set(0, maxRuns.get(1));
    }
    return schedule;
  }

  public Refinement {
    checkArgument(
        maxRuns.size() >= 2 && maxRuns.getLast() == UNLIMITED,
        "the last refinement must be unlimited");
    checkArgument(maxRuns.stream().allMatch(runs -> runs >= 1), "K is at least 1");
  }
}
