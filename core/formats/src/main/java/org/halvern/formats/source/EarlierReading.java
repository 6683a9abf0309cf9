package org.halvern.formats.source;

import java.util.Optional;
import org.halvern.formats.NormalText;
import org.halvern.model.Event;

/**
 * The event that an earlier release made of a row. A load tells it to the sites that may hold its
 * correction, which learn from it what that correction changed. It is never stored.
 */
public record EarlierReading(Event sent) implements LoadRecord {
  private static final String BEFORE_ID = "o";

  public static Event of(Event earlier) {
    return NormalText.of(earlier.withId(BEFORE_ID + RowIds.own(earlier.id())));
  }

  /** Of a row that now gives another event its end. */
  public static Event ofEnd(Event end, Event ended) {
    Event reading = of(end);
    return reading.withId(RowIds.withPrevious(reading.id(), ended.id()));
  }

  /** The importer's id of that other event, if the reading is one {@link #ofEnd}. */
  public Optional<String> endedId() {
    String rest = sent.id().substring(RowIds.own(sent.id()).length()).strip();
    return rest.isEmpty() ? Optional.empty() : Optional.of(rest);
  }

  static boolean isOne(Event sent) {
    return sent.id().startsWith(BEFORE_ID);
  }

  /** The id that the release gave the event. */
  public String id() {
    return RowIds.own(sent.id()).substring(BEFORE_ID.length());
  }
}
