package org.halvern.formats.source;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.primitives.Longs;
import java.util.Optional;
import java.util.function.Function;
import org.halvern.model.Details;
import org.halvern.model.Event;

/**
 * The revisions of a corrected event that merges of patients have used up. The hospital does not
 * know of them, so its own next one would pass for a late copy. They are stored as a retraction
 * with the last of them as its revision.
 */
public final class SkippedRevisions {
  private static final String TAG = "after";
  private static final String ID_END = "!!";

  private SkippedRevisions() {}

  /**
   * The row that says that a merge gives this stored correction its next revision.
   *
   * @param stored finds a row by its id
   */
  public static Event rowFor(
      Event correction, String source, Function<String, Optional<Event>> stored) {
    var tags = ImmutableSortedMap.of(TAG, Long.toString(lastSent(correction, stored)));
    return Event.retraction(correction.id() + ID_END, correction.revision() + 1)
        .with(Details.NONE.withTags(tags).withSource(source));
  }

  /** Whether the event has such a revision, which the stored one has passed. */
  public static boolean has(Event sent, Event now, Function<String, Optional<Event>> stored) {
    return sent.revision() > 1
        && sent.revision() < now.revision()
        && sent.revision() > lastSent(now, stored);
  }

  private static long lastSent(Event now, Function<String, Optional<Event>> stored) {
    return stored
        .apply(now.id() + ID_END)
        .filter(row -> row.deleted() && row.revision() == now.revision())
        .map(row -> Longs.tryParse(row.details().tags().getOrDefault(TAG, "")))
        .orElse(now.revision());
  }
}
