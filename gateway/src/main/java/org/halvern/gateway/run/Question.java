package org.halvern.gateway.run;

import java.util.List;
import java.util.Set;
import org.halvern.language.ParsedQuery;
import org.halvern.language.Stage;
import org.halvern.match.plan.Plan;
import org.halvern.model.query.Cohort;
import org.halvern.model.query.Selector;

/**
 * A query, planned.
 *
 * @param query with every UNDER expanded
 * @param comparedCodes the codes whose stored units decide whether it is refused
 * @param countOnly whether the answer names no member
 */
public record Question(
    ParsedQuery query, Plan plan, Set<Selector.Named> comparedCodes, boolean countOnly) {
  public static Question of(ParsedQuery query, boolean members, boolean attrition, boolean index) {
    List<Cohort> stages =
        attrition
            ? query.stages().stream().map(Stage::cohort).toList()
            : List.of(query.query().cohort());
    return new Question(
        query,
        Plan.of(stages, query.query().byDay(), index),
        query.comparedCodes(),
        !members && !index);
  }
}
