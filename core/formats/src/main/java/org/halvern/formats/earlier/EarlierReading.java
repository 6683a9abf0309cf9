package org.halvern.formats.earlier;

import org.halvern.formats.NormalText;
import org.halvern.formats.source.RowIds;
import org.halvern.model.Event;

/**
 * The event that an earlier release made of a row. A load tells it to the sites that may hold its
 * correction, which learn from it what that correction changed. It is never stored.
 */
public final class EarlierReading {
  private static final String BEFORE_ID = "o";

  private EarlierReading() {}

  public static Event of(Event earlier) {
    return NormalText.of(earlier.withId(BEFORE_ID + RowIds.own(earlier.id())));
  }

  /** For an event of a data set's load. */
  public static boolean isOne(Event sent) {
    return sent.id().startsWith(BEFORE_ID);
  }

  /** The id that the release gave the event. */
  public static String idIn(Event reading) {
    return reading.id().substring(BEFORE_ID.length());
  }
}
