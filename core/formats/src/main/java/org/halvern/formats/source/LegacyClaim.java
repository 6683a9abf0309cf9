package org.halvern.formats.source;

import com.google.common.base.Enums;
import org.halvern.model.Details;
import org.halvern.model.Event;
import org.halvern.model.Times;
import org.jspecify.annotations.Nullable;

/**
 * What a load that takes the place of {@code legacy} tells every site of the events that release
 * 0.1 made of its rows. Their ids do not show where they came from, so a site removes only those
 * that a load claims. Claims travel as events, and are never stored.
 */
public record LegacyClaim(Kind kind, Event sent) implements LoadRecord {
  /** What is claimed. */
  public enum Kind {
    /** The event with this id. */
    ID,
    /** Not the event with this id: some site has corrected it, and may have moved it here. */
    CORRECTED_ID,
    /** The patient's events whose ids derive from this table and row key, whatever they say. */
    ORIGIN
  }

  /** The time of a row whose events may lie at any. */
  public static final long ANY_TIME = Times.EARLIEST;

  private static final String EVENT_ID = "l";

  public static Event of(Kind kind, String patient, long time, String text) {
    long allowed = Math.clamp(time, Times.EARLIEST, Times.LATEST);
    return new Event(
        EVENT_ID,
        1,
        false,
        patient,
        kind.name(),
        allowed,
        Double.NaN,
        "",
        Details.NONE.withVisit(text));
  }

  /** The id or the origin. */
  public String text() {
    return sent.details().visit();
  }

  /** Null for an event of a data set that is no claim. */
  static @Nullable LegacyClaim decode(Event event) {
    Kind kind =
        event.id().equals(EVENT_ID) ? Enums.getIfPresent(Kind.class, event.code()).orNull() : null;
    return kind == null ? null : new LegacyClaim(kind, event);
  }
}
