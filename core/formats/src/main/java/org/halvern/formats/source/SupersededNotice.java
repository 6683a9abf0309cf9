package org.halvern.formats.source;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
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

  /**
   * The {@link SupersededId} that a site stores once it has dropped the event. It does not name the
   * new ids, since each distinct set of tags takes memory, and every row of an extract may have
   * changed.
   */
  public static Event rowFor(Event notice) {
    var tags = Maps.filterKeys(notice.details().tags(), Declared.TABLE_TAG::equals);
    return notice
        .withId(SupersededId.rowIdOf(notice.id()))
        .with(notice.details().withTags(ImmutableSortedMap.copyOfSorted(tags)));
  }
}
