package org.halvern.match.plan;

import static org.halvern.model.Times.FOREVER;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import org.halvern.model.Timelines;
import org.halvern.model.query.Anchor;
import org.halvern.model.query.Guard;
import org.halvern.model.query.Measure;
import org.halvern.model.query.Pattern;
import org.halvern.model.query.Range;
import org.halvern.model.query.Selector;

/** What one step and its guards mean, as operators. See {@link Pattern} for steps and spans. */
final class StepLowering {
  /** More years than lie between any two instants. */
  private static final int ANY_AGE = 10_001;

  private final ProgramBuilder ops;
  private final boolean byDay;
  private final Lowering.Reads reads;
  private final PeriodLowering periods;

  /** A FIRST and a period each read their operand twice, which would double with every level. */
  private final IdentityHashMap<Pattern, Map<Need, Integer>> lowered = new IdentityHashMap<>();

  StepLowering(ProgramBuilder ops, boolean byDay, Lowering.Reads reads, Lowering sequences) {
    this.ops = ops;
    this.byDay = byDay;
    this.reads = reads;
    this.periods = new PeriodLowering(ops, this, sequences);
  }

  /** The step's matches. If nothing is needed they are distinct instants. */
  int rows(Pattern step, Need need) {
    Map<Need, Integer> known = lowered.computeIfAbsent(step, _ -> new HashMap<>());
    Integer rows = known.get(need);
    if (rows == null) {
      rows = lower(step, need);
      known.put(need, rows);
    }
    return rows;
  }

  private int lower(Pattern step, Need need) {
    return switch (step) {
      case Pattern.Each each ->
          reads.rows(leaf(each.selector(), Timelines.Extent.ALL, need), each, false);
      case Pattern.Edge edge -> {
        Timelines.Extent extent =
            edge.first() ? Timelines.Extent.EARLIEST : Timelines.Extent.LATEST;
        int rivals = reads.rows(leaf(edge.of(), extent, Need.NOTHING), edge, true);
        yield picked(
            edge.first(), rivals, reads.rows(leaf(edge.kept(), extent, need), edge, false));
      }
      case Pattern.Picked(boolean first, Pattern of, Pattern kept) ->
          picked(first, rows(of, need), rows(kept, need));
      case Pattern.Guarded(Pattern operand, List<Guard> guards) ->
          guarded(rows(operand, need.and(guards)), guards, need);
      case Pattern.Alternatives any ->
          ops.union(any.branches().stream().map(branch -> rows(branch, need)).toList());
      case Pattern.Spanned spanned -> rows(spanned.pattern(), need);
      case Pattern.Births births -> births(births, need);
      case Pattern.Periods each -> lessened(periods.rows(each), need);
      case Pattern.Sequence _ -> throw new IllegalArgumentException("a sequence is no step");
    };
  }

  /**
   * @param rows with all that the guards and {@code need} read
   */
  int guarded(int rows, List<Guard> guards, Need need) {
    int kept = rows;
    for (Guard guard : guards) {
      if (Lowering.countBetween(guard) == null && Chain.restricts(guard)) {
        kept = ops.keep(kept, test(guard));
      }
    }
    return need.and(guards).equals(need) ? kept : lessened(kept, need);
  }

  private int lessened(int rows, Need need) {
    return need.equals(Need.NOTHING) ? ops.add(new Op.Instants(rows)) : rows;
  }

  private int picked(boolean first, int rivals, int kept) {
    Range beyond = first ? new Range(-FOREVER, -1) : new Range(1, FOREVER);
    return ops.keep(kept, ops.not(ops.count(rivals, beyond, 1)));
  }

