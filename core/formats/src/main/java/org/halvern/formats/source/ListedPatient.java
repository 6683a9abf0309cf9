package org.halvern.formats.source;

import org.halvern.model.Event;

/**
 * Names a patient whose events a load replaces. The list travels among the events, so it may have
 * any length and order. It is never stored.
 */
public record ListedPatient(String patient) implements LoadRecord {
  private static final String ID = "p";

  /** The patient is named as in the data set. */
  public static Event asEvent(String patient) {
    return new Event(ID, 1, false, patient, "LISTED", 0, Double.NaN, "");
  }

  public static boolean isOne(Event event) {
    return event.id().equals(ID);
  }

  /** Names nobody, so that it cannot leak into a log. */
  @Override
  public String toString() {
    return "ListedPatient";
  }
}
