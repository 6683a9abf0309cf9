package org.halvern.storage;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.halvern.model.Event;
import org.halvern.model.Timelines;
import org.halvern.model.query.Selector;
import org.halvern.storage.codec.PackedColumn;

/**
 * The store's contents at one version. It keeps its files until it is closed, after which neither
 * it nor its selections and cursors may be used.
 */
public final class StoreView implements Timelines, AutoCloseable {
  private static final CodeRange EVERY_CODE = CodeRange.of(new Selector.Prefix(""));

  private final StoreHead.Pin pin;
  private final PatientTable patients;
  private final ReadCache cache;
  private final List<SegmentView> segments;
  private final List<TailView> tails;

  StoreView(StoreHead.Pin pin, Visibility visibility, PatientTable patients, ReadCache cache) {
    this.pin = pin;
    this.patients = patients;
    this.cache = cache;
    segments =
        pin.state.segments().stream()
            .filter(layer -> layer.segment().oldestStamp() <= visibility.position())
            .map(layer -> new SegmentView(layer, visibility))
            .sorted(Comparator.comparingInt(view -> view.segment.moments.firstPatient))
            .toList();
    tails =
        pin.state.tails().stream()
            .filter(layer -> layer.rows() > 0)
            .map(layer -> new TailView(layer, visibility))
            .toList();
  }

  @Override
  public Selection select(Selector selector) {
    return new StoreSelection(segments, tails, cache.flatten(selector), cache);
  }

  @Override
  public boolean hasEvents(Selector.Named code) {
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

  @Override
  public Map<String, Set<String>> units(Selector.Named code) {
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

  /** Streams every live event, in no set order. */
  public void export(Consumer<Event> sink) {
    for (SegmentView view : segments) {
      for (int series = 0; series < view.segment.series.size(); series++) {
        exportSeries(view, series, sink);
      }
    }
    forEachInTails(EVERY_CODE, row -> sink.accept(eventOf(row.id, row.revision, row.content)));
  }

  private void exportSeries(SegmentView view, int series, Consumer<Event> sink) {
    Segment segment = view.segment;
    String code = segment.series.codes.get(series);
    String unit = segment.series.unit(series);
    int from = segment.series.firstRow(series);
    int to = code.isEmpty() ? from : segment.series.firstRow(series + 1);
    for (int block = SegmentView.firstBlock(from);
        block < SegmentView.endBlock(from, to);
        block++) {
      long lanes = view.accepted(EventFilter.Constant.ALL, block, from, to);
      for (; lanes != 0; lanes &= lanes - 1) {
        int row = block * PackedColumn.BLOCK + Long.numberOfTrailingZeros(lanes);
        var content =
            new Content(
                segment.patient(row), code, unit, segment.time(row), segment.values.get(row));
        sink.accept(eventOf(segment.id(row), segment.revision(row), content));
      }
    }
  }

  private Event eventOf(String id, long revision, Content content) {
    return new Event(
        id,
        revision,
        false,
        patients.nameOf(content.patient()),
        content.code(),
        content.time(),
        content.value(),
        content.unit());
  }

  /** Every code that has a live event, in order. */
  public List<CodeUsage> codes() {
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
        EVERY_CODE, row -> addUsage(usage, row.content.code(), row.content.unit(), 1, 1));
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

  @Override
  public void close() {
    pin.close();
  }
}
