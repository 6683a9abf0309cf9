package org.halvern.storage;

import com.carrotsearch.hppc.IntArrayList;
import java.util.ArrayList;
import java.util.List;

/** The series of one segment that a selector reads, as runs of neighbours with the same filter. */
final class SeriesRuns {
  private final IntArrayList firstSeries = new IntArrayList();
  private final IntArrayList endSeries = new IntArrayList();
  private final List<EventFilter> filters = new ArrayList<>();
  private int seriesCount;
  private int rows;

  SeriesRuns(SeriesTable table, CodeFilter selector) {
    List<CodeFilter.Step> steps = selector.steps;
    int end = 0;
    for (int i = 0; i + 1 < steps.size() && end < table.size(); i++) {
      EventFilter filter = steps.get(i).filter();
      if (filter != EventFilter.Constant.NONE) {
        int first = table.codes.lowerBound(steps.get(i).from(), end);
        end = table.codes.lowerBound(steps.get(i + 1).from(), first);
        if (filter.readsUnit()) {
          for (int series = first; series < end; series++) {
            add(table, series, series + 1, filter.forUnit(table.unit(series)));
          }
        } else {
          add(table, first, end, filter);
        }
      }
    }
  }

  private void add(SeriesTable table, int first, int end, EventFilter filter) {
    if (first == end || filter == EventFilter.Constant.NONE) {
      return;
    }
    seriesCount += end - first;
    rows += table.firstRow(end) - table.firstRow(first);
    if (size() > 0 && endSeries(size() - 1) == first && filters.getLast().equals(filter)) {
      endSeries.set(size() - 1, end);
    } else {
      firstSeries.add(first);
      endSeries.add(end);
      filters.add(filter);
    }
  }

  int size() {
    return filters.size();
  }

  int firstSeries(int run) {
    return firstSeries.get(run);
  }

  int endSeries(int run) {
    return endSeries.get(run);
  }

  /** It does not read the unit. */
  EventFilter filter(int run) {
    return filters.get(run);
  }

  int seriesCount() {
    return seriesCount;
  }

  /** How many rows the runs hold, before their filters. */
  int rows() {
    return rows;
  }
}
