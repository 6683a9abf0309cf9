package org.halvern.storage.ids;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.halvern.storage.codec.KeyIndex;
import org.halvern.storage.codec.KeyLocator;
import org.halvern.storage.segment.ReferenceCount;
import org.halvern.storage.segment.Segment;

/** Segments that share a locator of their ids. Its memory is freed by its last user. */
public final class IdGroup {
  /** A segment's group, and its number there. */
  public record Place(IdGroup group, int member) {}

  final KeyLocator locator;
  private final ReferenceCount users = new ReferenceCount();
  private final AtomicLong goneRows = new AtomicLong();
  private long addedRows;
  private volatile boolean retired;

  IdGroup(long capacity) {
    locator = new KeyLocator(capacity);
  }

  /** Takes in as many of the segments as fit, from the first on, and says how many. */
  int admit(List<Segment> segments, int threads) {
    List<KeyIndex> indexes = segments.stream().map(segment -> segment.idIndex).toList();
    int count = locator.roomFor(indexes);
    int first = locator.addAll(indexes.subList(0, count), threads);
    for (int i = 0; i < count; i++) {
      addedRows += segments.get(i).rows;
      segments.get(i).place = new Place(this, first + i);
    }
    return count;
  }

  /** A member was closed. Its entries stay, and are ignored. */
  public void noteGone(int rows) {
    goneRows.addAndGet(rows);
  }

  long liveRows() {
    return addedRows - goneRows.get();
  }

  boolean isMostlyGone() {
    return goneRows.get() > liveRows();
  }

  public boolean isRetired() {
    return retired;
  }

  void retire() {
    retired = true;
    release();
  }

  /** Adds a user, unless the last one has already gone. */
  boolean tryRetain() {
    return users.tryAdd();
  }

  void release() {
    if (users.remove()) {
      locator.close();
    }
  }
}
