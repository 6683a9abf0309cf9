package org.halvern.formats;

import java.util.Locale;
import org.halvern.model.Details;
import org.halvern.model.Event;

/** The fields of an event, as files and JSON name them. */
public enum Field {
  ID,
  REVISION,
  DELETED,
  PATIENT,
  CODE,
  TIME,
  VALUE,
  UNIT,
  END,
  TAGS,
  VISIT_KEY,
  ROW_CODES;

  boolean isText() {
    return switch (this) {
      case ID, PATIENT, CODE, UNIT, TAGS, VISIT_KEY, ROW_CODES -> true;
      case REVISION, DELETED, TIME, VALUE, END -> false;
    };
  }

  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** The text that {@link EventFields} reads back as this field of the event; empty for none. */
  public String textOf(Event event) {
    Details details = event.details();
    return switch (this) {
      case ID -> event.id();
      case REVISION -> Long.toString(event.revision());
      case DELETED -> event.deleted() ? "true" : "";
      case PATIENT -> event.patient();
      case CODE -> event.code();
      case TIME ->
          event.deleted()
              ? ""
              : DetailTexts.formatTime(
                  new DatedTime(
                      event.time(), details.dayShift(), details.dateAlone(), details.offset()));
      case VALUE -> new BoundedValue(event.value(), details.bound()).text();
      case UNIT -> event.unit();
      case END -> DetailTexts.formatEnd(event);
      case TAGS -> DetailTexts.formatTags(DerivedTags.inText(event));
      case VISIT_KEY -> details.visit();
      case ROW_CODES -> DetailTexts.formatList(details.rowCodes());
    };
  }
}
