package org.halvern.match.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleFunction;
import org.halvern.match.report.Aggregate;
import org.halvern.model.Times;
import org.halvern.model.query.Cohort;
import org.halvern.model.query.NamedSexes;
import org.halvern.model.query.Pattern;
import org.halvern.model.query.Patterns;
import org.halvern.model.query.Probes;
import org.halvern.model.query.Query;
import org.halvern.model.query.Range;
import org.halvern.model.query.Selector;

/**
 * Plans a whole query: its cohort, by the {@link Planner}, and what its headers and reports ask
 * for.
 */
public final class QueryPlanner {
  private QueryPlanner() {}

  /** See {@link Planner#plan}. The last of the stages is the query's cohort. */
  public static Plan plan(
      Query query,
      List<Cohort> stages,
      Planner.Output asked,
      Probes probes,
      ToDoubleFunction<Selector> eventsPerPatient) {
    return plan(query, stages, List.of(), asked, probes, eventsPerPatient);
  }

  /**
   * @param variants further cohorts that are only counted. They come first in {@link Plan#stages}.
   */
  public static Plan plan(
      Query query,
      List<Cohort> stages,
      List<Cohort> variants,
      Planner.Output asked,
      Probes probes,
      ToDoubleFunction<Selector> eventsPerPatient) {
    query.checkDated();
    Planner.Output output = withIndexFor(query, asked);
    boolean readsEnds = output != Planner.Output.NONE && output != Planner.Output.INDEX;
    List<Cohort> planned = new ArrayList<>();
    for (Cohort stage : stages) {
      boolean isLast = planned.size() == stages.size() - 1;
      planned.add(
          query.asOf() == Times.FOREVER || (isLast && readsEnds)
              ? stage
              : stage.mapPeriods(periods -> forStarts(periods, query)));
    }
    Plan plan =
        Planner.plan(
            planned,
            variants.stream()
                .map(
                    variant ->
                        query.asOf() == Times.FOREVER
                            ? variant
                            : variant.mapPeriods(periods -> forStarts(periods, query)))
                .toList(),
            query.reports(),
            query.scale(),
            query.asOf(),
            output,
            probes,
            selector ->
                selector instanceof Selector.Today ? 1 : eventsPerPatient.applyAsDouble(selector));
    return plan.with(plan.extras().asOf(query.asOf()));
  }

  /** Reports need each member's exact index, and some its local date or the periods. */
  private static Planner.Output withIndexFor(Query query, Planner.Output asked) {
    if (query.reports().isEmpty() || asked.listsColumns()) {
      return asked;
    }
    if (asked.hasBreakdown()) {
      return Planner.Output.BREAKDOWN_AND_INDEX;
    }
    boolean isDated =
        asked == Planner.Output.DATED_INDEX
            || ReportLowering.datesOf(query.reports(), query.scale()) != Leaf.Dates.NONE
            || query.reports().stream().map(Aggregate::of).anyMatch(Aggregate::readsDates);
    return isDated ? Planner.Output.DATED_INDEX : Planner.Output.INDEX;
  }

  /**
   * Only a sex is seen after the day of AS OF, so clipping to that day takes no other start away.
   */
  private static Pattern.Periods forStarts(Pattern.Periods periods, Query query) {
    Range cut = query.scale().through(query.asOf());
    boolean isOnlyCut =
        switch (query.scale()) {
          case BY_DAY -> periods.clip().equals(cut);
          case LOCAL_DATES ->
              periods.clip().equals(Range.ALWAYS) && periods.clipDates().equals(cut);
          case INSTANTS -> false;
        };
    return isOnlyCut
            && Patterns.heads(periods.entries()).allMatch(head -> NamedSexes.in(head).isEmpty())
            && !Patterns.startsWith(periods.entries(), Pattern.Periods.class::isInstance)
        ? periods.withClips(Range.ALWAYS, Range.ALWAYS)
        : periods;
  }
}
