package org.halvern.formats.source;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.halvern.formats.EventFields;
import org.halvern.model.Details;
import org.halvern.model.Event;

/**
 * Says that an event of one source was also acknowledged to another, or over HTTP. It is a
 * retraction with the event's revision, and belongs to that other holder.
 */
public record Hold(String id, long revision, boolean hasEnded) implements ControlRow {
  public static final String TAG = "holds";

  private static final String BY_ID = "yes";
  private static final String ENDED = "no";
  private static final String SEPARATOR = "!";
  private static final int DIGEST_CHARS = 16;

  /**
   * Empty unless the sent event repeats the stored one, and its sender is a further holder.
   *
   * @param takesNone which stored events gain no holder. A data set's gain none, so that refreshing
   *     and erasing the data set still reach them
   */
  public static Optional<Event> of(Event sent, Event stored, Predicate<Event> takesNone) {
    boolean repeats =
        sent.revision() == stored.revision()
            || (sent.revision() < stored.revision() && !sent.deleted() && isOfExtract(stored));
    return repeats
            && !stored.details().source().isEmpty()
            && areOfTwo(sent, stored)
            && !takesNone.test(stored)
            && !(stored.deleted() && stored.details().tags().containsKey(Declared.TABLE_TAG))
        ? Optional.of(of(sent))
        : Optional.empty();
  }

  /** For the stored event's holder, if another source's extract takes its place. */
  public static Optional<Event> ofRevised(
      Event stored, Event revision, Predicate<Event> takesNone) {
    return isOfExtract(revision)
            && areOfTwo(revision, stored)
            && !stored.deleted()
            && !takesNone.test(stored)
        ? Optional.of(of(stored))
        : Optional.empty();
  }

  private static boolean areOfTwo(Event one, Event other) {
    return !SourceNames.shown(one.details().source())
        .equals(SourceNames.shown(other.details().source()));
  }

  private static boolean isOfExtract(Event event) {
    String source = event.details().source();
    return !source.isEmpty() && SourceNames.shown(source).equals(source);
  }

  /** The row by which the event's sender holds it. */
  public static Event of(Event sent) {
    String holder = sent.details().source();
    String id = sent.id();
    String suffix = SEPARATOR + RowIds.digits(RowIds.hash(holder, id), DIGEST_CHARS);
    boolean fits = id.length() + suffix.length() <= EventFields.MAX_TEXT_CHARS;
    var tags = new TreeMap<>(Maps.filterKeys(sent.details().tags(), Declared.TABLE_TAG::equals));
    tags.put(TAG, fits ? BY_ID : id);

    return Event.retraction(fits ? id + suffix : suffix, sent.revision())
        .with(Details.NONE.withTags(ImmutableSortedMap.copyOfSorted(tags)).withSource(holder));
  }

  /** What takes the place of a hold whose event has been retracted by id since. */
  public static Event ended(Event hold, Event retraction) {
    return Event.retraction(hold.id(), retraction.revision())
        .with(hold.details().withTags(ImmutableSortedMap.of(TAG, ENDED)));
  }

  /** Another revision in a source's extract is still that event, and a correction is not. */
  public boolean holds(Event stored) {
    return !hasEnded && (stored.revision() == revision || isOfExtract(stored));
  }

  public static boolean mayBeOne(Details details) {
    return details.tags().containsKey(TAG);
  }

  /** False only if the row with this id holds no event whose id passes the test. */
  public static boolean mayHold(String rowId, Predicate<String> ids) {
    int end = rowId.length() - SEPARATOR.length() - DIGEST_CHARS;
    return end <= 0 || ids.test(rowId.substring(0, end));
  }

  static Optional<ControlRow> decode(Event row) {
    int end = row.id().length() - SEPARATOR.length() - DIGEST_CHARS;
    String tag = row.details().tags().get(TAG);
    if (tag == null || !row.id().startsWith(SEPARATOR, end)) {
      return Optional.empty();
    }
    return Optional.of(
        new Hold(end > 0 ? row.id().substring(0, end) : tag, row.revision(), tag.equals(ENDED)));
  }
}
