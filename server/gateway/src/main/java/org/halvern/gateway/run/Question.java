package org.halvern.gateway.run;

import java.util.Arrays;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.function.UnaryOperator;
import org.halvern.gateway.flow.FlowSettings;
import org.halvern.language.ParsedQuery;
import org.halvern.language.Stage;
import org.halvern.match.plan.Plan;
import org.halvern.match.plan.Planner;
import org.halvern.match.wire.PreparedPlan;
import org.halvern.model.SiteVersion;
import org.halvern.model.Snapshot;
import org.halvern.model.query.Cohort;
import org.halvern.model.query.Selector;

/**
 * A query, planned.
 *
 * @param query with every UNDER expanded
 * @param eventsPerPatient a guess at how many events it reads, of a patient at a site
 */
public record Question(
    ParsedQuery query, PreparedPlan plan, boolean listsMembers, double eventsPerPatient) {
  /** Finding who holds a selector costs something even if nobody is then read. */
  private static final double LEAST_READ_SHARE = 0.25;

  public static Question of(
      ParsedQuery query, boolean members, boolean attrition, Planner.Output output) {
    return of(query, members, attrition, output, Planner::guessEventsPerPatient, plan -> plan);
  }

  public static Question of(
      ParsedQuery query,
      boolean members,
      boolean attrition,
      Planner.Output output,
      ToDoubleFunction<Selector> eventsPerPatient,
      UnaryOperator<Plan> adapt) {
    List<Cohort> stages =
        attrition
            ? query.stages().stream().map(Stage::cohort).toList()
            : List.of(query.query().cohort());
    Plan plan =
        Planner.plan(
            stages, query.query().scale(), output, query.dataChecks().probes(), eventsPerPatient);
    return new Question(
        query,
        PreparedPlan.of(adapt.apply(plan)),
        members || output != Planner.Output.NONE,
        eventsRead(plan, eventsPerPatient));
  }

  /**
   * Only those who hold a unit's rarest required selector are read. They have it several times
   * each, and several times the usual events, which about cancels out.
   */
  private static double eventsRead(Plan plan, ToDoubleFunction<Selector> eventsPerPatient) {
    double[] events = plan.program().selectors().stream().mapToDouble(eventsPerPatient).toArray();
    double share =
        plan.units().stream()
            .mapToDouble(
                unit ->
                    unit.firstTimedGoal().required().stream()
                        .mapToDouble(selector -> events[selector])
                        .reduce(1, Math::min))
            .reduce(LEAST_READ_SHARE, Math::max);
    return share * Arrays.stream(events).sum();
  }

  /** A guess at its core time over all nodes, on which only the time taken depends. */
  public long costNanos(Snapshot snapshot) {
    long patients = snapshot.sites().values().stream().mapToLong(SiteVersion::patientCount).sum();
    return FlowSettings.costOf(
        patients, eventsPerPatient, (long) plan.bytes.size() * snapshot.sites().size());
  }
}
