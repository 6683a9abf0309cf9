package org.halvern.storage.ids;

import com.google.common.collect.Multimaps;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.halvern.model.Background;
import org.halvern.storage.StoreOptions;
import org.halvern.storage.codec.KeyLocator;
import org.halvern.storage.segment.Segment;

/**
 * Puts segments in groups, so that an id costs one probe a group instead of one lookup a segment.
 * New segments get a group of their own, and groups of like size are merged, so their number is
 * about the logarithm of the rows.
 *
 * <p>Groups are never on disk and only save time: a segment that is in none is asked directly.
 * Readers use {@link IdLookup} and never wait for this class.
 */
public final class IdGroups implements AutoCloseable {
  /**
   * A merge holds its keys twice, so beyond so many segments' worth it takes half of all at most.
   */
  private static final int SEGMENTS_ALWAYS_MERGED = 16;

  private record Sized(IdGroup group, long rows) {}

  private final int segmentRows;
  private final List<IdGroup> groups = new ArrayList<>();
  private final Object covering = new Object();
  private final Object merging = new Object();
  private volatile boolean closed;

  public IdGroups(StoreOptions options) {
    segmentRows = options.segmentRows();
  }

  static List<Segment> ungrouped(List<Segment> segments) {
    return segments.stream().filter(segment -> !segment.isGrouped()).toList();
  }

  static long rowsOf(List<Segment> segments) {
    return segments.stream().mapToLong(segment -> segment.rows).sum();
  }

  /** Groups those of the segments that are in none. The caller keeps them open. */
  public void cover(List<Segment> segments) {
    long mostRows = mostRowsOfAGroup(rowsOf(segments));
    synchronized (covering) {
      for (Collection<Segment> alike :
          Multimaps.index(ungrouped(segments), one -> one.idIndex.lackingBits()).asMap().values()) {
        List<Segment> next = new ArrayList<>();
        for (Segment segment : alike) {
          if (!next.isEmpty()
              && (next.size() == KeyLocator.MAX_MEMBERS
                  || rowsOf(next) + segment.rows > mostRows)) {
            group(next);
            next.clear();
          }
          next.add(segment);
        }
        group(next);
      }
    }
  }

  /** Merges groups, and drops what closed segments have left in them. No load waits for it. */
  public void tidy() {
    synchronized (merging) {
      for (List<IdGroup> old = toMerge(); !old.isEmpty() && !closed; old = toMerge()) {
        List<Segment> members =
            old.stream()
                .flatMap(group -> group.members().stream())
                .filter(Segment::tryRetain)
                .toList();
        try {
          if (!members.isEmpty()) {
            group(members);
          }
        } finally {
          members.forEach(Segment::release);
        }
        retire(old);
      }
    }
  }

  /** The most groups, from the smallest on, of which the largest has no more rows than the rest. */
  private synchronized List<IdGroup> toMerge() {
    List<Sized> all =
        groups.stream()
            .map(group -> new Sized(group, group.liveRows()))
            .sorted(Comparator.comparingLong(Sized::rows))
            .toList();
    long mostRows = mostRowsOfAGroup(all.stream().mapToLong(Sized::rows).sum());
    for (Collection<Sized> alike :
        Multimaps.index(all, one -> one.group.locator.lackingBits()).asMap().values()) {
      List<IdGroup> smallest = new ArrayList<>();
      long rows = 0;
      int members = 0;
      int chosen = 0;
      for (Sized next : alike) {
        smallest.add(next.group);
        rows += next.rows;
        members += next.group.size();
        if (2 * next.rows <= rows && rows <= mostRows && members <= KeyLocator.MAX_MEMBERS) {
          chosen = smallest.size();
        }
      }
      if (chosen > 0) {
        return smallest.subList(0, chosen);
      }
    }
    return groups.stream().filter(IdGroup::isWasteful).limit(1).toList();
  }

  private long mostRowsOfAGroup(long allRows) {
    return Math.clamp(
        allRows / 2, (long) SEGMENTS_ALWAYS_MERGED * segmentRows, KeyLocator.MAX_KEYS);
  }

  private void group(List<Segment> segments) {
    try {
      add(new IdGroup(segments, this::giveWayOrStop));
    } catch (CancellationException _) {
      // Nobody will ask any more.
    }
  }

  private void giveWayOrStop() {
    if (closed) {
      throw new CancellationException();
    }
    Background.giveWay();
  }

  private synchronized void add(IdGroup group) {
    if (closed) {
      group.release();
    } else {
      groups.add(group);
      group.enter();
    }
  }

  private synchronized void retire(List<IdGroup> old) {
    old.stream().filter(groups::remove).forEach(IdGroup::release);
  }

  @Override
  public synchronized void close() {
    closed = true;
    retire(List.copyOf(groups));
  }
}
