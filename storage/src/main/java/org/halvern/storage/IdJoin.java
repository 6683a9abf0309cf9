package org.halvern.storage;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.halvern.storage.codec.KeyFilter;
import org.halvern.storage.codec.KeyIndex;

/**
 * Finds the ids that a new segment shares with many stored ones. Looking each id up in each segment
 * would make a large load quadratic, so the stored segments are put in groups behind one filter
 * each. Keys come sorted, which makes filling and probing a filter sequential. The filters are kept
 * from one call to the next, and cost 1.5 bytes an id until {@link #close}.
 */
final class IdJoin implements AutoCloseable {
  private static final int SEGMENTS_PER_GROUP = 16;

  /** A lookup in a segment costs about as much as adding this many keys to a filter. */
  private static final int KEYS_PER_LOOKUP = 20;

  /** Receives two rows with the same id. */
  @FunctionalInterface
  interface Match {
    void found(int newRow, Segment stored, int storedRow);
  }

  private record Group(KeyFilter filter, Set<Long> members) {}

  private final long groupRows;
  private final List<Group> groups = new ArrayList<>();

  IdJoin(StoreOptions options) {
    groupRows = (long) SEGMENTS_PER_GROUP * options.segmentRows();
  }

  synchronized void join(Segment added, List<Segment> stored, Match match) {
    List<Segment> unfiltered = regroup(stored);
    long unfilteredRows = unfiltered.stream().mapToLong(segment -> segment.rows).sum();
    if ((long) added.rows * unfiltered.size() * KEYS_PER_LOOKUP > unfilteredRows) {
      long allRows = stored.stream().mapToLong(segment -> segment.rows).sum();
      unfiltered.forEach(segment -> addToGroup(segment, allRows));
    } else {
      unfiltered.forEach(segment -> joinDirectly(added, segment, match));
    }
    List<List<Segment>> members = groups.stream().map(group -> membersOf(group, stored)).toList();
    var matches = new KeyMatches(added, match);
    long[] passed = new long[0];
    KeyIndex.Scan scan = added.idIndex.new Scan();
    for (int count = scan.next(); count > 0; count = scan.next()) {
      passed = count <= passed.length ? passed : new long[count];
      for (int i = 0; i < groups.size(); i++) {
        int passedCount = groups.get(i).filter.sift(scan.entries(), count, passed);
        for (Segment member : members.get(i)) {
          lookUp(passed, passedCount, member, matches::add);
        }
      }
    }
    matches.flush();
  }

  /** Joins two segments with no filter, by looking the smaller one's keys up in the larger. */
  static void joinDirectly(Segment added, Segment stored, Match match) {
    boolean swap = stored.rows < added.rows;
    Segment smaller = swap ? stored : added;
    var matches = new KeyMatches(added, match);
    Match found = swap ? (storedRow, _, row) -> matches.add(row, stored, storedRow) : matches::add;
    KeyIndex.Scan scan = smaller.idIndex.new Scan();
    for (int count = scan.next(); count > 0; count = scan.next()) {
      lookUp(scan.entries(), count, swap ? added : stored, found);
    }
    matches.flush();
  }

  private static void lookUp(long[] entries, int count, Segment in, Match sameKey) {
    for (int i = 0; i < count; i++) {
      int row = KeyIndex.rowOf(entries[i]);
      in.idIndex.find(KeyIndex.keyOf(entries[i]), other -> sameKey.found(row, in, other));
    }
  }

  /** Drops the groups whose segments are gone, and returns the segments that are in no group. */
  private List<Segment> regroup(List<Segment> stored) {
    for (Group group : List.copyOf(groups)) {
      if (membersOf(group, stored).isEmpty()) {
        groups.remove(group);
        group.filter.close();
      }
    }
    return stored.stream()
        .filter(segment -> groups.stream().noneMatch(g -> g.members.contains(segment.serial)))
        .toList();
  }

  private static List<Segment> membersOf(Group group, List<Segment> stored) {
    return stored.stream().filter(segment -> group.members.contains(segment.serial)).toList();
  }

  private void addToGroup(Segment segment, long allRows) {
    if (groups.isEmpty() || groups.getLast().filter.room() < segment.rows) {
      long capacity = Math.max(segment.rows, Math.min(groupRows, 2 * allRows));
      groups.add(new Group(new KeyFilter(capacity), new HashSet<>()));
    }
    groups.getLast().filter.addAll(segment.idIndex);
    groups.getLast().members.add(segment.serial);
  }

  /** Frees the filters. A later join builds them again. */
  @Override
  public synchronized void close() {
    groups.forEach(group -> group.filter.close());
    groups.clear();
  }
}
