package org.halvern.reference;

import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.halvern.model.Times;
import org.halvern.model.query.Guard;
import org.halvern.model.query.Pattern;
import org.halvern.model.query.Range;
import org.halvern.model.query.Selector;

/**
 * Finds where a pattern's matches start, working from its last step to its first. For every instant
 * of every step it asks "can the rest be matched from here?", and keeps the answers for the step
 * before.
 */
final class Search {
  private final Timeline timeline;

  private final Steps steps;

  Search(Timeline timeline) {
    this.timeline = timeline;
    this.steps = new Steps(timeline, this::entries, this::completions);
  }

  /** The first steps of the pattern's matches. */
  Stream<StepMatch> entries(Pattern pattern) {
    return starts(pattern, List.of(), _ -> Endings.DONE).stream()
        .flatMap(first -> first.rows(StepMatch::start));
  }

  private Stream<StepMatch> completions(Pattern pattern, Guard.Tally tally) {
    return new Completions(steps, this::allowedAfter).of(pattern, tally);
  }

  List<StepMatch> periods(Pattern.Periods periods) {
    return steps.rows(periods, Guard.Tally.INSTANTS);
  }

  /** Whether the guard holds at a moment that is no event. */
  boolean holds(Guard guard, Moment at) {
    return steps.allows(List.of(guard), StepMatch.period(at, at));
  }

  Optional<Moment> earliestStart(Pattern pattern) {
    return entries(pattern).map(StepMatch::from).min(Moment.ORDER);
  }

  /**
   * For each step that can come first in the pattern, its instants from which the pattern and then
   * the rest can be matched.
   *
   * @param guards those written outside the pattern, which then has no THEN
   * @param rest how the rest can be matched, given the instant at which the pattern ends
   */
  private List<Starts> starts(Pattern pattern, List<Guard> guards, LongFunction<Endings> rest) {
    return switch (pattern) {
      case Pattern.Each _,
          Pattern.Edge _,
          Pattern.Picked _,
          Pattern.Births _,
          Pattern.Periods _,
          Pattern.Completion _ ->
          step(steps.rows(pattern, Guard.Tally.INSTANTS), guards, rest);
      case Pattern.Guarded(Pattern operand, List<Guard> more) ->
          starts(operand, Stream.concat(guards.stream(), more.stream()).toList(), rest);
      case Pattern.Alternatives(List<Pattern> branches) ->
          branches.stream().flatMap(branch -> starts(branch, guards, rest).stream()).toList();
      case Pattern.Spanned(Pattern inner, long maxSeconds) ->
          starts(inner, guards, end -> rest.apply(end).withSpanEndingAt(end)).stream()
              .map(step -> step.withSpanAtMost(maxSeconds))
              .toList();
      case Pattern.Sequence(List<Pattern> parts, List<Range> gaps) -> {
        List<Starts> next = starts(parts.getLast(), List.of(), rest);
        for (int i = gaps.size() - 1; i >= 0 && !next.isEmpty(); i--) {
          next = starts(parts.get(i), List.of(), then(gaps.get(i), next));
        }
        yield next;
      }
    };
  }

  private List<Starts> step(List<StepMatch> all, List<Guard> guards, LongFunction<Endings> rest) {
    List<StepMatch> rows = steps.passing(all, guards);
    Starts.Builder step = new Starts.Builder(guards, rows);
    new Instants(rows.stream().mapToLong(StepMatch::start))
        .stream().forEach(time -> step.add(time, rest.apply(time)));
    Starts starts = step.build();
    return starts.instants().size() == 0 ? List.of() : List.of(starts);
  }

  private LongFunction<Endings> then(Range gap, List<Starts> next) {
    return previous -> {
      Endings endings = Endings.NONE;
      for (Starts step : next) {
        Range allowed = allowedAfter(previous, gap, step.guards());
        endings = endings.or(step.endings(allowed.min(), allowed.max()));
      }
      return endings;
    };
  }

  private Range allowedAfter(long previous, Range gap, List<Guard> guards) {
    long min = previous + gap.min();
    long max = previous + gap.max();
    for (Guard guard : guards) {
      Range allowed = allowedBy(guard, previous);
      min = Math.max(min, allowed.min());
      max = Math.min(max, allowed.max());
    }
    return new Range(min, max);
  }

  /** Where a step with this guard may lie. The count between the steps only grows with that. */
  private Range allowedBy(Guard guard, long previous) {
    return switch (guard) {
      case Guard.Between(Selector term, Guard.Count count) ->
          allowedBy(count, n -> nthAfter(term, previous, n));
      case Guard.Intervening(Pattern term, Guard.Count count, Guard.Tally tally) -> {
        LongStream later =
            Steps.after(previous, steps.rows(term, tally)).stream().mapToLong(StepMatch::start);
        LongStream counted = tally == Guard.Tally.EVENTS ? later : later.distinct();
        yield allowedBy(count, n -> counted.skip(n - 1).findFirst().orElse(Times.FOREVER));
      }
      default -> Range.ALWAYS;
    };
  }

  private static Range allowedBy(Guard.Count count, LongUnaryOperator nth) {
    if (!count.atLeast()) {
      return new Range(-Times.FOREVER, nth.applyAsLong(count.limit() + 1));
    }
    return count.limit() == 0
        ? Range.ALWAYS
        : new Range(nth.applyAsLong(count.limit()) + 1, Times.FOREVER);
  }

  /** The term's nth instant after {@code time}, from 1; later than any event if there is none. */
  private long nthAfter(Selector term, long time, long n) {
    Instants instants = timeline.instants(term);
    long index = instants.countBefore(time + 1) + n - 1;
    return index < instants.size() ? instants.get((int) index) : Times.FOREVER;
  }
}
