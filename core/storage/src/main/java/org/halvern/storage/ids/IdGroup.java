package org.halvern.storage.ids;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.halvern.storage.codec.KeyLocator;
import org.halvern.storage.segment.ReferenceCount;
import org.halvern.storage.segment.Segment;
import org.jspecify.annotations.Nullable;

/** Segments that share a locator of their ids. Its memory is freed by its last user. */
public final class IdGroup {
  /** A segment's group, and its number there. */
  public record Place(IdGroup group, int member) {}

  final KeyLocator locator;
  private final ReferenceCount users = new ReferenceCount();
  private final @Nullable Segment[] members;
  private final long rows;
  private long goneRows;

  /** The caller keeps the segments open until it has had them {@link #enter}. */
  IdGroup(List<Segment> segments, Runnable betweenSteps) {
    locator =
        new KeyLocator(segments.stream().map(segment -> segment.idIndex).toList(), betweenSteps);
    members = segments.toArray(Segment[]::new);
    rows = IdGroups.rowsOf(segments);
  }

  synchronized void enter() {
    for (int member = 0; member < members.length; member++) {
      Objects.requireNonNull(members[member]).place = new Place(this, member);
    }
  }

  /** A member was closed. Its entries stay, and are ignored. */
  public synchronized void noteGone(int member) {
    goneRows += Objects.requireNonNull(members[member]).rows;
    members[member] = null;
  }

  /** With those that have gone. */
  int size() {
    return members.length;
  }

  synchronized List<Segment> members() {
    return Arrays.stream(members).filter(Objects::nonNull).toList();
  }

  synchronized long liveRows() {
    return rows - goneRows;
  }

  synchronized boolean isWasteful() {
    return 3 * goneRows > rows;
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
