package org.halvern.match.plan;

import java.util.List;
import org.halvern.model.query.Probes;
import org.jspecify.annotations.Nullable;

/**
 * All that every node needs to know of a query.
 *
 * @param stages nested cohorts, of which the last is the query
 * @param index the last stage again, in terms of the units that have its outputs
 * @param fingerprints whether the findings need those of their sets of patients
 */
public record Plan(
    Program program,
    List<Unit> units,
    List<Formula> stages,
    @Nullable Formula index,
    Probes probes,
    boolean fingerprints) {
  /** For an answer with blurred counts, which may ask less of the data. */
  public Plan forBlurring(Probes allowed) {
    return new Plan(program, units, stages, index, allowed, true);
  }

  /** The selectors whose holders the first round may report. */
  public List<Integer> tracked() {
    return units.stream().flatMap(unit -> unit.tracked().stream()).distinct().toList();
  }

  /** Whether the first round must report exactly who holds the selector. */
  public boolean needsHolders(int selector) {
    return units.stream()
        .flatMap(unit -> unit.goals().stream())
        .anyMatch(goal -> goal.presence() == selector);
  }
}
