package org.halvern.formats.source;

import com.google.common.primitives.Longs;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Map;
import java.util.TreeMap;

/**
 * Which copy of a FHIR resource some events come from. Their tags say it.
 *
 * @param number the {@code versionId}, or 0 if that is no number
 * @param time in milliseconds, the {@code lastUpdated} of a copy with no number; or {@link
 *     #NO_TIME}
 * @param isSubsetted whether the server has left elements out
 */
public record ResourceVersion(long number, long time, boolean isSubsetted) {
  public static final String NUMBER_TAG = "version";
  public static final String TIME_TAG = "updated";

  public static final long NO_TIME = 0;

  /** Either text may be empty or malformed. */
  public static ResourceVersion ofCopy(String versionId, String lastUpdated, boolean isSubsetted) {
    Long number = Longs.tryParse(versionId);
    return number != null && number > 0
        ? new ResourceVersion(number, NO_TIME, isSubsetted)
        : new ResourceVersion(0, timeIn(lastUpdated), isSubsetted);
  }

  /** {@link #NO_TIME} unless the text is an instant. */
  public static long timeIn(String instant) {
    try {
      return instant.isEmpty() ? NO_TIME : Instant.parse(instant).toEpochMilli();
    } catch (DateTimeParseException | ArithmeticException _) {
      return NO_TIME;
    }
  }

  public boolean hasTime() {
    return time != NO_TIME;
  }

  public Map<String, String> tags() {
    Map<String, String> tags = new TreeMap<>();
    if (number > 0) {
      tags.put(NUMBER_TAG, Long.toString(number));
    }
    if (hasTime()) {
      tags.put(TIME_TAG, Instant.ofEpochMilli(time).toString());
    }
    if (isSubsetted) {
      tags.put("subsetted", "yes");
    }
    return tags;
  }
}
