package org.halvern.storage;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
            .sorted(Comparator.comparingInt(view -> view.segment.firstPatient))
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
    return catalog().hasEvents(code);
  }

  @Override
  public Map<String, Set<String>> units(Selector.Named code) {
    return catalog().units(code);
  }

  /** Every code that has a live event, in order. */
  public List<CodeUsage> codes() {
    return catalog().codes();
  }

  private CodeCatalog catalog() {
    return new CodeCatalog(segments, tails);
  }

  /** Streams every live event, in no set order. */
  public void export(Consumer<Event> sink) {
    for (SegmentView view : segments) {
      for (int series = 0; series < view.segment.series.size(); series++) {
        exportSeries(view, series, sink);
      }
    }
    for (TailView tail : tails) {
      tail.forEachLive(
          CodeRange.EVERY_CODE, row -> sink.accept(eventOf(row.id, row.revision, row.content)));
    }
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

  @Override
  public void close() {
    pin.close();
  }
}
