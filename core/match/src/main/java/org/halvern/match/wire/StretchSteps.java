package org.halvern.match.wire;

import com.carrotsearch.hppc.LongArrayList;
import org.halvern.match.eval.Rows;
import org.halvern.match.eval.Scratch;
import org.halvern.match.eval.Sweeps;
import org.halvern.model.Keys;
import org.jspecify.annotations.Nullable;

/**
 * The runs of cells in which a site was active, as {@link RecordSteps}. A run is its distance from
 * the one before, tagged with how much longer it is than its reach, and with whether it lacks a
 * key. A long one has its length in a second step.
 *
 * <p>Once read, a stretch is its lane, its first cell, its length and that lack, in one number.
 */
public final class StretchSteps {
  private static final int LONG = 3;
  private static final int KEYLESS = LONG + 1;

  private static final int CELL_BITS = 26;
  private static final long CELL_MASK = (1L << CELL_BITS) - 1;
  private static final long CELL_BIAS = 1L << (CELL_BITS - 1);

  private StretchSteps() {}

  /**
   * Those that cover some instants, each with {@code reach} seconds after it.
   *
   * @param keys some of those, or null for all
   */
  public static RecordSteps of(
      Rows active, @Nullable Rows keys, long reach, int lanes, Scratch scratch) {
    long[] firsts = scratch.longs(active.size);
    long[] lasts = scratch.longs(active.size);
    int runs = join(active, reach, firsts, lasts);
    firsts[runs] = Long.MAX_VALUE;
    // A long run has two instants or more.
    long[] steps = scratch.longs(active.size);
    int[] ends = new int[lanes];
    for (int lane = 0, run = 0, at = 0, key = 0; lane < lanes; lane++) {
      long limit = Keys.of(lane, Keys.NEVER) >> Weeks.CELL_SHIFT;
      long distance =
          ByteSink.zigzag(firsts[run] - (Keys.of(lane, Weeks.ORIGIN) >> Weeks.CELL_SHIFT));
      for (; firsts[run] <= limit; run++) {
        long longer = lasts[run] - firsts[run] - Weeks.cellOf(reach);
        steps[at] = RecordSteps.of(distance, Math.min((int) longer, LONG));
        if (keys != null) {
          key = Sweeps.advance(keys.starts, keys.size, key, firsts[run] << Weeks.CELL_SHIFT);
          steps[at] += KEYLESS & ((lasts[run] - (keys.starts[key] >> Weeks.CELL_SHIFT)) >> 63);
        }
        steps[at + 1] = RecordSteps.of(longer - LONG, 0);
        at += 2 + (int) ((longer - LONG) >> 63);
        distance = firsts[run + 1] - lasts[run] - 2;
      }
      ends[lane] = at;
    }
    return new RecordSteps(steps, ends, keys == null ? KEYLESS : 2 * KEYLESS);
  }

  private static int join(Rows active, long reach, long[] firsts, long[] lasts) {
    long[] keys = active.starts;
    int runs = 0;
    long last = -Keys.SENTINEL;
    for (int row = 0; row < active.size; row++) {
      long first = keys[row] >> Weeks.CELL_SHIFT;
      firsts[runs] = first;
      runs += (int) ((last + 1 - first) >>> 63);
      lasts[runs - 1] = last = (keys[row] + reach) >> Weeks.CELL_SHIFT;
    }
    return runs;
  }

  public static int count(RecordSteps steps) {
    int size = steps.start(steps.ends().length);
    int count = size;
    for (int at = 0; at < size; at++) {
      count -= ((RecordSteps.tag(steps.all()[at]) & LONG) + 1) / KEYLESS;
    }
    return count;
  }

  /** Adds a record's stretches to the list. */
  public static void read(
      StepReader code,
      ByteSource record,
      int lane,
      long reach,
      LongArrayList list,
      Scratch scratch) {
    int count = list.size();
    code.read(record, list, scratch);
    long[] numbers = list.buffer;
    long cell =
        ((long) lane << CELL_BITS)
            + CELL_BIAS
            + Weeks.cellOf(Weeks.ORIGIN)
            + ByteSource.unzigzag(RecordSteps.distance(numbers[count]));
    for (int at = count; at < list.size(); ) {
      int tag = RecordSteps.tag(numbers[at]);
      int isLong = ((tag & LONG) + 1) / KEYLESS;
      long length =
          Weeks.cellOf(reach) + (tag & LONG) + (RecordSteps.distance(numbers[at + 1]) & -isLong);
      at += 1 + isLong;
      numbers[count++] = (cell << CELL_BITS) + 2 * length + tag / KEYLESS;
      cell += length + 2 + RecordSteps.distance(numbers[at]);
    }
    list.elementsCount = count;
  }

  /** A <em>place</em> is a lane above a cell. */
  public static long firstPlace(long stretch) {
    return stretch >>> CELL_BITS;
  }

  public static long lastPlace(long stretch) {
    return firstPlace(stretch) + ((stretch & CELL_MASK) >>> 1);
  }

  /** Or else -1. */
  public static long lastPlaceIfKeyed(long stretch) {
    return lastPlace(stretch) | -(stretch & 1);
  }

  public static int laneOf(long place) {
    return (int) (place >>> CELL_BITS);
  }

  public static int cellOf(long place) {
    return (int) ((place & CELL_MASK) - CELL_BIAS);
  }
}
