package org.halvern.formats.source;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.primitives.Longs;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.halvern.model.Details;
import org.halvern.model.Event;

/**
 * Which copy of a FHIR resource some events come from. Their tags say it.
 *
 * @param number the {@code versionId}, or 0 if that is no number. For a deletion that names none, a
 *     site stores that of the copy which it deleted
 * @param time in milliseconds, or {@link #NO_TIME}: the {@code lastUpdated} of a copy with no
 *     number, or for such a deletion a time by which it was made
 * @param isSubsetted whether the server has left elements out
 * @param isDeletion whether it is a deletion that names no version of its own
 */
public record ResourceVersion(long number, long time, boolean isSubsetted, boolean isDeletion) {
  public static final long NO_TIME = 0;
  public static final ResourceVersion UNKNOWN = new ResourceVersion(0, NO_TIME, false, false);

  private static final String NUMBER = "version";
  private static final String TIME = "updated";
  private static final String SUBSETTED = "subsetted";
  private static final String DELETION = "deleted";
  private static final String YES = "yes";

  /** The keys of its tags. */
  public static final Set<String> TAGS = Set.of(NUMBER, TIME, SUBSETTED, DELETION);

  /** Either text may be empty or malformed. */
  public static ResourceVersion ofCopy(String versionId, String lastUpdated, boolean isSubsetted) {
    long number = numberIn(versionId);
    return new ResourceVersion(
        number, number > 0 ? NO_TIME : timeIn(lastUpdated), isSubsetted, false);
  }

  public static ResourceVersion ofDeletion(String versionId, long time) {
    long number = numberIn(versionId);
    return new ResourceVersion(number, number > 0 ? NO_TIME : time, false, number == 0);
  }

  public static ResourceVersion of(Event event) {
    Map<String, String> tags = event.details().tags();
    return new ResourceVersion(
        numberIn(tags.getOrDefault(NUMBER, "")),
        timeIn(tags.getOrDefault(TIME, "")),
        tags.containsKey(SUBSETTED),
        tags.containsKey(DELETION));
  }

  /** {@link #NO_TIME} unless the text is an instant. */
  public static long timeIn(String instant) {
    try {
      return instant.isEmpty() ? NO_TIME : Instant.parse(instant).toEpochMilli();
    } catch (DateTimeParseException | ArithmeticException _) {
      return NO_TIME;
    }
  }

  private static long numberIn(String versionId) {
    Long number = Longs.tryParse(versionId);
    return number == null ? 0 : Math.max(0, number);
  }

  /** Negative if this is surely older, positive if surely newer, and else 0. */
  public int orderAgainst(ResourceVersion other) {
    if (number > 0 && other.number > 0) {
      return Long.compare(number, other.number);
    }
    return hasTime() && other.hasTime() ? Long.compare(time, other.time) : 0;
  }

  public boolean hasTime() {
    return time != NO_TIME;
  }

  public Map<String, String> tags() {
    Map<String, String> tags = new TreeMap<>();
    if (number > 0) {
      tags.put(NUMBER, Long.toString(number));
    }
    if (hasTime()) {
      tags.put(TIME, Instant.ofEpochMilli(time).toString());
    }
    if (isSubsetted) {
      tags.put(SUBSETTED, YES);
    }
    if (isDeletion) {
      tags.put(DELETION, YES);
    }
    return tags;
  }

  /** The event with this version in place of its own. */
  public Event onto(Event event) {
    var all = new TreeMap<>(event.details().tags());
    all.keySet().removeAll(TAGS);
    all.putAll(tags());
    return event.with(event.details().withTags(ImmutableSortedMap.copyOfSorted(all)));
  }

  /** A row that is no event, and holds the id and this version. */
  public Event placeholder(String id, String table) {
    var tags = ImmutableSortedMap.of(Declared.TABLE_TAG, table);
    return onto(Event.retraction(id, 1).with(Details.NONE.withTags(tags)));
  }
}
