package org.halvern.match.merge;

import com.carrotsearch.hppc.IntIntHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.halvern.match.wire.Workers;

/**
 * How many of a part's members leave each report's curve on each day. Nearly every member of one
 * range leaves on another day, so the ranges share these counts, from any thread.
 */
final class Curves {
  private final Map<Integer, Curve> byReport = new ConcurrentHashMap<>();
  private final Workers workers;

  Curves(Workers workers) {
    this.workers = workers;
  }

  /** One report's counts by day. */
  final class Curve {
    private final IntIntHashMap outcomes = new IntIntHashMap();
    private final IntIntHashMap censored = new IntIntHashMap();

    synchronized void add(int day, boolean hadOutcome) {
      if ((hadOutcome ? outcomes : censored).addTo(day, 1) == 1) {
        workers.keep(Cell.HEAP_BYTES);
      }
    }

    private synchronized void listInto(List<Cell> cells, int report) {
      for (var day : outcomes) {
        cells.add(
            new Cell(Cell.Table.OUTCOMES_BY_DAY, Cell.labelOf(report, day.key), day.value, 0, 0));
      }
      for (var day : censored) {
        cells.add(
            new Cell(Cell.Table.CENSORED_BY_DAY, Cell.labelOf(report, day.key), day.value, 0, 0));
      }
    }
  }

  Curve of(int report) {
    return byReport.computeIfAbsent(report, _ -> new Curve());
  }

  /** In no set order. */
  List<Cell> cells() {
    List<Cell> cells = new ArrayList<>();
    byReport.forEach((report, curve) -> curve.listInto(cells, report));
    return cells;
  }
}
