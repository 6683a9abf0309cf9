package org.halvern.formats.earlier;

import java.util.Optional;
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

  /** Of a row that now gives another event its end. */
  public static Event ofEnd(Event end, Event ended) {
    Event reading = of(end);
    return reading.withId(RowIds.withPrevious(reading.id(), ended.id()));
  }

  /** The importer's id of that other event, if the reading is one {@link #ofEnd}. */
  public static Optional<String> endedBy(Event reading) {
    String rest = reading.id().substring(RowIds.own(reading.id()).length()).strip();
    return rest.isEmpty() ? Optional.empty() : Optional.of(rest);
  }

  /** For an event of a data set's load. */
  public static boolean isOne(Event sent) {
    return sent.id().startsWith(BEFORE_ID);
  }

  /** The id that the release gave the event. */
  public static String idIn(Event reading) {
    return RowIds.own(reading.id()).substring(BEFORE_ID.length());
  }
}
