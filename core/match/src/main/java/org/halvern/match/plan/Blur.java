package org.halvern.match.plan;

import static org.halvern.model.Times.FOREVER;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.halvern.model.query.Guard;
import org.halvern.model.query.Range;

/**
 * Operators for times that are blurred to cells. Such times keep their order, but a distance is
 * good only to a cell. So a <em>sure</em> match must hold with every window a cell narrower, and
 * every negated one a cell wider; a <em>possible</em> match the other way round.
 */
public final class Blur {
  /** With windows of fewer cells than this, too many verdicts would hang on an edge. */
  private static final int CELLS_PER_WINDOW_SHIFT = 5;

  private static final int SMALLEST_CELL_SHIFT = 14;
  private static final int LARGEST_CELL_SHIFT = 18;
  private static final int SURE_SHARE_SHIFT = 4;

  private final List<Op> ops;

  /** More than blurring can change a distance by. */
  private final long slack;

  private final Map<Integer, Integer> bounds = new HashMap<>();
  private final Program program;
  private final List<Integer> sure;
  private final List<Integer> possible;

  public Blur(Program exact, List<Integer> roots, int cellShift) {
    ops = new ArrayList<>(exact.ops());
    slack = (1L << cellShift) + sureSeconds(cellShift);
    sure = roots.stream().map(root -> bound(root, false)).toList();
    possible = roots.stream().map(root -> bound(root, true)).toList();
    program = new Program(exact.selectors(), exact.leaves(), exact.uses(), List.copyOf(ops));
  }

  /**
   * The size of the cells that a chain's times can be blurred to, as a power of 2, or 0. A window
   * may end next to its step, since blurring keeps order. Every other edge must be far.
   */
  static int cellShift(Chain chain) {
    List<Range> windows = new ArrayList<>(List.of(new Range(0, chain.maxSeconds())));
    for (Chain.Step step : chain.steps()) {
      windows.add(step.gap());
      for (Guard guard : step.guards()) {
        if (guard instanceof Guard.Around around) {
          windows.add(around.offsets());
        } else if (!(guard instanceof Guard.Between)) {
          return 0;
        }
      }
    }
    long nearest = FOREVER;
    for (Range window : windows) {
      boolean openedByOrder = window.min() == 0 || window.min() == 1;
      boolean closedByOrder = window.max() == 0 || window.max() == -1;
      nearest = Math.min(nearest, openedByOrder ? FOREVER : Math.abs(window.min()));
      nearest = Math.min(nearest, closedByOrder ? FOREVER : Math.abs(window.max()));
      nearest =
          Math.min(nearest, openedByOrder && closedByOrder ? FOREVER : window.max() - window.min());
    }
    int shift =
        Long.SIZE - 1 - Long.numberOfLeadingZeros(Math.max(1, nearest)) - CELLS_PER_WINDOW_SHIFT;
    return chain.isSimple() && shift >= SMALLEST_CELL_SHIFT
        ? Math.min(shift, LARGEST_CELL_SHIFT)
        : 0;
  }

  /** A blurred time is in its cell, and at most this long after the true one. */
  public static long sureSeconds(int cellShift) {
    return 1L << (cellShift - SURE_SHARE_SHIFT);
  }

  public Program program() {
    return program;
  }

  /** For each root, rows that are all true; likewise rows that include all true. */
  public List<Integer> sure() {
    return sure;
  }

  public List<Integer> possible() {
    return possible;
  }

  /**
   * With {@code upper}: no fewer rows, no earlier a time, and a pass wherever the truth has one.
   */
  private int bound(int op, boolean upper) {
    int key = 2 * op + (upper ? 1 : 0);
    Integer known = bounds.get(key);
    if (known == null) {
      ops.add(bound(ops.get(op), upper));
      known = ops.size() - 1;
      bounds.put(key, known);
    }
    return known;
  }

  private Op bound(Op op, boolean upper) {
    return switch (op) {
      case Op.Select select -> new Op.Select(select.leaf(), select.use(), upper);
      case Op.Own _, Op.Fixed _ -> op;
      case Op.Keep keep -> new Op.Keep(bound(keep.of(), upper), bound(keep.test(), upper));
      // The only ends here are those that an ALL WITHIN carries forwards, where later is better.
      case Op.Span span ->
          new Op.Span(bound(span.of(), upper), span.start(), bound(span.end(), upper));
      case Op.Instants instants -> new Op.Instants(bound(instants.of(), upper));
      case Op.Plus(int time, long seconds) ->
          new Op.Plus(
              bound(time, upper),
              Math.abs(seconds) == 1 ? seconds : seconds + (upper ? slack : -slack));
      case Op.Extreme extreme ->
          new Op.Extreme(
              extreme.greatest(), extreme.of().stream().map(time -> bound(time, upper)).toList());
      case Op.Find(int among, int from, int n) ->
          new Op.Find(bound(among, upper == (n < 0)), bound(from, upper), n);
      case Op.FindEnd(int among, int low, int high, boolean greatest) when greatest ->
          new Op.FindEnd(bound(among, upper), bound(low, !upper), bound(high, upper), true);
      case Op.InOrder order ->
          new Op.InOrder(bound(order.earlier(), !upper), bound(order.later(), upper));
      case Op.Count(int among, int low, int high, int atLeast) ->
          new Op.Count(bound(among, upper), bound(low, !upper), bound(high, upper), atLeast);
      case Op.Not not -> new Op.Not(bound(not.test(), !upper));
      case Op.Union _,
          Op.Join _,
          Op.FindEnd _,
          Op.Cover _,
          Op.Birthday _,
          Op.NarrowCount _,
          Op.Some _ ->
          throw new IllegalArgumentException("only a plain chain can be blurred");
    };
  }
}
