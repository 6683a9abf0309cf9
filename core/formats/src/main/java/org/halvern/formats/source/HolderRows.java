package org.halvern.formats.source;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import java.util.Optional;
import java.util.TreeMap;
import org.halvern.formats.EventFields;
import org.halvern.model.Details;
import org.halvern.model.Event;

/**
 * Rows that say that an event of one source was also acknowledged to another, or over HTTP. Each is
 * a retraction with the event's revision, and belongs to that other holder.
 */
public final class HolderRows {
  private static final String TAG = "holds";
  private static final String FIRST_TAG = "first";
  private static final String BY_ID = "yes";
  private static final String SEPARATOR = "!";
  private static final int DIGEST_CHARS = 16;

  private HolderRows() {}

  /**
   * Empty unless the sent event repeats the stored one, and its sender is a further holder. A data
   * set's event has none, so that refreshing and erasing the data set still reach it.
   *
   * @param isOfDataSet whether a data set sends it, and so finds a copy from a file of its export
   */
  public static Optional<Event> of(Event sent, Event stored, boolean isOfDataSet) {
    String first = stored.details().source();
    String holder = sent.details().source();
    if (sent.revision() != stored.revision()
        || first.isEmpty()
        || SourceNames.shown(first).equals(SourceNames.shown(holder))
        || (Original.isDue(stored) && !isOfDataSet)
        || (stored.deleted() && stored.details().tags().containsKey(Declared.TABLE_TAG))) {
      return Optional.empty();
    }
    return Optional.of(of(sent, first));
  }

  /** For an event that waits, and whose place a source's copy may take meanwhile. */
  public static Event ofWaiting(Event sent) {
    return of(sent, "");
  }

  private static Event of(Event sent, String first) {
    String holder = sent.details().source();
    String id = sent.id();
    String suffix = SEPARATOR + RowIds.digits(RowIds.hash(holder, id), DIGEST_CHARS);
    boolean fits = id.length() + suffix.length() <= EventFields.MAX_TEXT_CHARS;
    var tags = new TreeMap<>(Maps.filterKeys(sent.details().tags(), Declared.TABLE_TAG::equals));
    tags.put(TAG, fits ? BY_ID : id);
    tags.put(FIRST_TAG, first);
    tags.values().removeIf(String::isEmpty);
    return Event.retraction(fits ? id + suffix : suffix, sent.revision())
        .with(Details.NONE.withTags(ImmutableSortedMap.copyOfSorted(tags)).withSource(holder));
  }

  /** A revision in the first source's extract is still that event, and a correction is not. */
  public static boolean holds(Event hold, Event stored) {
    return stored.revision() == hold.revision()
        || (stored.revision() > hold.revision()
            && stored.details().source().equals(hold.details().tags().get(FIRST_TAG)));
  }

  public static boolean mayBeOne(Details details) {
    return details.tags().containsKey(TAG);
  }

  /** The id of the event that the row holds; empty for any other row. */
  public static String heldId(Event row) {
    int end = row.id().length() - SEPARATOR.length() - DIGEST_CHARS;
    if (!row.deleted() || !mayBeOne(row.details()) || !row.id().startsWith(SEPARATOR, end)) {
      return "";
    }
    return end > 0 ? row.id().substring(0, end) : row.details().tags().getOrDefault(TAG, "");
  }
}
