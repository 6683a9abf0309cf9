package org.halvern.storage.read;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ObjLongConsumer;

/**
 * What has been worked out of one selector at one version, layer by layer. All calls and rounds of
 * a query share it. Safe for many threads.
 */
final class SharedSelection {
  /** It is weighed again each time that it has grown by this part. */
  private static final int GROWTH_BETWEEN_WEIGHINGS = 8;

  private static final int BYTES_PER_LAYER = 400;

  private final CodeFilter selector;
  private final ObjLongConsumer<SharedSelection> scales;
  private final Map<Long, SegmentSelection> segments = new ConcurrentHashMap<>();
  private final Map<Long, TailHits> tails = new ConcurrentHashMap<>();
  private long bytes;
  private long weighedBytes = ReadCache.BYTES_PER_SELECTION;

  /**
   * @param scales is told the most heap that it takes, whenever that is about to grow
   */
  SharedSelection(CodeFilter selector, ObjLongConsumer<SharedSelection> scales) {
    this.selector = selector;
    this.scales = scales;
  }

  /** The selected rows with one day shift, or all of them for {@link KeyReader#BY_TIME}. */
  SegmentSelection in(SegmentView view, int dayShift) {
    Long key = keyOf(view.segment.serial, dayShift);
    SegmentSelection known = segments.get(key);
    return known != null ? known : segments.computeIfAbsent(key, _ -> select(view, dayShift));
  }

  private SegmentSelection select(SegmentView view, int dayShift) {
    EventFilter shifted =
        dayShift == KeyReader.BY_TIME
            ? EventFilter.Constant.ALL
            : new EventFilter.Shifted(dayShift);
    var selection = new SegmentSelection(view, new SeriesRuns(view.segment, selector, shifted));
    grow(selection.bytes);
    return selection;
  }

  TailHits in(TailView tail, boolean byDate) {
    return tails.computeIfAbsent(
        keyOf(tail.layer().source().serial, byDate ? 0 : KeyReader.BY_TIME),
        _ -> {
          var hits = new TailHits(tail, selector, byDate);
          grow(hits.rows.size() * TailHits.BYTES_PER_ROW);
          return hits;
        });
  }

  private static long keyOf(long serial, int dayShift) {
    return serial + ((dayShift == KeyReader.BY_TIME ? 0L : dayShift + 2L) << (Long.SIZE - 3));
  }

  private synchronized void grow(int more) {
    bytes += BYTES_PER_LAYER + more;
    if (bytes > weighedBytes) {
      weighedBytes = bytes + bytes / GROWTH_BETWEEN_WEIGHINGS + ReadCache.BYTES_PER_SELECTION;
      scales.accept(this, weighedBytes);
    }
  }
}
