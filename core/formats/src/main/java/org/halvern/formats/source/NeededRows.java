package org.halvern.formats.source;

import com.google.common.base.Enums;
import org.halvern.model.Event;
import org.halvern.model.Times;
import org.jspecify.annotations.Nullable;

/**
 * Rows on which a load's meaning depends, and which it does not hold. It tells the site, which
 * refuses the load if an earlier one of the source had them. They travel as events, and are never
 * stored.
 */
public enum NeededRows {
  /** The patient's birth, if it is after the given time. */
  BIRTH,
  /** The patient's visits. */
  VISITS,
  /** The patient's reports. */
  REPORTS,
  /** Any of the patient's rows after the given time. */
  HISTORY,
  /** Any of the patient's rows before the given time, which would date their sex. */
  FIRST_EVENT,
  /** A stay that holds the given time. Here the site refuses the load if it has none. */
  STAY,
  /** Every patient, since one is named by an identifier. */
  PATIENTS,
  MEDICATIONS,
  /** The locations that are in intensive care. */
  LOCATIONS;

  private static final String ID = "n";

  /** Whether the need is the same whoever the patient is. */
  public boolean isOfAll() {
    return this == PATIENTS || this == MEDICATIONS || this == LOCATIONS;
  }

  public Event asEvent(String patient, long time) {
    long allowed = Math.clamp(time, Times.EARLIEST, Times.LATEST);
    return new Event(ID, 1, false, isOfAll() ? "-" : patient, name(), allowed, Double.NaN, "");
  }

  /** Null for an event of a data set that stands for no need. */
  public static @Nullable NeededRows of(Event event) {
    return event.id().equals(ID)
        ? Enums.getIfPresent(NeededRows.class, event.code()).orNull()
        : null;
  }
}
