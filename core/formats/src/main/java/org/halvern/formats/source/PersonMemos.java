package org.halvern.formats.source;

import org.halvern.model.Event;

/**
 * What a row of OMOP's {@code person} says, and gave no event for. Other tables may change that.
 */
public enum PersonMemos {
  /** A death, of which a row of {@code death} tells too. */
  HIDDEN_DEATH,
  /** A sex, for which the patient has neither a birth nor any other date. */
  UNDATED_SEX,
  /** Likewise a row of {@code death} with no date. */
  UNDATED_DEATH;

  public static final String TABLE = "person";

  public Event of(String patient) {
    return Memos.memo(idOf(patient), table(), ResourceVersion.UNKNOWN, name());
  }

  public String table() {
    return this == UNDATED_DEATH ? "death" : TABLE;
  }

  public String idOf(String patient) {
    return RowIds.ofResource(name(), patient, 0);
  }

  public boolean is(Event row) {
    return Memos.meaningOf(row).equals(name());
  }
}
