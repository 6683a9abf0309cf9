package org.halvern.match.merge;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import org.halvern.match.eval.Rows;
import org.halvern.match.eval.Scratch;
import org.halvern.match.wire.ByteSource;
import org.halvern.match.wire.Layers;
import org.halvern.match.wire.Weeks;

/** Finds where two sites' stretches meet, in a batch. A site's own stretches never meet. */
final class Interleaving {
  // A stretch is its lane, its first cell and its length, in one number.
  private static final int CELL_BITS = 26;
  private static final long CELL_MASK = (1L << CELL_BITS) - 1;
  private static final long CELL_BIAS = 1L << (CELL_BITS - 1);

  /** Is told the weeks that hold each of a lane's instants within reach of another site's. */
  interface Meetings {
    void accept(int lane, IntArrayList weeks);
  }

  private final long reach;
  private final Layers stretches;
  private final IntArrayList runs = new IntArrayList();

  Interleaving(long reach, Scratch scratch) {
    this.reach = reach;
    stretches = new Layers(scratch);
  }

  void startBatch() {
    stretches.clear();
  }

  /** Reads a record's stretches. Lanes come in order. */
  void add(int lane, ByteSource record) {
    skip(record);
    int count = runs.size() / 2;
    LongArrayList list = stretches.next(lane, count);
    long origin = ((long) lane << CELL_BITS) + CELL_BIAS;
    long[] packed = list.buffer;
    int[] cells = runs.buffer;
    for (int run = 0, at = list.size(); run < count; run++) {
      packed[at + run] =
          ((origin + cells[2 * run]) << CELL_BITS) + cells[2 * run + 1] - cells[2 * run];
    }
    list.elementsCount += count;
  }

  void skip(ByteSource record) {
    runs.elementsCount = 0;
    Weeks.readCells(record, reach, runs);
  }

  void find(Meetings meetings) {
    Rows sorted = stretches.merged();
    IntArrayList weeks = new IntArrayList();
    int lane = 0;
    long latest = -1;
    for (int i = 0; i < sorted.size; i++) {
      long first = sorted.starts[i] >>> CELL_BITS;
      long last = first + (sorted.starts[i] & CELL_MASK);
      if (first <= latest) {
        if (first >>> CELL_BITS != lane && !weeks.isEmpty()) {
          meetings.accept(lane, weeks);
          weeks.elementsCount = 0;
        }
        lane = (int) (first >>> CELL_BITS);
        // The later of two near instants lies in both stretches, and the earlier is within reach.
        Weeks.addRun(
            weeks,
            0,
            Weeks.weekOf(startOf(first) - reach),
            Weeks.weekOf(startOf(Math.min(last, latest))));
      }
      latest = Math.max(latest, last);
    }
    if (!weeks.isEmpty()) {
      meetings.accept(lane, weeks);
    }
  }

  private static long startOf(long cell) {
    return ((cell & CELL_MASK) - CELL_BIAS) << Weeks.CELL_SHIFT;
  }
}
