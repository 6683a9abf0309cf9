package org.halvern.match.wire;

import com.carrotsearch.hppc.LongArrayList;
import org.halvern.match.eval.Rows;
import org.halvern.match.eval.Scratch;
import org.halvern.model.Keys;

/**
 * The runs of cells in which a site was active, as {@link RecordSteps}. A run is its distance from
 * the one before, tagged with how much longer it is than its reach. A long one has that in a second
 * step.
 *
 * <p>Once read, a stretch is its lane, its first cell and its length, in one number.
 */
public final class StretchSteps {
  static final int TAGS = 4;
  private static final int LONG = TAGS - 1;

  private static final int CELL_BITS = 26;
  private static final long CELL_MASK = (1L << CELL_BITS) - 1;
  private static final long CELL_BIAS = 1L << (CELL_BITS - 1);

  private StretchSteps() {}

  /** Those that cover some instants, each with {@code reach} seconds after it. */
  public static RecordSteps of(Rows active, long reach, int lanes, Scratch scratch) {
    long[] firsts = scratch.longs(active.size);
    long[] lasts = scratch.longs(active.size);
    int runs = join(active, reach, firsts, lasts);
    firsts[runs] = Long.MAX_VALUE;
    // A long run has two instants or more.
    long[] steps = scratch.longs(active.size);
    int[] ends = new int[lanes];
    for (int lane = 0, run = 0, at = 0; lane < lanes; lane++) {
      long limit = Keys.of(lane, Keys.NEVER) >> Weeks.CELL_SHIFT;
      long distance =
          ByteSink.zigzag(firsts[run] - (Keys.of(lane, Weeks.ORIGIN) >> Weeks.CELL_SHIFT));
      for (; firsts[run] <= limit; run++) {
        long longer = lasts[run] - firsts[run] - Weeks.cellOf(reach);
        steps[at] = RecordSteps.of(distance, Math.min((int) longer, LONG));
        steps[at + 1] = RecordSteps.of(longer - LONG, 0);
        at += 2 + (int) ((longer - LONG) >> 63);
        distance = firsts[run + 1] - lasts[run] - 2;
      }
      ends[lane] = at;
    }
    return new RecordSteps(steps, ends, TAGS);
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
      count -= (RecordSteps.tag(steps.all()[at]) + 1) / TAGS;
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
      int isLong = (tag + 1) / TAGS;
      long length = Weeks.cellOf(reach) + tag + (RecordSteps.distance(numbers[at + 1]) & -isLong);
      at += 1 + isLong;
      numbers[count++] = (cell << CELL_BITS) + length;
      cell += length + 2 + RecordSteps.distance(numbers[at]);
    }
    list.elementsCount = count;
  }

  /** A <em>place</em> is a lane above a cell. */
  public static long firstPlace(long stretch) {
    return stretch >>> CELL_BITS;
  }

  public static long lastPlace(long stretch) {
    return firstPlace(stretch) + (stretch & CELL_MASK);
  }

  public static int laneOf(long place) {
    return (int) (place >>> CELL_BITS);
  }

  public static int cellOf(long place) {
    return (int) ((place & CELL_MASK) - CELL_BIAS);
  }
}
