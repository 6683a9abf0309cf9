package org.halvern.storage;

import org.halvern.model.Event;
import org.halvern.model.Times;

/** What two copies of one revision must agree on. The empty code marks a retraction. */
record Content(int patient, String code, String unit, long time, double value) {
  static final Content RETRACTION = new Content(PatientTable.ABSENT, "", "", 0, Double.NaN);

  static Content of(Event event, int patient) {
    return event.deleted()
        ? RETRACTION
        : new Content(patient, event.code(), event.unit(), event.time(), event.value());
  }

  /** Refuses what no reader of events lets through, since the encodings rely on these limits. */
  static void requireStorable(Event event) {
    boolean contentFits =
        !event.code().isEmpty()
            && event.time() >= Times.EARLIEST
            && event.time() <= Times.LATEST
            && !Double.isInfinite(event.value());
    if (event.id().isEmpty() || event.revision() < 1 || !(event.deleted() || contentFits)) {
      throw new IllegalArgumentException("an event was not validated before it was stored");
    }
  }

  boolean isRetraction() {
    return code.isEmpty();
  }

  @Override
  public String toString() {
    return "Content";
  }
}
