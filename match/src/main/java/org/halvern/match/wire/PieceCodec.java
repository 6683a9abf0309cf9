package org.halvern.match.wire;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import org.halvern.match.time.Runs;
import org.halvern.model.Times;

/**
 * The bytes of a summary or a focus: one piece after another, each a non-empty set of runs.
 *
 * <pre>
 * piece = varint(((runs - 1) * pieceCount + number) * 2 + inDays) run...
 * run   = varint(offset * 2 + isLong) [varint(length)]
 * </pre>
 *
 * A later run's offset counts from the end of the run before. A piece's first is zigzag-coded, from
 * the start of the piece before or from 2020-01-01. {@code inDays} makes the unit a day. A lone
 * long run of length 0 is all of time.
 */
public final class PieceCodec {
  /** The instant that is cheapest to write. */
  public static final long ORIGIN = 1_577_836_800;

  private final int pieceCount;
  private long origin;
  private long instantsWritten;

  public PieceCodec(int pieceCount) {
    this.pieceCount = pieceCount;
  }

  /** Call before the first piece of each summary or focus. */
  public void start() {
    origin = ORIGIN;
  }

  public void write(ByteSink out, int piece, Runs runs) {
    if (runs.isEmpty()) {
      return;
    }
    if (runs.size() == 1 && runs.from(0) == Times.EARLIEST && runs.to(0) == Times.LATEST) {
      out.writeUnsigned(2L * piece).writeUnsigned(1).writeUnsigned(0);
      return;
    }
    boolean inDays = isWholeDays(runs);
    out.writeUnsigned(((runs.size() - 1L) * pieceCount + piece) * 2 + (inDays ? 1 : 0));
    long previous = inUnits(origin, inDays);
    for (int run = 0; run < runs.size(); run++) {
      long from = inUnits(runs.from(run), inDays);
      long to = inUnits(runs.to(run), inDays);
      long offset = run == 0 ? CodedOutputStream.encodeZigZag64(from - previous) : from - previous;
      out.writeUnsigned(offset * 2 + (to > from ? 1 : 0));
      if (to > from) {
        out.writeUnsigned(to - from);
      }
      previous = to;
      instantsWritten += to > from ? 2 : 1;
    }
    origin = runs.earliest();
  }

  public long instantsWritten() {
    return instantsWritten;
  }

  /** Adds the next piece's runs to an empty set, and returns its number. */
  public int read(ByteSource in, Runs runs) {
    long header = in.readUnsigned();
    boolean inDays = (header & 1) != 0;
    long unit = inDays ? Times.SECONDS_PER_DAY : 1;
    long lastRun = (header >>> 1) / pieceCount;
    long previous = inUnits(origin, inDays);
    for (long run = 0; run <= lastRun; run++) {
      long head = in.readUnsigned();
      long from = previous + (run == 0 ? CodedInputStream.decodeZigZag64(head >>> 1) : head >>> 1);
      previous = from;
      if ((head & 1) != 0) {
        previous += in.readUnsigned();
        if (previous == from) {
          runs.add(Times.EARLIEST, Times.LATEST);
          return (int) (header >>> 1);
        }
      }
      runs.add(from * unit, previous * unit);
    }
    origin = runs.earliest();
    return (int) ((header >>> 1) - lastRun * pieceCount);
  }

  private static long inUnits(long time, boolean inDays) {
    return inDays ? Math.floorDiv(time, Times.SECONDS_PER_DAY) : time;
  }

  private static boolean isWholeDays(Runs runs) {
    for (int run = 0; run < runs.size(); run++) {
      if (runs.from(run) % Times.SECONDS_PER_DAY != 0
          || runs.to(run) % Times.SECONDS_PER_DAY != 0) {
        return false;
      }
    }
    return true;
  }
}
