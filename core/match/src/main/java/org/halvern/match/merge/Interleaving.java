package org.halvern.match.merge;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import org.halvern.match.eval.Rows;
import org.halvern.match.eval.Scratch;
import org.halvern.match.wire.ByteSource;
import org.halvern.match.wire.Layers;
import org.halvern.match.wire.StretchSteps;
import org.halvern.match.wire.Weeks;

/** Finds where sites' stretches meet each other, or a witness. A site's own never meet. */
final class Interleaving {
  interface Meetings {
    /**
     * @param weeks those that hold each of a lane's instants within reach of another site's
     * @param sources the sites of those instants, each as the bit of its number modulo 64
     */
    void accept(int lane, IntArrayList weeks, long sources);
  }

  private final ReceivedRecords records;
  private final long reach;
  private final Scratch scratch;
  private final Layers layers;
  private final ByteSource record = new ByteSource();
  private final LongArrayList ofRecord = new LongArrayList();
  private final IntArrayList weeks = new IntArrayList();

  // For each record of the batch: the list that holds its stretches, and where they start and end.
  private final List<LongArrayList> lists = new ArrayList<>();
  private final IntArrayList edges = new IntArrayList();

  Interleaving(ReceivedRecords records, long reach, Scratch scratch) {
    this.records = records;
    this.reach = reach;
    this.scratch = scratch;
    layers = new Layers(scratch);
  }

  /** For a batch whose lane 0 is at a place of the inquiry. */
  void find(int firstPlace, int lanes, Meetings meetings) {
    layers.clear();
    lists.clear();
    edges.elementsCount = 0;
    for (int lane = 0, number = records.first(firstPlace); lane < lanes; lane++) {
      for (; number != records.first(firstPlace + lane + 1); number++) {
        LongArrayList layer = layers.next(lane);
        int before = layer.size();
        layers.charge(read(number, lane, layer).size() - before);
        lists.add(layer);
        edges.add(before, layer.size());
      }
    }
    Rows sorted = layers.merged();
    IntArrayList cells = new IntArrayList();
    int lane = 0;
    long latest = -1;
    long latestKeyed = -1;
    for (int i = 0; i < sorted.size; i++) {
      long first = StretchSteps.firstPlace(sorted.starts[i]);
      long last = StretchSteps.lastPlace(sorted.starts[i]);
      if (first > latest) {
        latest = last;
        latestKeyed = StretchSteps.lastPlaceIfKeyed(sorted.starts[i]);
        continue;
      }
      long lastKeyed = StretchSteps.lastPlaceIfKeyed(sorted.starts[i]);
      long until = Math.min(last, lastKeyed < 0 ? latestKeyed : latest);
      if (first <= until) {
        if (StretchSteps.laneOf(first) != lane) {
          report(firstPlace, lane, cells, meetings);
          lane = StretchSteps.laneOf(first);
        }
        Weeks.addRun(cells, 0, StretchSteps.cellOf(first), StretchSteps.cellOf(until));
      }
      latest = Math.max(latest, last);
      latestKeyed = Math.max(latestKeyed, lastKeyed);
    }
    report(firstPlace, lane, cells, meetings);
  }

  private void report(int firstPlace, int lane, IntArrayList cells, Meetings meetings) {
    if (cells.isEmpty()) {
      return;
    }
    weeks.elementsCount = 0;
    for (int at = 0; at < cells.size(); at += 2) {
      // The later of two near instants lies in both stretches, and the earlier is within reach.
      Weeks.addRun(
          weeks,
          0,
          Weeks.weekOf(((long) cells.buffer[at] << Weeks.CELL_SHIFT) - reach),
          Weeks.weekOf((long) cells.buffer[at + 1] << Weeks.CELL_SHIFT));
    }
    long sources = 0;
    for (int number = records.first(firstPlace + lane);
        number < records.first(firstPlace + lane + 1);
        number++) {
      int at = number - records.first(firstPlace);
      sources |=
          (touches(lists.get(at), edges.get(2 * at), edges.get(2 * at + 1), cells) ? 1L : 0L)
              << records.source(number);
    }
    meetings.accept(lane, weeks, sources);
    cells.elementsCount = 0;
  }

  /**
   * The sites at which a place's patient was active in some runs of cells, as {@link Meetings}
   * takes them.
   */
  long sourcesIn(int place, IntArrayList cells) {
    long sources = 0;
    for (int number = records.first(place); number < records.first(place + 1); number++) {
      ofRecord.elementsCount = 0;
      sources |=
          (touches(read(number, 0, ofRecord), 0, ofRecord.size(), cells) ? 1L : 0L)
              << records.source(number);
    }
    return sources;
  }

  private static boolean touches(LongArrayList stretches, int from, int to, IntArrayList cells) {
    for (int at = from, run = 0; at < to && run < cells.size(); ) {
      if (StretchSteps.cellOf(StretchSteps.lastPlace(stretches.buffer[at])) < cells.buffer[run]) {
        at++;
      } else if (StretchSteps.cellOf(StretchSteps.firstPlace(stretches.buffer[at]))
          > cells.buffer[run + 1]) {
        run += 2;
      } else {
        return true;
      }
    }
    return false;
  }

  private LongArrayList read(int number, int lane, LongArrayList stretches) {
    StretchSteps.read(
        records.codes[records.source(number)],
        records.open(number, record),
        lane,
        reach,
        stretches,
        scratch);
    return stretches;
  }
}