  /** A vague birth's row ends where its month or year starts, and so does a finer one's start. */
  private int births(Pattern.Births births, Need need) {
    Selector all = births.selector();
    List<Integer> parts = new ArrayList<>();
    parts.add(rows(new Pattern.Each(finerThan(all, Set.of("month", "year"))), need));
    for (boolean ofYear : List.of(false, true)) {
      Selector vague =
          new Selector.Tagged(all, Guard.Age.PRECISION, Set.of(ofYear ? "year" : "month"));
      Need calendar =
          new Need(ofYear ? Leaf.Ends.YEAR : Leaf.Ends.MONTH, need.key(), need.visits());
      Leaf finer =
          Leaf.instants(
              ops.selector(
                  finerThan(Guard.Age.BIRTH, ofYear ? Set.of("year") : Set.of("month", "year"))),
              ofYear ? Leaf.Clock.YEAR : Leaf.Clock.MONTH,
              Timelines.Extent.ALL);
      int narrowed =
          ops.add(new Op.Count(reads.rows(finer, births, false), ops.end(), ops.end(), 1));
      int kept = ops.keep(rows(new Pattern.Each(vague), calendar), ops.not(narrowed));
      parts.add(lessened(ops.add(new Op.Span(kept, ops.start(), ops.start())), need));
    }
    return ops.union(parts);
  }

  private static Selector finerThan(Selector births, Set<String> precisions) {
    return new Selector.Measured(births, new Measure.TagNotIn(Guard.Age.PRECISION, precisions));
  }

  private int test(Guard guard) {
    return switch (guard) {
      case Guard.Between _, Guard.Intervening _ ->
          throw new IllegalArgumentException("it needs two steps");
      case Guard.Around(Selector term, Guard.Count count, Range offsets) ->
          counted(
              count,
              n ->
                  ops.count(
                      reads.rows(leaf(term, extent(offsets, n), Need.NOTHING), guard, false),
                      offsets,
                      n));
      case Guard.Age age -> age(age);
      case Guard.Counted counted -> counted(counted.count(), n -> placed(counted, n));
      case Guard.During(Pattern spans, Anchor from, Range offsets) ->
          ops.inOrder(
              ops.plus(ops.edge(from), offsets.max()),
              ops.add(new Op.Cover(united(spans), ops.plus(ops.edge(from), offsets.min()), true)));
      case Guard.Timed timed -> timed(timed);
      case Guard.Some(Guard.Count count, List<Guard> guards) ->
          counted(count, n -> ops.add(new Op.Some(n, guards.stream().map(this::test).toList())));
    };
  }

  /**
   * @param atLeast gives the test for at least so many, one or more
   */
  private int counted(Guard.Count count, IntUnaryOperator atLeast) {
    int tally = Lowering.tally(count);
    int found = tally == 0 ? ops.add(new Op.Some(0, List.of())) : atLeast.applyAsInt(tally);
    return count.atLeast() ? found : ops.not(found);
  }

  private int timed(Guard.Timed guard) {
    int from = guard.relative() ? ops.start() : ops.fixed(0);
    int edge = ops.edge(guard.edge());
    return ops.add(
        new Op.Some(
            2,
            List.of(
                ops.inOrder(ops.plus(from, guard.range().min()), edge),
                ops.inOrder(edge, ops.plus(from, guard.range().max())))));
  }

  /** The limits that a guard's places put on one edge of what it counts. */
  private final class Limits {
    private final List<Integer> lows = new ArrayList<>();
    private final List<Integer> highs = new ArrayList<>();

    void add(int from, Range offsets) {
      if (offsets.min() > -FOREVER) {
        lows.add(ops.plus(from, offsets.min()));
      }
      if (offsets.max() < FOREVER) {
        highs.add(ops.plus(from, offsets.max()));
      }
    }

    boolean isOpen() {
      return lows.isEmpty() && highs.isEmpty();
    }

    int low() {
      return lows.isEmpty() ? ops.fixed(-FOREVER) : ops.extreme(true, lows);
    }

    int high() {
      return highs.isEmpty() ? ops.fixed(FOREVER) : ops.extreme(false, highs);
    }
  }

