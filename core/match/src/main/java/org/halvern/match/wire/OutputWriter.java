package org.halvern.match.wire;

import java.util.List;
import org.halvern.match.eval.Datings;
import org.halvern.match.eval.Evaluator;
import org.halvern.match.eval.Rows;
import org.halvern.match.plan.Unit;
import org.halvern.model.Keys;

/**
 * Writes a unit's outputs for a batch: for each a count of rows, and their starts, lengths and
 * datings.
 */
public final class OutputWriter {
  private final boolean everyRow;
  private final List<Rows> outputs;
  private final int[] next;

  public OutputWriter(Unit unit, Evaluator evaluator) {
    everyRow = unit.everyRow();
    outputs = unit.outputs().stream().map(evaluator::rows).toList();
    next = new int[outputs.size()];
  }

  /** Writes an output whose one row is an instant in UTC. */
  public static void writeInstant(long time, ByteSink out) {
    out.writeUnsigned(1).writeSigned(time).writeSigned(0).writeSigned(0).writeSigned(0);
  }

  /** Lanes must come in order. Returns how many rows it wrote. */
  public int write(int lane, ByteSink out) {
    int written = 0;
    for (int output = 0; output < next.length; output++) {
      Rows rows = outputs.get(output);
      int from = next[output];
      while (Keys.lane(rows.starts[from]) < lane) {
        from++;
      }
      next[output] = Keys.lane(rows.starts[from]) == lane ? rows.endOfLane(from) : from;
      int to = everyRow ? next[output] : Math.min(from + 1, next[output]);
      out.writeUnsigned(to - from);
      for (int row = from; row < to; row++) {
        out.writeSigned(Keys.time(rows.starts[row]))
            .writeSigned(rows.endsOrStarts()[row] - rows.starts[row])
            .writeSigned(Datings.ofStart(rows.dating(row)))
            .writeSigned(Datings.ofEnd(rows.dating(row)));
      }
      written += to - from;
    }
    return written;
  }
}
