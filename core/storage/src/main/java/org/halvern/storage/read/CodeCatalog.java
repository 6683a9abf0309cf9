package org.halvern.storage.read;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.halvern.model.Cancellation;
import org.halvern.model.Timelines;
import org.halvern.model.query.Comparison;
import org.halvern.storage.segment.SeriesTable;
import org.halvern.storage.state.Content;

/** Which codes and units a view has live events of. */
public final class CodeCatalog {
  static final EventFilter ANY_VALUE =
      EventFilter.comparing(Comparison.GREATER_OR_EQUAL, -Double.MAX_VALUE);

  private final List<SegmentView> segments;
  private final List<TailView> tails;

  /** It looks first in the largest segments, which are the likeliest to have any code. */
  public CodeCatalog(VersionLayers layers) {
    segments =
        layers.segments.stream()
            .sorted(Comparator.comparingInt(view -> -view.segment.rows))
            .toList();
    tails = layers.tails;
  }

  public boolean hasEvents(CodeFilter selector) {
    // One of the first few codes of a large set is usually there.
    boolean isBareSets = !selector.isFiltered && selector.ranges.length == 0;
    for (SegmentView view : segments) {
      if (isBareSets) {
        Cancellation.check();
        IntPredicate isLive =
            series -> view.hasLiveRow(series, series + 1, EventFilter.Constant.ALL);
        if (selector.sets.stream().anyMatch(set -> set.anySeries(view.segment.series, isLive))) {
          return true;
        }
        continue;
      }
      SeriesRuns runs = new SeriesRuns(view.segment, selector);
      for (int run = 0; run < runs.size(); run++) {
        if (view.hasLiveRow(runs.firstSeries(run), runs.endSeries(run), runs.filter(run))) {
          return true;
        }
      }
    }
    boolean[] found = {false};
    forEachInTails(selector, _ -> found[0] = true);
    return found[0];
  }

  public Map<String, String> units(CodeFilter selector) {
    Map<String, String> units = new HashMap<>();
    for (SegmentView view : segments) {
      SeriesTable table = view.segment.series;
      SeriesRuns runs = new SeriesRuns(view.segment, selector);
      for (int run = 0; run < runs.size(); run++) {
        EventFilter valued = EventFilter.both(runs.filter(run), ANY_VALUE);
        for (int series = runs.firstSeries(run); series < runs.endSeries(run); series++) {
          if (table.hasValues(series)
              && !units.containsKey(table.unit(series))
              && view.hasLiveRow(series, series + 1, valued)) {
            addUnit(units, table.unit(series), table.codes.get(series));
          }
        }
      }
    }
    forEachInTails(
        selector,
        content -> {
          if (!Double.isNaN(content.value())) {
            addUnit(units, content.unit(), content.code());
          }
        });
    return units;
  }

  private static void addUnit(Map<String, String> units, String unit, String code) {
    if (units.size() < Timelines.MOST_UNITS) {
      units.putIfAbsent(unit, code);
    }
  }

  private void forEachInTails(CodeFilter selector, Consumer<Content> action) {
    tails.forEach(tail -> tail.forEachAccepted(selector, action));
  }
}
