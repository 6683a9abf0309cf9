package org.halvern.storage;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.halvern.model.query.Selector;

/** Which codes and units a view has live events of. */
record CodeCatalog(List<SegmentView> segments, List<TailView> tails) {
  boolean hasEvents(Selector.Named code) {
    CodeRange range = CodeRange.of(code);
    for (SegmentView view : segments) {
      int first = view.segment.series.firstIn(range, 0);
      if (view.hasLiveRow(first, view.segment.series.endOf(range, first), false)) {
        return true;
      }
    }
    boolean[] found = {false};
    forEachInTails(range, row -> found[0] = true);
    return found[0];
  }

  Map<String, Set<String>> units(Selector.Named code) {
    CodeRange range = CodeRange.of(code);
    Map<String, Set<String>> units = new HashMap<>();
    for (SegmentView view : segments) {
      SeriesTable table = view.segment.series;
      int first = table.firstIn(range, 0);
      int end = table.endOf(range, first);
      for (int series = first; series < end; series++) {
        if (table.hasValues(series)
            && (view.allLive || view.hasLiveRow(series, series + 1, true))) {
          addUnit(units, table.codes.get(series), table.unit(series));
        }
      }
    }
    forEachInTails(
        range,
        row -> {
          if (!Double.isNaN(row.content.value())) {
            addUnit(units, row.content.code(), row.content.unit());
          }
        });
    return units;
  }

  private static void addUnit(Map<String, Set<String>> units, String code, String unit) {
    units.computeIfAbsent(code, _ -> new TreeSet<>()).add(unit);
  }

  /** Every code that has a live event, in order. */
  List<CodeUsage> codes() {
    Map<String, CodeUsage> usage = new HashMap<>();
    for (SegmentView view : segments) {
      SeriesTable table = view.segment.series;
      for (int series = 0; series < table.size(); series++) {
        String code = table.codes.get(series);
        if (!code.isEmpty() && view.hasLiveRow(series, series + 1, false)) {
          int rows = table.firstRow(series + 1) - table.firstRow(series);
          addUsage(usage, code, table.unit(series), rows, table.patients(series));
        }
      }
    }
    forEachInTails(
        CodeRange.EVERY_CODE, row -> addUsage(usage, row.content.code(), row.content.unit(), 1, 1));
    return List.copyOf(new TreeMap<>(usage).values());
  }

  private static void addUsage(
      Map<String, CodeUsage> usage, String code, String unit, long events, long patients) {
    CodeUsage known = usage.getOrDefault(code, new CodeUsage(code, new TreeSet<>(), 0, 0));
    SortedSet<String> units = known.units();
    if (!unit.isEmpty()) {
      units.add(unit);
    }
    usage.put(
        code, new CodeUsage(code, units, known.events() + events, known.patients() + patients));
  }

  private void forEachInTails(CodeRange range, Consumer<Tail.Row> action) {
    for (TailView tail : tails) {
      tail.forEachLive(range, action);
    }
  }
}
