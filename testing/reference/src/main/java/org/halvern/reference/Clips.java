package org.halvern.reference;

import static org.halvern.model.Times.FOREVER;

import java.util.IdentityHashMap;
import java.util.List;
import java.util.stream.Stream;
import org.halvern.model.query.ClippedPart;
import org.halvern.model.query.Pattern;

/** A span holds nothing beside the dates that it was clipped to. See {@link ClippedPart}. */
final class Clips {
  private final Steps steps;
  private final IdentityHashMap<Pattern, List<ClippedPart>> parts = new IdentityHashMap<>();

  Clips(Steps steps) {
    this.steps = steps;
  }

  /** Whether they let the spans hold all from one moment to another. */
  boolean allow(Pattern spans, Moment from, Moment to) {
    return allow(spans, from, false) && allow(spans, to, true);
  }

  private boolean allow(Pattern spans, Moment moment, boolean last) {
    List<ClippedPart> all = parts.computeIfAbsent(spans, ClippedPart::of);
    List<ClippedPart> within = all.stream().filter(part -> isOnDates(part, moment, last)).toList();
    return !within.isEmpty()
        && (all.stream()
                .filter(part -> !isOnDates(part, moment, last))
                .noneMatch(part -> givesTheEdge(part, spans, moment, last))
            || within.stream()
                .anyMatch(part -> around(part.spans(), moment).findAny().isPresent()));
  }

  /** Whether the dates of the span that holds the step reach to a moment, on that side. */
  boolean reach(Pattern spans, Moment step, Moment moment, boolean last) {
    StepMatch whole = Steps.holder(steps.wholes(spans), step).orElse(StepMatch.period(step, step));
    Moment edge = last ? whole.to() : whole.from();
    List<ClippedPart> all = parts.computeIfAbsent(spans, ClippedPart::of);
    Moment onClock = Moment.utc(moment.clock());
    return all.stream()
            .noneMatch(part -> isOnDates(part, edge, last) && !isOnDates(part, onClock, last))
        || all.stream()
            .filter(part -> isOnDates(part, onClock, last))
            .flatMap(part -> Steps.holding(steps.wholes(part.spans()), whole.to(), whole.from()))
            .anyMatch(span -> !last || whole.from().local() <= span.to().clock());
  }

  private static boolean isOnDates(ClippedPart part, Moment moment, boolean last) {
    long bound = part.bound(last);
    return Math.abs(bound) >= FOREVER || (last ? moment.local() <= bound : moment.local() >= bound);
  }

  /** Whether the part lies around the moment, and the whole span goes no further on that side. */
  private boolean givesTheEdge(ClippedPart part, Pattern spans, Moment moment, boolean last) {
    return Steps.holder(steps.wholes(part.spans()), moment)
        .filter(
            own ->
                around(spans, moment)
                    .noneMatch(
                        whole ->
                            last
                                ? own.to().plus(1).isAtOrBefore(whole.to())
                                : whole.from().startsBy(own.from().plus(-1))))
        .isPresent();
  }

  private Stream<StepMatch> around(Pattern spans, Moment moment) {
    return Steps.holding(steps.wholes(spans), moment, moment);
  }
}