  private int placed(Guard.Counted guard, int atLeast) {
    Limits starts = new Limits();
    Limits ends = new Limits();
    for (Guard.Window window : guard.windows()) {
      (window.edge() == Anchor.START ? starts : ends)
          .add(ops.edge(window.from()), window.offsets());
    }
    for (Guard.Clip clip : guard.clips()) {
      int spans = united(clip.spans());
      int last = ops.add(new Op.Cover(spans, ops.start(), true));
      starts.lows.add(ops.add(new Op.Cover(spans, ops.start(), false)));
      starts.highs.add(last);
      if (clip.wholly()) {
        ends.highs.add(last);
      }
    }
    Leaf.Key key = Need.keyOf(guard.tally());
    Need need = new Need(ends.isOpen() ? Leaf.Ends.NONE : Leaf.Ends.OWN, key, guard.sameVisit());
    int term =
        guard.term() instanceof Pattern.Each(Selector selector)
            ? reads.rows(leaf(selector, extent(guard, atLeast), need), guard, false)
            : rows(guard.term(), need);
    Op.Count count = new Op.Count(term, starts.low(), starts.high(), atLeast);
    boolean countsRows = key == Leaf.Key.NONE || key == Leaf.Key.EVENT;
    return ops.add(
        countsRows && ends.isOpen() && !guard.sameVisit()
            ? count
            : new Op.NarrowCount(count, ends.low(), ends.high(), guard.sameVisit(), key));
  }

  private static Timelines.Extent extent(Guard.Counted guard, int atLeast) {
    boolean isAnywhere = guard.windows().isEmpty() && guard.clips().isEmpty() && !guard.sameVisit();
    return isAnywhere ? extent(Range.ALWAYS, atLeast) : Timelines.Extent.ALL;
  }

  private static Timelines.Extent extent(Range offsets, int tally) {
    if (tally == 1 && offsets.min() <= -FOREVER) {
      return Timelines.Extent.EARLIEST;
    }
    return tally == 1 && offsets.max() >= FOREVER ? Timelines.Extent.LATEST : Timelines.Extent.ALL;
  }

  /** The spans, with those that overlap as one. */
  int united(Pattern spans) {
    return ops.add(new Op.Join(rows(spans, new Need(Leaf.Ends.OF_SPANS, Leaf.Key.NONE, false)), 0));
  }

  private int age(Guard.Age age) {
    double years = Math.clamp(age.years(), -ANY_AGE, ANY_AGE);
    int floor = (int) Math.floor(years);
    int ceiling = (int) Math.ceil(years);
    int least =
        switch (age.comparison()) {
          case LESS, LESS_OR_EQUAL -> -ANY_AGE;
          case EQUAL, GREATER_OR_EQUAL -> ceiling;
          case GREATER -> floor + 1;
        };
    int most =
        switch (age.comparison()) {
          case LESS -> ceiling - 1;
          case EQUAL, LESS_OR_EQUAL -> floor;
          case GREATER, GREATER_OR_EQUAL -> ANY_AGE;
        };
    Leaf.Clock clock =
        age.turns() == Guard.Age.Turns.AT_TIME_OF_BIRTH ? Leaf.Clock.TIME : Leaf.Clock.BIRTH_RANK;
    Leaf births = Leaf.instants(ops.selector(Guard.Age.BIRTH), clock, Timelines.Extent.EARLIEST);
    int birth = ops.add(new Op.Find(reads.rows(births, age, false), ops.fixed(-FOREVER), 1));
    return ops.add(
        new Op.Some(
            2,
            List.of(
                ops.inOrder(ops.add(new Op.Birthday(birth, least, age.turns())), ops.start()),
                ops.inOrder(
                    ops.plus(ops.start(), 1),
                    ops.add(new Op.Birthday(birth, most + 1, age.turns()))))));
  }

  Leaf leaf(Selector selector, Timelines.Extent extent, Need need) {
    Leaf.Clock clock = byDay ? Leaf.Clock.DATE : Leaf.Clock.TIME;
    return new Leaf(ops.selector(selector), clock, extent, need.ends(), need.key(), need.visits());
  }
}
