package org.halvern.storage.ids;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.halvern.storage.StoreOptions;
import org.halvern.storage.codec.KeyLocator;
import org.halvern.storage.segment.Segment;

/**
 * Puts large segments in groups, so that an id costs one probe a group instead of one lookup a
 * segment. Groups are never on disk and only save time: a segment that is in none, for now or for
 * good, is asked directly. Readers use {@link IdLookup} and never wait for this class.
 */
public final class IdGroups implements AutoCloseable {
  /** A smaller share of a full segment is soon compacted, and would waste a place. */
  private static final int SMALLEST_SHARE = 16;

  private static final int ROWS_PER_SPARE_ROW = 8;

  private final int segmentRows;
  private final List<IdGroup> groups = new ArrayList<>();
  private boolean tended;
  private volatile boolean closed;

  public IdGroups(StoreOptions options) {
    segmentRows = options.segmentRows();
  }

  /** The large segments that are in no group. */
  List<Segment> ungrouped(List<Segment> segments) {
    return segments.stream().filter(segment -> isLarge(segment) && !segment.isGrouped()).toList();
  }

  /** Groups the segments, which the caller keeps open, with room for as much again. */
  void coverForGrowth(List<Segment> segments) {
    if (!ungrouped(segments).isEmpty()) {
      cover(segments, rowsOf(segments), 1);
    }
  }

  /**
   * Keeps all of a store's segments, which the caller keeps open, in groups that waste little.
   *
   * @param growing whether bulk loads are expected, for which spare room is kept
   */
  public synchronized void tend(List<Segment> segments, boolean growing) {
    long spareRows = rowsOf(segments) / ROWS_PER_SPARE_ROW;
    retireIf(
        group ->
            group.isMostlyGone()
                || (!growing && group.locator.capacity() - group.liveRows() > 2 * spareRows));
    // A store that has just opened replays its log meanwhile, at a page of every segment an event.
    int threads = tended ? 1 : Math.max(1, Runtime.getRuntime().availableProcessors() / 2);
    tended = true;
    cover(segments, spareRows, threads);
  }

  private synchronized void cover(List<Segment> segments, long spareRows, int threads) {
    List<Segment> left = ungrouped(segments);
    for (int next = 0; !closed && !left.isEmpty(); next++) {
      if (next == groups.size()) {
        groups.add(new IdGroup(capacityFor(left, spareRows)));
      }
      left = left.subList(groups.get(next).admit(left, threads), left.size());
    }
  }

  private long capacityFor(List<Segment> segments, long spareRows) {
    int members = Math.min(segments.size(), KeyLocator.MAX_MEMBERS);
    long usableRows = (long) (KeyLocator.MAX_MEMBERS - members) * segmentRows;
    long rows = rowsOf(segments.subList(0, members)) + Math.min(spareRows, usableRows);
    return Math.min(rows, KeyLocator.MAX_KEYS);
  }

  private void retireIf(Predicate<IdGroup> test) {
    groups.stream().filter(test).forEach(IdGroup::retire);
    groups.removeIf(IdGroup::isRetired);
  }

  private boolean isLarge(Segment segment) {
    return segment.rows >= segmentRows / SMALLEST_SHARE;
  }

  private static long rowsOf(List<Segment> segments) {
    return segments.stream().mapToLong(segment -> segment.rows).sum();
  }

  @Override
  public void close() {
    closed = true;
    synchronized (this) {
      retireIf(_ -> true);
    }
  }
}
