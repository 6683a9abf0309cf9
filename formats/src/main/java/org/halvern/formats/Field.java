package org.halvern.formats;

import java.util.Locale;

/** The fields of an event, as files and JSON name them. */
public enum Field {
  ID,
  REVISION,
  DELETED,
  PATIENT,
  CODE,
  TIME,
  VALUE,
  UNIT;

  boolean isText() {
    return this == ID || this == PATIENT || this == CODE || this == UNIT;
  }

  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
