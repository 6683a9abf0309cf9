package org.halvern.storage.ids;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.halvern.storage.codec.KeyIndex;
import org.halvern.storage.codec.KeyLocator;
import org.halvern.storage.segment.Segment;
import org.jspecify.annotations.Nullable;

/** The cheapest way, as of now, to find keys in some open segments. For one thread. */
public final class IdLookup implements AutoCloseable {
  /** Receives a segment that may have the key of an entry. */
  @FunctionalInterface
  interface Candidate {
    void found(long entry, Segment segment);
  }

  private static final class Members {
    final IdGroup group;
    final @Nullable Segment[] byNumber;

    Members(IdGroup group) {
      this.group = group;
      byNumber = new Segment[group.size()];
    }

    void forEachWith(long entry, Candidate action) {
      group.locator.forEachMemberWith(
          KeyIndex.keyOf(entry),
          number -> {
            Segment member = byNumber[number];
            if (member != null) {
              action.found(entry, member);
            }
          });
    }
  }

  private final List<Members> groups = new ArrayList<>();
  private final List<Segment> ungrouped = new ArrayList<>();

  @SuppressWarnings("UnusedVariable") // Without a use, the compiler would drop the loads.
  private long touched;

  public IdLookup(List<Segment> segments) {
    for (Segment segment : segments) {
      IdGroup.Place place = segment.place;
      Members members = place == null ? null : retain(place.group());
      if (place != null && members == null) {
        place = Objects.requireNonNull(segment.place); // Its group has just been merged.
        members = retain(place.group());
      }
      if (place == null || members == null) {
        ungrouped.add(segment);
      } else {
        members.byNumber[place.member()] = segment;
      }
    }
  }

  private @Nullable Members retain(IdGroup group) {
    for (Members known : groups) {
      if (known.group.equals(group)) {
        return known;
      }
    }
    if (!group.tryRetain()) {
      return null;
    }
    groups.add(new Members(group));
    return groups.getLast();
  }

  List<Segment> ungrouped() {
    return ungrouped;
  }

  /** Passes on, once each, the segments that may have a key. */
  public void forEachWith(long key, Consumer<Segment> action) {
    for (Members members : groups) {
      touched += members.group.locator.touch(key);
    }
    for (Segment segment : ungrouped) {
      touched += segment.idIndex.touch(key);
    }
    for (Members members : groups) {
      members.forEachWith(KeyIndex.entry(key, 0), (_, segment) -> action.accept(segment));
    }
    ungrouped.forEach(action);
  }

  /** Passes on the grouped segments that may have the keys of some entries of an index. */
  void forEachGroupedWith(KeyIndex index, long[] entries, int count, Candidate action) {
    for (Members members : groups) {
      KeyLocator locator = members.group.locator;
      for (int i = 0; i < count; i++) {
        touched += locator.touch(KeyIndex.keyOf(entries[i]));
      }
      for (int reading = 0; reading < index.readingsOfAKey(locator.lackingBits()); reading++) {
        for (int i = 0; i < count; i++) {
          members.forEachWith(entries[i] + KeyIndex.entry(reading, 0), action);
        }
      }
    }
  }

  @Override
  public void close() {
    groups.forEach(members -> members.group.release());
    groups.clear();
  }
}
