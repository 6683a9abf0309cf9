package org.halvern.match.merge;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;

/**
 * K, the most runs for a patient and selector at a site, in each round of summaries. The last is
 * unlimited, which leaves no doubt. journal/summary-rounds.md has the measurements.
 */
public record Refinement(List<Integer> maxRuns) {
  public static final int UNLIMITED = Integer.MAX_VALUE;
  public static final Refinement DEFAULT = new Refinement(List.of(1, 8, 256, UNLIMITED));

  public Refinement {
    checkArgument(
        maxRuns.size() >= 2 && maxRuns.getLast() == UNLIMITED,
        "the last refinement must be unlimited");
    checkArgument(maxRuns.stream().allMatch(runs -> runs >= 1), "K is at least 1");
  }
}
