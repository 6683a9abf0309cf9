package org.halvern.match.wire;

import com.carrotsearch.hppc.IntArrayList;

/** The witnesses that follow a set of patients: for each, a first cell and a last. */
public final class Witnesses {
  /** A witness lies within some years of the origin. */
  private static final int USUAL_DISTANCE_BITS = 13;

  private Witnesses() {}

  public static void write(IntArrayList cells, ByteSink out) {
    Golomb.Writer bits = new Golomb.Writer(out, cells.size());
    for (int at = 0; at < cells.size(); at += 2) {
      bits.write(
          ByteSink.zigzag(cells.buffer[at] - Weeks.cellOf(Weeks.ORIGIN)), USUAL_DISTANCE_BITS);
      bits.write(cells.buffer[at + 1] - cells.buffer[at], 0);
    }
    bits.finish();
  }

  public static int[] read(ByteSource in, int count) {
    int[] cells = new int[2 * count];
    Golomb.Reader bits = new Golomb.Reader(in);
    for (int at = 0; at < cells.length; at += 2) {
      cells[at] =
          Weeks.cellOf(Weeks.ORIGIN) + (int) ByteSource.unzigzag(bits.read(USUAL_DISTANCE_BITS));
      cells[at + 1] = cells[at] + bits.read(0);
    }
    bits.finish();
    return cells;
  }
}
