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
 *
 * @param after the last revision that the hospital sent
 */
public record SkippedRevisions(String id, long after, long through) implements ControlRow {
  private static final String TAG = "after";
  private static final String ID_END = "!!";

  static Optional<ControlRow> decode(Event row) {
    Long after = Longs.tryParse(row.details().tags().getOrDefault(TAG, ""));
    if (after == null || !row.id().endsWith(ID_END)) {
      return Optional.empty();
    }
    String id = row.id().substring(0, row.id().length() - ID_END.length());
    return Optional.of(new SkippedRevisions(id, after, row.revision()));
  }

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
        .flatMap(row -> ControlRow.in(row, SkippedRevisions.class))
        .filter(skipped -> skipped.through == now.revision())
        .map(SkippedRevisions::after)
        .orElse(now.revision());
  }
}
