package org.halvern.formats.source;

import org.halvern.model.Details;
import org.halvern.model.Event;

/** Says that a correction of an earlier release needs no more carrying over to today's reading. */
public record SettledCorrection(String id) implements ControlRow {
  static final String ID_END = "!=";

  public static Event rowFor(Event correction) {
    return Event.retraction(rowIdOf(correction.id()), 1)
        .with(Details.NONE.withSource(SourceNames.correctionsOf(correction.details().source())));
  }

  public static String rowIdOf(String id) {
    return id + ID_END;
  }
}
