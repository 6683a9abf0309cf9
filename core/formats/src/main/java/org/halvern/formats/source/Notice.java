package org.halvern.formats.source;

import com.google.common.base.Enums;
import java.util.Set;
import org.halvern.model.Details;
import org.halvern.model.Event;
import org.jspecify.annotations.Nullable;

/**
 * What a load tells every site of a patient, since it bears on what earlier loads stored there.
 * Notices travel as events, and are never stored.
 */
public enum Notice {
  /** The last time and local date of the patient in a dealt load. */
  LAST_EVENT,
  /**
   * The load has the patient's death, in the table that a tag names. If it is dealt, a date alone
   * is the notice's own, and the lack of any is another tag.
   */
  DEATH,
  /** Rows of the visit that its details name are dealt to another site. */
  VISIT_ELSEWHERE,
  /** A stay with these times is dealt to another site. */
  STAY_ELSEWHERE,
  /** Likewise a transfer to intensive care. */
  TRANSFER_ELSEWHERE,
  /** Likewise a birth on this date. */
  BIRTH_ELSEWHERE,
  /** A row lacks what is {@link Awaited}. It has the details of the memo that says so. */
  WAITS,
  /** A table's row no longer does. The id of that memo is in place of the visit. */
  WAIT_OVER,
  /** The load is dealt to a site that has none of the source's earlier loads. Of no patient. */
  NEW_SITE,
  /** A delta has the patient's row of the table that its tag names, which has one for each. */
  ROW_OF_PATIENT,
  /**
   * A delta has a row of that table, whose key is in place of the visit. Its value is {@link
   * RowContent#likenessOf} it.
   */
  ROW_KEY;

  /** Those whose key is the patient, which no extract renumbers. */
  public static final Set<String> TABLES_OF_PATIENTS = Set.of("person", "death", "patients");

  private static final String ID = "o";

  public Event asEvent(String patient, long time, Details details) {
    return asEvent(patient, time, Double.NaN, details);
  }

  public Event asEvent(String patient, long time, double value, Details details) {
    return new Event(ID, 1, false, patient, name(), time, value, "", details);
  }

  /** Null for an event of a data set that is no notice. */
  public static @Nullable Notice of(Event event) {
    return event.id().equals(ID) ? Enums.getIfPresent(Notice.class, event.code()).orNull() : null;
  }
}
