package org.halvern.match.eval;

import com.carrotsearch.hppc.procedures.IntIntProcedure;
import com.carrotsearch.hppc.sorting.IndirectSort;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.halvern.match.plan.Op;
import org.halvern.model.Cancellation;
import org.halvern.model.Keys;

/**
 * The counted rows that lie within one step's limits, and then the next step's. Each side of the
 * box moves along the rows in its own order, so a step costs only the rows that a side passes.
 */
final class SlidingBox {
  /** How often each side may pass each row, besides what a search would cost. */
  private static final int FREE_PASSES = 4;

  private final Rows among;
  private final List<Op.Limit> limits;
  private final List<Column> times;
  private final IntIntProcedure changes;
  private final Scratch scratch;
  private final Map<Measure, Axis> axes = new HashMap<>();

  /** By row, how many sides it lies beyond. */
  private final int[] beyond;

  /** One edge of the rows whose edge is a date end, or of the others. */
  private record Measure(boolean ofEnd, boolean ofDateEnds, boolean byClock) {}

  /**
   * @param changes is told of a row with 1 as it enters the box, and with -1 as it leaves
   */
  SlidingBox(
      Rows among,
      List<Op.Limit> limits,
      List<Column> times,
      IntIntProcedure changes,
      Scratch scratch) {
    this.among = among;
    this.limits = limits;
    this.times = times;
    this.changes = changes;
    this.scratch = scratch;
    beyond = new int[among.size];
  }

  /**
   * Moves the box to each step. Returns false if it gave up.
   *
   * @param costOfSearch for one step, in rows
   */
  boolean visit(Rows steps, int costOfSearch, IntConsumer visitor) {
    List<Side> sides = sides(steps);
    long movesLeft =
        (long) FREE_PASSES * sides.size() * among.size
            + (long) steps.size * Math.min(costOfSearch, among.size);
    for (int step : tour(steps.size)) {
      Cancellation.check();
      for (Side side : sides) {
        movesLeft -= side.moveTo(step);
      }
      if (movesLeft < 0) {
        return false;
      }
      visitor.accept(step);
    }
    return true;
  }

  /**
   * An order in which the sides move little: by the first limit, and within each block by the last,
   * which may count from the step's other edge. Steps whose limits go by clocks come apart.
   */
  private int[] tour(int steps) {
    if (times.isEmpty()) {
      return IntStream.range(0, steps).toArray();
    }
    scratch.charge(2L * steps);
    int[] kinds = new int[steps];
    for (Column time : times) {
      Arrays.setAll(
          kinds, step -> 2 * kinds[step] + (Datings.isDateEnd(time.dating(step)) ? 1 : 0));
    }
    int[] order = sorted(IntStream.range(0, steps).toArray(), kinds, times.getFirst());
    int block = (int) Math.sqrt(steps) + 1;
    for (int from = 0; from < steps; from += block) {
      int[] part = Arrays.copyOfRange(order, from, Math.min(steps, from + block));
      System.arraycopy(sorted(part, kinds, times.getLast()), 0, order, from, part.length);
    }
    return order;
  }

  private static int[] sorted(int[] steps, int[] kinds, Column time) {
    return IndirectSort.mergesort(
        steps,
        (one, other) ->
            kinds[one] != kinds[other]
                ? Integer.compare(kinds[one], kinds[other])
                : Long.compare(time.get(one), time.get(other)));
  }

  /** Two keep to the step's patient. The others compare as {@link Datings#inOrder} does. */
  private List<Side> sides(Rows steps) {
    List<Side> sides = new ArrayList<>();
    for (int i = 0; i < limits.size(); i++) {
      boolean ofEnd = limits.get(i).ofEnd();
      boolean high = limits.get(i).high();
      Column time = times.get(i);
      long none = high ? Long.MAX_VALUE : Long.MIN_VALUE;
      IntToLongFunction clock = step -> Datings.clock(time.get(step), time.dating(step));
      sides.add(
          new Side(
              new Measure(ofEnd, false, false),
              high,
              step -> Datings.isDateEnd(time.dating(step)) ? none : time.get(step)));
      if (time.datings() != null) {
        sides.add(
            new Side(
                new Measure(ofEnd, false, true),
                high,
                step -> Datings.isDateEnd(time.dating(step)) ? clock.applyAsLong(step) : none));
      }
      if (ofEnd && among.datings != null) {
        sides.add(new Side(new Measure(true, true, true), high, clock));
      }
    }
    var starts = new Measure(false, false, false);
    sides.add(new Side(starts, false, step -> Keys.origin(steps.starts[step]) - Keys.HALF_LANE));
    sides.add(new Side(starts, true, step -> Keys.origin(steps.starts[step]) + Keys.HALF_LANE - 1));
    return sides;
  }

  /** The rows of a measure, in its order. */
  private final class Axis {
    final long[] values = new long[among.size];
    final int[] rows;

    Axis(Measure measure) {
      scratch.charge(2L * among.size);
      long[] instants = measure.ofEnd ? among.endsOrStarts() : among.starts;
      for (int row = 0; row < among.size; row++) {
        long dating = measure.ofEnd ? among.endDating(row) : among.startDating(row);
        values[row] = measure.byClock ? Datings.clock(instants[row], dating) : instants[row];
      }
      rows =
          IndirectSort.mergesort(
              IntStream.range(0, among.size)
                  .filter(
                      row ->
                          (measure.ofEnd && Datings.isDateEnd(among.endDating(row)))
                              == measure.ofDateEnds)
                  .toArray(),
              (one, other) -> Long.compare(values[one], values[other]));
    }
  }

  /** It begins before all rows of its axis. */
  private final class Side {
    private final Axis axis;
    private final boolean high;
    private final IntToLongFunction limit;
    private int passed;

    Side(Measure measure, boolean high, IntToLongFunction limit) {
      this.axis = axes.computeIfAbsent(measure, Axis::new);
      this.high = high;
      this.limit = limit;
      for (int row : axis.rows) {
        beyond[row] += high ? 1 : 0;
      }
    }

    /** Returns how many rows it passed. */
    int moveTo(int step) {
      long place = limit.applyAsLong(step);
      int before = passed;
      for (; passed < axis.rows.length && isBehind(passed, place); passed++) {
        cross(axis.rows[passed], high);
      }
      for (; passed > 0 && !isBehind(passed - 1, place); passed--) {
        cross(axis.rows[passed - 1], !high);
      }
      return Math.abs(passed - before);
    }

    private boolean isBehind(int at, long place) {
      long value = axis.values[axis.rows[at]];
      return high ? value <= place : value < place;
    }

    private void cross(int row, boolean inwards) {
      if (inwards ? --beyond[row] == 0 : beyond[row]++ == 0) {
        changes.apply(row, inwards ? 1 : -1);
      }
    }
  }
}
