package org.halvern.match.plan;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.halvern.model.query.Cohort;
import org.halvern.model.query.Pattern;
import org.halvern.model.query.Probes;
import org.halvern.model.query.Selector;
import org.halvern.model.query.TimeScale;

/** Turns a query into a {@link Plan}. */
public final class Planner {
  /** Those that a breakdown tells apart. */
  public static final List<String> SEXES = List.of("female", "male", "other");

  /** What an answer holds besides the count. */
  public enum Output {
    NONE,
    /** Each member's earliest start. */
    INDEX,
    /** Also its local date and, if the query has exits, every period with its local dates. */
    DATED_INDEX,
    /** Also the birth and the sex. */
    BREAKDOWN
  }

  private final ProgramBuilder ops = new ProgramBuilder();
  private final UnitPlanner unitPlanner;
  private final List<Unit> units = new ArrayList<>();
  private final IdentityHashMap<Pattern, Formula> counted = new IdentityHashMap<>();

  private boolean listsPeriods;

  private Planner(TimeScale scale, ToDoubleFunction<Selector> eventsPerPatient) {
    unitPlanner = new UnitPlanner(ops, scale, eventsPerPatient);
  }

  /**
   * @param stages nested cohorts in which every UNDER is expanded; without attrition there is one
   * @param eventsPerPatient a guess for each selector, on which only the time taken depends
   */
  public static Plan plan(
      List<Cohort> stages,
      TimeScale scale,
      Output output,
      Probes probes,
      ToDoubleFunction<Selector> eventsPerPatient) {
    return new Planner(scale, eventsPerPatient).plan(stages, output, probes);
  }

  private Plan plan(List<Cohort> stages, Output output, Probes probes) {
    List<Formula> formulas = new ArrayList<>();
    if (stages.size() > 1
        && stages.size() <= Unit.MOST_GOALS
        && stages.stream().allMatch(Cohort.Matching.class::isInstance)) {
      // The stages of one sequence are prefixes of it, and share their operators and summaries.
      units.add(
          unitPlanner.counted(
              stages.stream()
                  .map(stage -> Counting.forMembers(((Cohort.Matching) stage).pattern()))
                  .toList()));
      IntStream.range(0, stages.size()).forEach(goal -> formulas.add(new Formula.Met(0, goal)));
    } else if (stages.size() > 1 || output == Output.NONE) {
      stages.forEach(stage -> formulas.add(formula(stage, Output.NONE)));
    }
    listsPeriods = output != Output.INDEX && stages.getLast().periods().isPresent();
    Formula index = output == Output.NONE ? null : formula(stages.getLast(), output);
    if (formulas.isEmpty()) {
      formulas.add(requireNonNull(index));
    }
    return new Plan(ops.view(), List.copyOf(units), List.copyOf(formulas), index, probes, false);
  }

  private Formula formula(Cohort cohort, Output output) {
    return switch (cohort) {
      case Cohort.Matching(Pattern pattern) -> formula(pattern, output);
      case Cohort.Union(List<Cohort> branches) ->
          new Formula.Any(branches.stream().map(branch -> formula(branch, output)).toList());
      case Cohort.Intersection(List<Cohort> included, List<Cohort> excluded) ->
          new Formula.All(
              IntStream.range(0, included.size())
                  .mapToObj(i -> formula(included.get(i), i == 0 ? output : Output.NONE))
                  .toList(),
              excluded.stream().map(part -> formula(part, Output.NONE)).toList());
    };
  }

  private Formula formula(Pattern whole, Output output) {
    Pattern pattern =
        output == Output.NONE
            ? Counting.forMembers(whole)
            : listsPeriods ? whole : Counting.forStarts(whole);
    List<Pattern> branches = Branches.of(pattern);
    if (branches.size() > 1 || pattern instanceof Pattern.Alternatives) {
      return new Formula.Any(branches.stream().map(branch -> formula(branch, output)).toList());
    }
    if (output != Output.NONE) {
      return add(unitPlanner.indexed(pattern, output, listsPeriods));
    }
    Formula known = counted.get(whole);
    if (known == null) {
      known = add(unitPlanner.counted(List.of(pattern)));
      counted.put(whole, known);
    }
    return known;
  }

  /** Stages repeat the patterns before them as equal copies, which are decided once. */
  private Formula add(Unit unit) {
    if (!units.contains(unit)) {
      units.add(unit);
    }
    return new Formula.Met(units.indexOf(unit), 0);
  }

  /** A guess from the text alone, for want of any totals. */
  public static double guessEventsPerPatient(Selector selector) {
    return switch (selector) {
      case Selector.Code _, Selector.Under _ -> 0.1;
      case Selector.Prefix(String text) ->
          Math.max(0.2, 100 / Math.pow(10, text.length() - text.indexOf(':') - 1));
      case Selector.AnyOf any ->
          any.branches().stream().mapToDouble(Planner::guessEventsPerPatient).sum();
      case Selector.Except except -> guessEventsPerPatient(except.accepted());
      case Selector.Filtered filtered -> guessEventsPerPatient(filtered.of()) / 2;
    };
  }
}
