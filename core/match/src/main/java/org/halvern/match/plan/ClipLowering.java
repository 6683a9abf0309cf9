package org.halvern.match.plan;

import static java.util.Comparator.comparingLong;
import static org.halvern.model.Keys.NEVER;
import static org.halvern.model.Times.FOREVER;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.halvern.model.query.ClippedPart;
import org.halvern.model.query.Guard;
import org.halvern.model.query.Pattern;

/** Keeps spans from holding a time beside the dates of their clips. See {@link ClippedPart}. */
final class ClipLowering {
  private final ProgramBuilder ops;
  private final StepLowering steps;

  /** Parts are new patterns, and lowering new ones at each use would multiply with every level. */
  private final IdentityHashMap<Pattern, List<ClippedPart>> split = new IdentityHashMap<>();

  ClipLowering(ProgramBuilder ops, StepLowering steps) {
    this.ops = ops;
    this.steps = steps;
  }

  /** The test that the clips let the spans hold one time to another. Empty if they always do. */
  Optional<Integer> allows(Pattern spans, int from, int to) {
    if (!steps.goesByLocalDates()) {
      return Optional.empty();
    }
    List<ClippedPart> parts = partsOf(spans);
    List<Integer> tests =
        Stream.of(false, true)
            .filter(last -> parts.stream().anyMatch(part -> Math.abs(part.bound(last)) < FOREVER))
            .map(last -> allows(spans, parts, last ? to : from, last))
            .toList();
    return tests.isEmpty() ? Optional.empty() : Optional.of(ops.all(tests));
  }

  /**
   * Of the first dates or the last. Where the parts differ in them, a time that one holds beyond
   * its date is still held if another holds it within its own, or if the whole span goes further.
   */
  private int allows(Pattern spans, List<ClippedPart> parts, int time, boolean last) {
    List<Integer> onDates = parts.stream().map(part -> isOnDates(part, time, last)).toList();
    if (onDates.stream().distinct().count() == 1) {
      return onDates.getFirst();
    }
    List<Integer> held = new ArrayList<>();
    List<Integer> strays = new ArrayList<>();
    for (int i = 0; i < parts.size(); i++) {
      int own = steps.united(parts.get(i).spans(), true);
      int holds = holds(own, time, time);
      int edge = ops.cover(own, time, last, last ? NEVER : -NEVER, null);
      Op.Limit further = Op.Limit.of(ops.plus(edge, last ? 1 : -1), last, !last);
      int goesFurther = holds(steps.united(spans, true), time, time, further);
      held.add(ops.all(List.of(onDates.get(i), holds)));
      strays.add(ops.all(List.of(ops.not(onDates.get(i)), holds, ops.not(goesFurther))));
    }
    return ops.all(List.of(ops.any(onDates), ops.either(ops.any(held), ops.not(ops.any(strays)))));
  }

  /**
   * Keeps what is counted to the dates of the span that holds the step. {@link #allows} is not
   * enough where the parts differ, as the span beside that one may hold the next date by right.
   */
  List<Op.Limit> limits(Guard.Clip clip) {
    List<Op.Limit> limits = new ArrayList<>();
    List<ClippedPart> parts = steps.goesByLocalDates() ? partsOf(clip.spans()) : List.of();
    for (boolean last : List.of(false, true)) {
      List<ClippedPart> widestFirst =
          parts.stream().sorted(comparingLong(part -> part.bound(last) * (last ? -1 : 1))).toList();
      int noneWider = ops.all(List.of());
      for (int i = 1; i < widestFirst.size(); i++) {
        ClippedPart part = widestFirst.get(i);
        ClippedPart wider = widestFirst.get(i - 1);
        long never = last ? NEVER : -NEVER;
        int edge = edgeOfSpan(clip.spans(), last);
        noneWider = ops.all(List.of(noneWider, ops.not(isInSpan(wider, clip.spans(), last))));
        if (part.bound(last) != wider.bound(last)) {
          int applies = ops.all(List.of(noneWider, isOnDates(part, edge, last)));
          int bound = ops.add(new Op.Local(ops.fixed(part.bound(last)), last));
          int time = ops.add(new Op.Provided(applies, bound, never));
          limits.add(Op.Limit.of(time, false, last));
          limits.add(Op.Limit.of(time, last && clip.wholly(), last));
        }
      }
    }
    return limits;
  }

  /** Whether the part lies anywhere in the span that holds the step. */
  private int isInSpan(ClippedPart part, Pattern spans, boolean last) {
    int own = steps.united(part.spans(), true);
    int start = edgeOfSpan(spans, false);
    int end = edgeOfSpan(spans, true);
    // The evening before a first date lies after its instant, but gives the span no later date.
    return last
        ? holds(own, end, start, Op.Limit.of(ops.add(new Op.Local(start, false)), true, false))
        : holds(own, end, start);
  }

  private int edgeOfSpan(Pattern spans, boolean last) {
    return ops.cover(steps.united(spans, true), ops.start(), last, last ? NEVER : -NEVER, null);
  }

  private List<ClippedPart> partsOf(Pattern spans) {
    return split.computeIfAbsent(spans, ClippedPart::of);
  }

  private int isOnDates(ClippedPart part, int time, boolean last) {
    if (Math.abs(part.bound(last)) >= FOREVER) {
      return ops.all(List.of());
    }
    int local = ops.add(new Op.Local(time, false));
    int bound = ops.fixed(part.bound(last));
    return last ? ops.inOrder(local, bound) : ops.inOrder(bound, local);
  }

  /** Whether one of the united spans has edges around both times, whatever its clip. */
  int holds(int united, int from, int to, Op.Limit... more) {
    List<Op.Limit> limits =
        Stream.concat(
                Stream.of(Op.Limit.of(from, false, true), Op.Limit.of(to, true, false)),
                Stream.of(more))
            .toList();
    return ops.add(new Op.NarrowCount(united, limits, 1, Guard.Where.ANYWHERE, Leaf.Key.EVENT));
  }
}
