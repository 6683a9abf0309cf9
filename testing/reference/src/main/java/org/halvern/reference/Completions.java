package org.halvern.reference;

import java.util.Collections;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.halvern.model.query.Guard;
import org.halvern.model.query.Pattern;
import org.halvern.model.query.Range;

/**
 * Finds where a pattern's matches end, working from its first step to its last. It is {@link
 * Search} in a mirror: its {@link Starts} and {@link Endings} hold each instant's negative, so that
 * the latest beginning of an ALL WITHIN is their earliest end.
 */
record Completions(Steps steps, Links links) {
  interface Links {
    /** Where a step with these guards may lie. Neither edge falls as the previous step rises. */
    Range allowedAfter(long previous, Range gap, List<Guard> guards);
  }

  private interface Before {
    /** How all that comes before a step with these guards can be matched, given its instant. */
    LongFunction<Endings> stepWith(List<Guard> guards);
  }

  /** The last steps of the pattern's matches. */
  Stream<StepMatch> of(Pattern pattern, Guard.Tally tally) {
    return ends(pattern, List.of(), _ -> _ -> Endings.DONE, tally).stream()
        .flatMap(last -> last.rows(row -> -row.start()));
  }

  /**
   * @param tally that by which the last steps are read
   */
  private List<Starts> ends(Pattern pattern, List<Guard> guards, Before before, Guard.Tally tally) {
    return switch (pattern) {
      case Pattern.Guarded(Pattern operand, List<Guard> more) ->
          ends(operand, Stream.concat(guards.stream(), more.stream()).toList(), before, tally);
      case Pattern.Alternatives(List<Pattern> branches) ->
          branches.stream()
              .flatMap(branch -> ends(branch, guards, before, tally).stream())
              .toList();
      case Pattern.Spanned(Pattern inner, long maxSeconds) ->
          ends(inner, guards, beginningASpan(before), tally).stream()
              .map(step -> step.withSpanAtMost(maxSeconds))
              .toList();
      case Pattern.Sequence(List<Pattern> parts, List<Range> gaps) -> {
        Before soFar = before;
        for (int i = 0; i < gaps.size(); i++) {
          soFar = after(ends(parts.get(i), List.of(), soFar, Guard.Tally.INSTANTS), gaps.get(i));
        }
        yield ends(parts.getLast(), List.of(), soFar, tally);
      }
      default -> List.of(step(steps.rows(pattern, tally), guards, before.stepWith(guards)));
    };
  }

  private Starts step(List<StepMatch> all, List<Guard> guards, LongFunction<Endings> ways) {
    List<StepMatch> rows = steps.passing(all, guards);
    var step = new Starts.Builder(guards, rows);
    new Instants(rows.reversed().stream().mapToLong(row -> -row.start()))
        .stream().forEach(mirrored -> step.add(mirrored, ways.apply(-mirrored)));
    return step.build();
  }

  private static Before beginningASpan(Before before) {
    return guards -> {
      LongFunction<Endings> ways = before.stepWith(guards);
      return time -> ways.apply(time).withSpanEndingAt(-time);
    };
  }

  private Before after(List<Starts> previous, Range gap) {
    return guards -> {
      List<LongFunction<Endings>> all =
          previous.stream().map(step -> after(step, gap, guards)).toList();
      return time -> all.stream().map(ways -> ways.apply(time)).reduce(Endings.NONE, Endings::or);
    };
  }

  private LongFunction<Endings> after(Starts previous, Range gap, List<Guard> guards) {
    Instants mirrored = previous.instants();
    List<Range> latestFirst =
        mirrored.stream().mapToObj(each -> links.allowedAfter(-each, gap, guards)).toList();
    return time -> {
      int from = firstWhere(latestFirst, allowed -> allowed.min() <= time);
      int to = firstWhere(latestFirst, allowed -> allowed.max() < time);
      return from < to ? previous.endings(mirrored.get(from), mirrored.get(to - 1)) : Endings.NONE;
    };
  }

  /** The test must hold of all that follow that one. */
  private static int firstWhere(List<Range> ranges, Predicate<Range> test) {
    return ~Collections.binarySearch(ranges, Range.ALWAYS, (each, _) -> test.test(each) ? 1 : -1);
  }
}
