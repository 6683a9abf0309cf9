package org.halvern.model.query;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static org.halvern.model.Times.FOREVER;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Those of a pattern's spans that are clipped to the same local dates, however deep the clips lie.
 * An edge that a clip did not cut keeps its instant, which in another zone lies on the date beside
 * these. So whoever asks what spans hold must ask for their dates too.
 */
public record ClippedPart(Range dates, Pattern spans) {
  /** One part for each range of dates. If there is only one, its spans are the pattern itself. */
  public static List<ClippedPart> of(Pattern pattern) {
    var byDates =
        split(pattern)
            .collect(
                groupingBy(
                    ClippedPart::dates, LinkedHashMap::new, mapping(ClippedPart::spans, toList())));
    return byDates.entrySet().stream()
        .map(
            each ->
                new ClippedPart(
                    each.getKey(), byDates.size() == 1 ? pattern : anyOf(each.getValue())))
        .toList();
  }

  /** The last second of its dates, or the first. */
  public long bound(boolean last) {
    return last ? dates.max() : dates.min();
  }

  private static Pattern anyOf(List<Pattern> branches) {
    return branches.size() == 1 ? branches.getFirst() : new Pattern.Alternatives(branches);
  }

  private static Stream<ClippedPart> split(Pattern pattern) {
    return switch (pattern) {
      case Pattern.Alternatives any -> any.branches().stream().flatMap(each -> of(each).stream());
      case Pattern.Periods periods ->
          wrapped(periods.entries(), part -> periods.with(part, periods.exits()))
              .map(part -> new ClippedPart(datesOf(periods, part.dates), part.spans));
      case Pattern.Guarded(Pattern operand, List<Guard> guards) ->
          wrapped(operand, part -> new Pattern.Guarded(part, guards));
      case Pattern.Picked(boolean first, Pattern of, Pattern kept) ->
          wrapped(kept, part -> new Pattern.Picked(first, of, part));
      case Pattern.Spanned(Pattern inner, long maxSeconds) ->
          wrapped(inner, part -> new Pattern.Spanned(part, maxSeconds));
      case Pattern.Sequence(List<Pattern> steps, List<Range> gaps) ->
          wrapped(
              steps.getFirst(),
              part ->
                  new Pattern.Sequence(
                      Stream.concat(Stream.of(part), steps.stream().skip(1)).toList(), gaps));
      case Pattern.Each _, Pattern.Edge _, Pattern.Births _, Pattern.Completion _ ->
          Stream.of(new ClippedPart(Range.ALWAYS, pattern));
    };
  }

  private static Stream<ClippedPart> wrapped(Pattern inner, UnaryOperator<Pattern> outer) {
    return of(inner).stream().map(part -> new ClippedPart(part.dates, outer.apply(part.spans)));
  }

  /** Periods start where their entries do, but only some exits keep them from ending later. */
  private static Range datesOf(Pattern.Periods periods, Range ofEntries) {
    boolean endsNoLater =
        periods.exits().stream()
            .anyMatch(exit -> exit instanceof Exit.Offset offset && offset.seconds() <= 0);
    return periods
        .clipDates()
        .intersection(endsNoLater ? ofEntries : new Range(ofEntries.min(), FOREVER));
  }
}
