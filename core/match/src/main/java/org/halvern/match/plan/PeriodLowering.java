package org.halvern.match.plan;

import static org.halvern.model.Keys.NEVER;
import static org.halvern.model.Times.FOREVER;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.halvern.model.query.Anchor;
import org.halvern.model.query.Exit;
import org.halvern.model.query.Pattern;
import org.halvern.model.query.Range;

/** What entries and exits mean, as operators. */
record PeriodLowering(
    ProgramBuilder ops, StepLowering steps, ClipLowering clips, Lowering sequences) {
  /** A pattern whose matches all start at one step. */
  private record Headed(Pattern head, Pattern whole) {
    Headed in(UnaryOperator<Pattern> outer) {
      return new Headed(head, outer.apply(whole));
    }
  }

  /**
   * @param dated whether their edges need their local dates
   */
  int rows(Pattern.Periods periods, boolean dated) {
    int cut = clipped(ops.add(new Op.Join(unjoined(periods, dated), periods.gap())), periods);
    // An edge that is cut to a date holds all of that date, and so can meet another period.
    return periods.isClipped() && steps.goesByLocalDates() ? ops.add(new Op.Join(cut, 0)) : cut;
  }

  int clipped(int rows, Pattern.Periods periods) {
    return periods.isClipped()
        ? ops.add(
            new Op.Clip(
                rows,
                periods.clip(),
                periods.clipDates(),
                periods.firstAhead(),
                periods.lastAhead(),
                /* startsOnTheDate= */ true))
        : rows;
  }

  /** Each entry until its exit. */
  int unjoined(Pattern.Periods periods, boolean dated) {
    boolean readsEnds =
        periods.exits().stream()
            .anyMatch(exit -> exit instanceof Exit.Offset offset && offset.from() == Anchor.END);
    int entries =
        entries(
            periods.entries(),
            Need.NOTHING.withEnds(readsEnds ? Leaf.Ends.OWN : Leaf.Ends.NONE).datedIf(dated));
    List<Integer> exits = new ArrayList<>(List.of(ops.fixed(FOREVER)));
    List<Integer> inTime = new ArrayList<>();
    for (Exit exit : periods.exits()) {
      exits.add(time(exit, dated));
      if (exit instanceof Exit.Offset(Anchor from, long seconds)) {
        inTime.add(steps.lastsUntil(from, seconds));
      }
    }
    int lasts = ops.add(new Op.Some(inTime.size(), List.copyOf(inTime)));
    int lasting =
        ops.add(new Op.Span(ops.keep(entries, lasts), ops.start(), ops.extreme(false, exits)));
    return periods.censorsBackwardRows() && periods.mayEndEarly()
        ? ops.union(List.of(lasting, censored(entries, periods.exits(), dated)))
        : lasting;
  }

  /** See {@link Pattern.Periods#censorsBackwardRows}. */
  private int censored(int entries, List<Exit> exits, boolean dated) {
    List<Integer> backward = new ArrayList<>();
    List<Integer> censors = new ArrayList<>();
    List<Integer> others = new ArrayList<>(List.of(ops.fixed(FOREVER)));
    for (Exit exit : exits) {
      if (exit instanceof Exit.Offset(Anchor from, long seconds) && exit.followsOwnEnd()) {
        backward.add(ops.not(steps.lastsUntil(from, seconds)));
      } else {
        (exit instanceof Exit.Next ? censors : others).add(time(exit, dated));
      }
    }
    int dropped = ops.keep(entries, ops.add(new Op.Some(1, List.copyOf(backward))));
    int censor = ops.extreme(false, censors);
    int isEarliest = ops.inOrder(censor, ops.extreme(false, others));
    return ops.add(new Op.Span(ops.keep(dropped, isEarliest), ops.start(), censor));
  }

  private int time(Exit exit, boolean dated) {
    return steps.asExit(
        switch (exit) {
          case Exit.Offset(Anchor from, long seconds) -> ops.after(from, seconds);
          case Exit.Next(Pattern term) ->
              ops.add(new Op.Find(steps.rows(term, Need.NOTHING.datedIf(dated)), ops.start(), 1));
          case Exit.SpanEnd(Pattern spans) -> endOf(spans, dated);
        });
  }

  private int endOf(Pattern spans, boolean dated) {
    int end = ops.cover(steps.united(spans, dated), ops.start(), true, NEVER, null);
    return clips
        .allows(spans, ops.start(), ops.start())
        .map(test -> ops.add(new Op.Provided(test, end, NEVER)))
        .orElse(end);
  }

  /** The first steps of matches. A sequence keeps only instants, so each is read again for more. */
  int entries(Pattern entries, Need need) {
    if (need.equals(Need.NOTHING)) {
      return sequences.starts(entries);
    }
    List<Integer> parts = new ArrayList<>();
    for (Headed each : byHead(entries)) {
      int heads = steps.rows(each.head(), need);
      parts.add(
          each.head().equals(each.whole())
              ? heads
              : ops.shared(heads, sequences.starts(each.whole())));
    }
    return ops.union(parts);
  }

  private static List<Headed> byHead(Pattern pattern) {
    if (Lowering.isOneStep(pattern)) {
      return List.of(new Headed(pattern, pattern));
    }
    return switch (pattern) {
      case Pattern.Alternatives any ->
          any.branches().stream().flatMap(branch -> byHead(branch).stream()).toList();
      case Pattern.Spanned(Pattern inner, long maxSeconds) ->
          byHead(inner).stream()
              .map(each -> each.in(whole -> new Pattern.Spanned(whole, maxSeconds)))
              .toList();
      case Pattern.Sequence(List<Pattern> parts, List<Range> gaps) ->
          byHead(parts.getFirst()).stream()
              .map(
                  each ->
                      each.in(
                          first ->
                              new Pattern.Sequence(
                                  Stream.concat(Stream.of(first), parts.stream().skip(1)).toList(),
                                  gaps)))
              .toList();
      default -> List.of(new Headed(pattern, pattern));
    };
  }
}
