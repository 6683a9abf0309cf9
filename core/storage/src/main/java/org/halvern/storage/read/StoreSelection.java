package org.halvern.storage.read;

import com.carrotsearch.hppc.LongArrayList;
import java.lang.ref.WeakReference;
import java.util.List;
import org.halvern.model.Timelines;
import org.halvern.storage.segment.DetailColumns;
import org.halvern.storage.state.Visibility;

/** One selector over every layer of a view. A segment resolves it only when first read. */
public final class StoreSelection implements Timelines.Selection {
  private static final int SEGMENTS_SAMPLED = 4;

  private final VersionLayers layers;
  private final Visibility version;
  private final List<TailHits> tails;
  private final CodeFilter selector;
  private final boolean byDate;
  private final ReadCache cache;

  /**
   * Only the cache holds it firmly, which bounds the heap. But one that a full cache has turned
   * away still serves the next batches.
   */
  private volatile WeakReference<SharedSelection> recent;

  /** By date, a row's local date stands for its time. */
  public StoreSelection(
      VersionLayers layers,
      Visibility version,
      CodeFilter selector,
      boolean byDate,
      ReadCache cache) {
    this.layers = layers;
    this.version = version;
    this.byDate = byDate;
    this.selector = selector;
    this.cache = cache;
    SharedSelection shared = cache.selection(selector, version);
    recent = new WeakReference<>(shared);
    tails =
        layers.tails.stream()
            .map(tail -> shared.in(tail, byDate))
            .filter(hits -> !hits.rows.isEmpty())
            .toList();
  }

  private SharedSelection shared() {
    SharedSelection shared = recent.get();
    if (shared == null) {
      shared = cache.selection(selector, version);
      recent = new WeakReference<>(shared);
    }
    return shared;
  }

  private SegmentSelection in(int segment) {
    return shared().in(layers.segments.get(segment), KeyReader.BY_TIME);
  }

  /** Resolves the segments at a few evenly spaced rows, and scales what they hold. */
  @Override
  public long estimatedEvents() {
    List<SegmentView> segments = layers.segments;
    long allRows = segments.stream().mapToLong(view -> view.segment.rows).sum();
    long estimate = tails.stream().mapToLong(hits -> hits.rows.size()).sum();
    long stride = segments.size() <= SEGMENTS_SAMPLED ? 1 : allRows / SEGMENTS_SAMPLED;
    long rowsBefore = stride / 2;
    for (int i = 0; i < segments.size(); i++) {
      int rows = segments.get(i).segment.rows;
      long samples = (rowsBefore + rows) / stride - rowsBefore / stride;
      estimate +=
          samples == 0 ? 0 : Math.round((double) in(i).runs.rows() / rows * samples * stride);
      rowsBefore += rows;
    }
    return estimate;
  }

  @Override
  public void markPatients(int from, int to, long[] bits) {
    if (from >= to) {
      return;
    }
    for (int i = layers.nextSpanning(0, from, to - 1);
        i >= 0;
        i = layers.nextSpanning(i + 1, from, to - 1)) {
      mark(in(i).sources(), from, to, bits);
    }
    for (TailHits hits : tails) {
      mark(hits.sources, from, to, bits);
    }
  }

  private static void mark(KeySource[] sources, int from, int to, long[] bits) {
    for (KeySource source : sources) {
      source.markPatients(from, to, bits);
    }
  }

  @Override
  public void read(Timelines.Batch batch, Timelines.Extent extent, int limit, LongArrayList keys) {
    KeyReader reader = KeyReader.start(batch, extent, limit, keys);
    for (TailHits hits : tails) {
      reader.add(hits.sources, KeyReader.BY_TIME);
    }
    AskedPatients asked = reader.asked;
    for (int i = layers.nextAsked(0, asked); i >= 0; i = layers.nextAsked(i + 1, asked)) {
      if (byDate && extent != Timelines.Extent.EXISTENCE) {
        addDates(i, reader);
      } else {
        reader.add(in(i).sources(), KeyReader.BY_TIME);
      }
    }
    reader.finish();
  }

  private void addDates(int segment, KeyReader reader) {
    SegmentView view = layers.segments.get(segment);
    DetailColumns details = view.segment.details;
    if (details == null || details.dayShifts.size() == 1) {
      reader.add(in(segment).sources(), details == null ? 0 : details.dayShifts.getFirst());
      return;
    }
    // Local dates follow the order of time only among rows with one shift.
    for (int dayShift : details.dayShifts) {
      reader.add(shared().in(view, dayShift).sources(), dayShift);
    }
  }

  @Override
  public void readEvents(Timelines.Batch batch, Timelines.EventSink sink) {
    var asked = new AskedPatients();
    asked.become(batch);
    var scan = new EventScan(asked, sink);
    for (int i = layers.nextAsked(0, asked); i >= 0; i = layers.nextAsked(i + 1, asked)) {
      scan.add(layers.segments.get(i), in(i).runs);
    }
    tails.forEach(scan::add);
  }
}
