package org.halvern.formats.source;

import com.google.common.collect.ImmutableSortedMap;
import org.halvern.model.Details;
import org.halvern.model.Event;

/**
 * An id that a data set's event had when its source was unloaded. It outlasts the erasure, so that
 * the id passes to no other event, and it says nothing else of the event.
 */
public record UnloadedId(String id) implements ControlRow {
  static final String ID_END = "!/";

  private static final ImmutableSortedMap<String, String> TAGS =
      ImmutableSortedMap.of("unloaded", "yes");

  public static String rowIdOf(String id) {
    return id + ID_END;
  }

  /** It names no table, so later loads keep it. */
  public static Event rowFor(String id, String source) {
    return Event.retraction(rowIdOf(id), 1).with(Details.NONE.withTags(TAGS).withSource(source));
  }

  public static boolean isIn(Details details) {
    return details.tags().equals(TAGS);
  }
}
