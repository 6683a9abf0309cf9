package org.halvern.formats.source;

import com.google.common.collect.ImmutableSortedMap;
import java.util.Optional;
import org.halvern.model.Details;
import org.halvern.model.Event;

/**
 * Says that a field of a data set's event had some value until a load changed it. The value is
 * hashed into the row's id, which lies on disk, so it can only be asked for.
 */
public record FormerValue(String id) implements ControlRow {
  public static final String TAG = "former";

  private static final String SEPARATOR = "!<";
  private static final ImmutableSortedMap<String, String> TAGS = ImmutableSortedMap.of(TAG, "yes");

  public static String rowIdOf(String id, String field, String value) {
    return id + SEPARATOR + RowIds.digits(RowIds.hash(id, field, value), Original.DIGEST_CHARS);
  }

  /** It names no table, so later loads keep it. */
  public static Event rowFor(String rowId, String source) {
    return Event.retraction(rowId, 1).with(Details.NONE.withTags(TAGS).withSource(source));
  }

  public static boolean isIn(Details details) {
    return details.tags().equals(TAGS);
  }

  static Optional<ControlRow> decode(Event row) {
    int end = row.id().length() - SEPARATOR.length() - Original.DIGEST_CHARS;
    return row.id().startsWith(SEPARATOR, end) && isIn(row.details())
        ? Optional.of(new FormerValue(row.id().substring(0, end)))
        : Optional.empty();
  }
}
