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
  /** What the searches of one evaluator share. */
  static final class Setting {
    private final Scratch scratch;

    /** Whether some search was wanted again after another had taken over its cursors. */
    private boolean copiesCursors;

    /** Lanes whose number here is not above {@link #floor} go no further. It may be empty. */
    int[] heights = {};

    int floor;

    Setting(Scratch scratch) {
      this.scratch = scratch;
    }
  }

  /** A condition with its instants, and each lane's cursor among them. */
  private static final class Demand {
    final Op.Condition condition;
    final Rows among;
    final long[] keys;
    final int size;
    final long min;
    final long max;
    final long[] cursors;
    final int number;

    /** The step that this is about, which may be itself, and the step before that. */
    final Demand step;

    final Demand previous;

    Demand(Op.Condition condition, Rows among, long[] cursors, Demand[] earlier, int number) {
      this.condition = condition;
      this.among = among;
      this.cursors = cursors;
      this.number = number;
      keys = among.starts;
      size = among.size;
      min = condition.offsets().min();
      max = condition.offsets().max();
      boolean isStep = condition.rule() == Op.Rule.STEP;
      step = isStep ? this : earlier[number - 1].step;
      previous =
          number == 0 ? this : isStep ? earlier[number - 1].step : earlier[number - 1].previous;
    }

    @SuppressWarnings("ReferenceEquality") // It must have those very instants.
    boolean is(Op.Condition other, Rows instants) {
      return keys == instants.starts
          && condition.rule() == other.rule()
          && condition.tally() == other.tally()
          && condition.offsets().equals(other.offsets());
    }

    long time(int lane) {
      return keys[(int) cursors[lane]];
    }

    /** Moves the lane's cursor to the first key that is not below the one sought. */
    int advance(int lane, long sought) {
      int cursor = Sweeps.advance(keys, size, (int) cursors[lane], sought);
      cursors[lane] = cursor;
      return cursor;
    }

    /** The last of as many keys from the cursor on as the condition counts. */
    long nthFrom(int cursor) {
      return keys[Math.min(cursor + condition.tally() - 1, size)];
    }

    long nthBefore(int cursor, long orElse) {
      return cursor < condition.tally() ? orElse : keys[cursor - condition.tally()];
    }
  }

  private final Setting setting;
  private Demand[] demands;

  /** Whether a continuation has moved its cursors. */
  private boolean isSpent;

  /** Where the matches end. */
  final Rows ends;

  /** The stages of attrition read the same instants through operators of their own. */
  private final List<ChainSearch> continuations = new ArrayList<>(1);

  /** Of no condition. */
  ChainSearch(Setting setting) {
    this(setting, new Demand[0], Rows.NONE);
  }

  private ChainSearch(Setting setting, Demand[] demands, Rows ends) {
    this.setting = setting;
    this.demands = demands;
    this.ends = ends;
  }

  boolean isHopeless() {
    return demands.length > 0 && ends.size == 0;
  }

  Rows starts() {
    restoreCursors();
    long[] starts = setting.scratch.longs(ends.size);
    for (int match = 0; match < ends.size; match++) {
      starts[match] = demands[0].time(Keys.lane(ends.starts[match]));
    }
    return new Rows(starts, ends.size);
  }

  /** With one more condition, under which no match is earlier. So it goes on from these. */
  ChainSearch and(Op.Condition condition, Rows among) {
    for (ChainSearch known : continuations) {
      if (known.demands[demands.length].is(condition, among)) {
        return known;
      }
    }
    restoreCursors();
    continuations.add(goOn(condition, among, setting.heights));
    return continuations.getLast();
  }

  private void restoreCursors() {
    if (isSpent) {
      ChainSearch again = new ChainSearch(setting);
      for (Demand demand : demands) {
        again = again.goOn(demand.condition, demand.among, new int[0]);
      }
      demands = again.demands;
      isSpent = false;
      setting.copiesCursors = true;
    }
  }

  private static int lanesUpTo(Rows rows) {
    return rows.size == 0 ? 0 : Keys.lane(rows.starts[rows.size - 1]) + 1;
  }

  private ChainSearch begin(Op.Condition condition, Rows among) {
    long[] keys = among.starts;
    int lanes = lanesUpTo(among);
    long[] firstRows = setting.scratch.longs(lanes);
    Arrays.fill(firstRows, 0, lanes, among.size);
    for (int row = among.size - 1; row >= 0; row--) {
      firstRows[Keys.lane(keys[row])] = row;
    }
    long[] firsts = setting.scratch.longs(lanes);
    int count = 0;
    for (int lane = 0; lane < lanes; lane++) {
      firsts[count] = keys[(int) firstRows[lane]];
      count += ((int) firstRows[lane] - among.size) >>> 31;
    }
    Demand[] first = {new Demand(condition, among, firstRows, demands, 0)};
    return new ChainSearch(setting, first, new Rows(firsts, count));
  }

  private ChainSearch goOn(Op.Condition condition, Rows among, int[] heights) {
    int last = demands.length;
    if (last == 0) {
      return begin(condition, among);
    }
    int lanes = lanesUpTo(ends);
    Demand[] all = Arrays.copyOf(demands, last + 1);
    isSpent = !setting.copiesCursors;
    for (int at = 0; !isSpent && at < last; at++) {
      long[] cursors = setting.scratch.longs(lanes);
      System.arraycopy(all[at].cursors, 0, cursors, 0, lanes);
      all[at] = new Demand(all[at].condition, all[at].among, cursors, all, at);
    }
    Demand added = new Demand(condition, among, setting.scratch.longs(lanes), all, last);
    all[last] = added;
    long[] newEnds = setting.scratch.longs(ends.size);
    int count = 0;
    long row = 0;
    for (int match = 0; match < ends.size; match++) {
      int lane = Keys.lane(ends.starts[match]);
      if (lane >= heights.length || heights[lane] > setting.floor) {
        added.cursors[lane] = row;
        boolean matches = settle(all, lane);
        row = added.cursors[lane];
        newEnds[count] = added.step.time(lane);
        count += matches ? 1 : 0;
      }
    }
    return new ChainSearch(setting, all, new Rows(newEnds, count));
  }

  /**
   * Moves one lane's cursors, which meet all but the last demand, until they meet that too. None
   * passes the first key of the next lane.
   */
  private static boolean settle(Demand[] demands, int lane) {
    long dawn = Keys.of(lane, -Keys.NEVER);
    long dusk = Keys.of(lane, Keys.NEVER);
    int at = demands.length - 1;
    // Of the latest step before that demand.
    long time = demands[at - 1].step.time(lane);
    while (at < demands.length) {
      Demand demand = demands[at++];
      Op.Rule rule = demand.condition.rule();
      Demand late;
      long least;
      if (rule == Op.Rule.STEP) {
        long next = demand.keys[demand.advance(lane, Math.min(time + demand.min, dusk))];
        if (next > dusk) {
          return false;
        }
        late = demand.previous;
        least = next - demand.max;
        if (least <= time) {
          time = next;
          continue;
        }
      } else {
        late =
            rule == Op.Rule.NOT_BETWEEN
                ? demand.previous
                : rule == Op.Rule.WITHIN ? demands[0] : demand.step;
        least = leastFor(demand, lane, time, dawn, dusk);
        if (least <= late.time(lane)) {
          continue;
        }
      }
      // A step that moves draws those before it along.
      for (; ; late = late.previous) {
        time = late.keys[late.advance(lane, Math.min(least, dusk))];
        if (time > dusk) {
          return false;
        }
        least = time - late.max;
        if (late.number == 0 || least <= late.previous.time(lane)) {
          break;
        }
      }
      at = late.number + 1;
    }
    return true;
  }

  /** How late a guard needs a step to be at least, if its own step is at the time. */
  private static long leastFor(Demand guard, int lane, long time, long dawn, long dusk) {
    return switch (guard.condition.rule()) {
      case NEAR -> {
        long nth = guard.nthFrom(guard.advance(lane, Math.clamp(time + guard.min, dawn, dusk)));
        yield nth > dusk ? dusk : nth - guard.max;
      }
      case NOT_NEAR -> {
        int past = guard.advance(lane, Math.clamp(time + guard.max + 1, dawn, dusk));
        long nth = guard.nthBefore(past, dawn);
        yield nth <= dawn ? dawn : nth - guard.min + 1;
      }
      case BETWEEN -> guard.nthFrom(guard.advance(lane, guard.previous.time(lane) + 1)) + 1;
      case NOT_BETWEEN -> guard.nthBefore(guard.advance(lane, time), dawn);
      case WITHIN -> time - guard.max;
      case STEP -> throw new IllegalArgumentException("it is no guard");
    };
  }
}
