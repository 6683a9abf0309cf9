package org.halvern.formats.source;

import com.google.common.collect.ImmutableSortedMap;
import org.halvern.formats.DerivedTags;
import org.halvern.model.Details;
import org.halvern.model.Event;

/** Tells a site of an event that a row no longer gives under that id. */
public record SupersededNotice(Event sent) implements LoadRecord {
  private static final String MARK_TAG = "mark";

  public static Event of(Event previous) {
    String table = previous.details().tags().getOrDefault(Declared.TABLE_TAG, "");
    String mark = DerivedTags.markOfOldExport(previous);
    var tags =
        mark.isEmpty()
            ? ImmutableSortedMap.of(Declared.TABLE_TAG, table)
            : ImmutableSortedMap.of(Declared.TABLE_TAG, table, MARK_TAG, mark);
    return Event.retraction(RowIds.own(previous.id()), 1).with(Details.NONE.withTags(tags));
  }

  /** The {@link DerivedTags#markOfOldExport} of the event as that release read it. */
  public String mark() {
    return sent.details().tags().getOrDefault(MARK_TAG, "");
  }
}
