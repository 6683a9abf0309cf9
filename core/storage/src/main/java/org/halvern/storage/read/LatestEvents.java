package org.halvern.storage.read;

import static org.halvern.model.Times.FOREVER;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.halvern.model.Times;
import org.halvern.model.query.Selector;
import org.halvern.storage.codec.Bitsets;
import org.halvern.storage.codec.PackedColumn;
import org.halvern.storage.segment.Segment;

/**
 * Finds the time of the latest event that is live and not in the future. Every query asks, so it
 * keeps each segment's latest rows, of which one is nearly always live.
 */
public final class LatestEvents {
  private static final int ROWS_KEPT = 256;
  private static final CodeFilter EVERY_CODE = CodeFilter.of(new Selector.Prefix(""));

  private record Row(int number, long time) {}

  /**
   * @param rows the latest before {@code until}, live or not, the latest first
   */
  private record Kept(long until, List<Row> rows) {}

  private final Cache<Segment, Kept> kept =
      Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

  /** Minus {@link Times#FOREVER} if there is none. */
  public long latestTime(VersionLayers layers, long now) {
    long until = Times.startOfFuture(now);
    long latest = -FOREVER;
    for (SegmentView view :
        layers.segments.stream()
            .sorted(Comparator.comparingLong(each -> -each.segment.moments.latestTime))
            .toList()) {
      if (view.segment.moments.latestTime > latest) {
        latest = Math.max(latest, latestIn(view, until));
      }
    }
    for (TailView tail : layers.tails) {
      latest = Math.max(latest, tail.latestTimeBefore(until));
    }
    return latest;
  }

  private long latestIn(SegmentView view, long until) {
    List<Row> rows =
        kept.asMap()
            .compute(
                view.segment,
                (_, known) ->
                    known != null && known.until == until
                        ? known
                        : new Kept(until, latestRows(view, until, false)))
            .rows;
    for (Row row : rows) {
      if (view.accepted(
              EventFilter.Constant.ALL,
              SegmentView.firstBlock(row.number),
              row.number,
              row.number + 1)
          != 0) {
        return row.time;
      }
    }
    List<Row> live = rows.size() < ROWS_KEPT ? List.of() : latestRows(view, until, true);
    return live.isEmpty() ? -FOREVER : live.getFirst().time;
  }

  private static List<Row> latestRows(SegmentView view, long until, boolean onlyLive) {
    Segment segment = view.segment;
    PriorityQueue<Row> latest = new PriorityQueue<>(Comparator.comparingLong(Row::time));
    long toBeat = -FOREVER;
    SeriesRuns runs = new SeriesRuns(segment, EVERY_CODE);
    for (int run = 0; run < runs.size(); run++) {
      int from = segment.series.firstRow(runs.firstSeries(run));
      int to = segment.series.firstRow(runs.endSeries(run));
      for (int block = SegmentView.firstBlock(from);
          block < SegmentView.endBlock(from, to);
          block++) {
        long lanes =
            onlyLive
                ? view.accepted(EventFilter.Constant.ALL, block, from, to)
                : Bitsets.within(block, from, to);
        for (; lanes != 0; lanes &= lanes - 1) {
          int row = block * PackedColumn.BLOCK + Long.numberOfTrailingZeros(lanes);
          long time = segment.time(row);
          if (time > toBeat && time < until) {
            latest.add(new Row(row, time));
            toBeat = latest.size() > ROWS_KEPT ? latest.remove().time : toBeat;
          }
        }
      }
    }
    return latest.stream().sorted(Comparator.comparingLong(Row::time).reversed()).toList();
  }
}
