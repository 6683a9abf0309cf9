package org.halvern.match.merge;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;
import org.halvern.match.plan.Plan;

/**
 * How rounds of summaries grow finer. journal/summary-rounds.md has the measurements.
 *
 * @param maxRuns K, the most runs for a patient and selector at a site, in each round. The last is
 *     unlimited, which leaves no doubt.
 * @param thrifty whether a limited round asks only what is likely to settle a verdict
 * @param hastens whether a plan of sparse selectors takes fewer and larger steps than these
 */
public record Refinement(List<Integer> maxRuns, boolean thrifty, boolean hastens) {
  public static final int UNLIMITED = Integer.MAX_VALUE;
  public static final Refinement DEFAULT =
      new Refinement(List.of(1, 8, 256, UNLIMITED), true, true);

  public Refinement {
    checkArgument(
        maxRuns.size() >= 2 && maxRuns.getLast() == UNLIMITED,
        "the last refinement must be unlimited");
    checkArgument(maxRuns.stream().allMatch(runs -> runs >= 1), "K is at least 1");
  }

  public Refinement(List<Integer> maxRuns) {
    this(maxRuns, true, false);
  }

  Refinement fittedTo(Plan plan, boolean sparse) {
    int finest = maxRuns.get(maxRuns.size() - 2);
    if (plan.hasOnlyShortWindows()) {
      // Runs that span years settle nothing about windows of minutes.
      return new Refinement(List.of(finest, finest, UNLIMITED));
    }
    // Thrift saves few bytes of a sparse selector, and costs round trips.
    return hastens && sparse
        ? new Refinement(List.of(maxRuns.getFirst(), finest, UNLIMITED), false, false)
        : this;
  }
}
