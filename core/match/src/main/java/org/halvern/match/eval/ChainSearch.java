package org.halvern.match.eval;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.halvern.match.plan.Op;
import org.halvern.model.Keys;

/**
 * The earliest match that each patient of a batch has of some {@link Op.Condition}s.
 *
 * <p>Each condition has a cursor in its instants. One that fails says how late some step must be at
 * least, and the search goes on from that step. So cursors only move forwards, and the work is at
 * worst linear in the instants. Unlike a sweep, it ends at the first match, and jumps over most of
 * what cannot be in one.
 */
final class ChainSearch {
  /**
   * @param step the condition that added the step that this is about; {@code previous}, the step
   *     before
   */
  @SuppressWarnings("ArrayRecordComponent") // Two are equal only with the very same instants.
  private record Demand(
      Op.Rule rule, long[] keys, int size, long min, long max, int tally, int step, int previous) {}

  private final Demand[] demands;
  private final Scratch scratch;

  /** For each patient with a match, a cursor for each condition. */
  private final long[] cursors;

  /** Where those matches end. */
  final Rows ends;

  /** The stages of attrition read the same instants through operators of their own. */
  private final List<ChainSearch> continuations = new ArrayList<>(1);

  /** Of no condition. */
  ChainSearch(Scratch scratch) {
    this(new Demand[0], scratch, new long[0], Rows.NONE);
  }

  private ChainSearch(Demand[] demands, Scratch scratch, long[] cursors, Rows ends) {
    this.demands = demands;
    this.scratch = scratch;
    this.cursors = cursors;
    this.ends = ends;
  }

  boolean isHopeless() {
    return demands.length > 0 && ends.size == 0;
  }

  Rows starts() {
    long[] starts = scratch.longs(ends.size);
    for (int match = 0; match < ends.size; match++) {
      starts[match] = demands[0].keys[(int) cursors[match * demands.length]];
    }
    return new Rows(starts, ends.size);
  }

  /** With one more condition, under which no match is earlier. So it goes on from these. */
  ChainSearch and(Op.Condition condition, Rows among) {
    int last = demands.length;
    boolean isStep = condition.rule() == Op.Rule.STEP;
    Demand demand =
        new Demand(
            condition.rule(),
            among.starts,
            among.size,
            condition.offsets().min(),
            condition.offsets().max(),
            condition.tally(),
            isStep ? last : demands[last - 1].step,
            last == 0 ? -1 : isStep ? demands[last - 1].step : demands[last - 1].previous);
    for (ChainSearch known : continuations) {
      if (known.demands[last].equals(demand)) {
        return known;
      }
    }
    Demand[] all = Arrays.copyOf(demands, last + 1);
    all[last] = demand;
    continuations.add(last == 0 ? begin(all) : goOn(all));
    return continuations.getLast();
  }

  private ChainSearch begin(Demand[] all) {
    long[] keys = all[0].keys;
    int size = all[0].size;
    int most = size == 0 ? 0 : Keys.lane(keys[size - 1]) + 1;
    long[] firstRows = scratch.longs(most);
    int count = 0;
    for (int row = 0, lastLane = -1; row < size; row++) {
      int lane = Keys.lane(keys[row]);
      firstRows[count] = row;
      count += (lastLane - lane) >>> 31;
      lastLane = lane;
    }
    long[] firsts = scratch.longs(count);
    for (int match = 0; match < count; match++) {
      firsts[match] = keys[(int) firstRows[match]];
    }
    return new ChainSearch(all, scratch, firstRows, new Rows(firsts, count));
  }

  private ChainSearch goOn(Demand[] all) {
    int last = demands.length;
    Demand added = all[last];
    long[] moved = scratch.longs(ends.size * all.length);
    long[] newEnds = scratch.longs(ends.size);
    long[] lastStep = all[added.step].keys;
    int count = 0;
    for (int match = 0, row = 0; match < ends.size; match++) {
      long origin = Keys.origin(ends.starts[match]);
      int base = count * all.length;
      System.arraycopy(cursors, match * last, moved, base, last);
      moved[base + last] = row;
      boolean matches = settle(all, moved, base, origin - Keys.NEVER, origin + Keys.NEVER);
      row = (int) moved[base + last];
      newEnds[count] = lastStep[(int) moved[base + added.step]];
      count += matches ? 1 : 0;
    }
    return new ChainSearch(all, scratch, moved, new Rows(newEnds, count));
  }

  /**
   * Moves one patient's cursors, which meet all but the last demand, until they meet that too. None
   * passes the first key of the next patient.
   */
  private static boolean settle(Demand[] demands, long[] cursors, int base, long dawn, long dusk) {
    for (int at = demands.length - 1; at < demands.length; ) {
      Demand demand = demands[at];
      long[] keys = demand.keys;
      int cursor = (int) cursors[base + at];
      int step = demand.step;
      long time =
          timeOf(demands, cursors, base, demand.rule == Op.Rule.STEP ? demand.previous : step);
      // How late the step must be at least, for this demand to hold.
      long least;
      switch (demand.rule) {
        case STEP -> {
          cursor = Sweeps.advance(keys, demand.size, cursor, Math.min(time + demand.min, dusk));
          step = demand.previous;
          least = keys[cursor] > dusk ? dusk : keys[cursor] - demand.max;
        }
        case NEAR -> {
          cursor =
              Sweeps.advance(keys, demand.size, cursor, Math.clamp(time + demand.min, dawn, dusk));
          long nth = keys[Math.min(cursor + demand.tally - 1, demand.size)];
          least = nth > dusk ? dusk : nth - demand.max;
        }
        case NOT_NEAR -> {
          cursor =
              Sweeps.advance(
                  keys, demand.size, cursor, Math.clamp(time + demand.max + 1, dawn, dusk));
          long nth = cursor < demand.tally ? dawn : keys[cursor - demand.tally];
          least = nth <= dawn ? dawn : nth - demand.min + 1;
        }
        case BETWEEN -> {
          cursor =
              Sweeps.advance(
                  keys, demand.size, cursor, timeOf(demands, cursors, base, demand.previous) + 1);
          least = Math.min(keys[Math.min(cursor + demand.tally - 1, demand.size)], dusk) + 1;
        }
        case NOT_BETWEEN -> {
          cursor = Sweeps.advance(keys, demand.size, cursor, time);
          step = demand.previous;
          time = timeOf(demands, cursors, base, step);
          least = cursor < demand.tally ? dawn : keys[cursor - demand.tally];
        }
        case WITHIN -> {
          least = time - demand.max;
          step = 0;
          time = timeOf(demands, cursors, base, step);
        }
        default -> throw new IllegalArgumentException("no such rule");
      }
      cursors[base + at] = cursor;
      if (least <= time) {
        at++;
        continue;
      }
      if (least >= dusk) {
        return false;
      }
      Demand late = demands[step];
      int later = Sweeps.advance(late.keys, late.size, (int) cursors[base + step] + 1, least);
      if (late.keys[later] > dusk) {
        return false;
      }
      cursors[base + step] = later;
      at = Math.max(1, step);
    }
    return true;
  }

  private static long timeOf(Demand[] demands, long[] cursors, int base, int step) {
    return demands[step].keys[(int) cursors[base + step]];
  }
}
