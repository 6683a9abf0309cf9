package org.halvern.formats;

import static org.halvern.formats.EventFields.checkRequired;
import static org.halvern.formats.EventFields.checkText;

import org.halvern.model.Bound;
import org.halvern.model.Details;
import org.halvern.model.End;
import org.halvern.model.Event;
import org.halvern.model.Offsets;
import org.halvern.model.Times;

/** What an event's details must satisfy. Each method throws {@link BadField}. */
final class DetailChecks {
  private DetailChecks() {}

  /** The parts that many events share, which a reader need check only once. */
  static void checkVariant(Details details) {
    if (details.tags().size() > EventFields.MAX_TAGS) {
      throw new BadField(Field.TAGS, "are more than " + EventFields.MAX_TAGS);
    }
    details.tags().forEach(DetailChecks::checkTag);
    if (details.rowCodes().size() > EventFields.MAX_ROW_CODES) {
      throw new BadField(Field.ROW_CODES, "are more than " + EventFields.MAX_ROW_CODES);
    }
    for (String code : details.rowCodes()) {
      checkRequired(Field.ROW_CODES, code);
      checkText(Field.ROW_CODES, code);
    }
  }

  static void checkOwnParts(Event event) {
    Details details = event.details();
    checkDating(Field.TIME, End.at(event));
    checkText(Field.VISIT_KEY, details.visit());
    if (!details.rowCodes().isEmpty() && !details.rowCodes().contains(event.code())) {
      throw new BadField(Field.ROW_CODES, "must include the event's own code");
    }
    checkBound(event.value(), details.bound());
    End end = details.end();
    if (end != null && !end.equals(End.OPEN)) {
      checkDating(Field.END, end);
      if (end.time() < event.time()) {
        throw new BadField(Field.END, "is before the event's time");
      } else if (end.time() > Times.LATEST) {
        throw new BadField(Field.END, "is past the year 9999; for no end yet, write open");
      }
    }
  }

  private static void checkTag(String key, String value) {
    checkKey(key);
    if (value.isEmpty()) {
      throw new BadField(Field.TAGS, key, "has no value");
    }
    checkText(Field.TAGS, value);
  }

  static void checkKey(String key) {
    if (key.isEmpty() || key.length() > EventFields.MAX_TAG_KEY_CHARS || key.contains("=")) {
      throw new BadField(
          Field.TAGS,
          key,
          "is no key, which has 1 to " + EventFields.MAX_TAG_KEY_CHARS + " characters and no =");
    }
    checkText(Field.TAGS, key);
  }

  private static void checkBound(double value, Bound bound) {
    boolean sound =
        switch (bound.kind()) {
          case EXACT -> bound.upper() == 0;
          case BELOW, AT_MOST, AT_LEAST, ABOVE -> bound.upper() == 0 && !Double.isNaN(value);
          case RANGE -> value <= bound.upper() && Double.isFinite(bound.upper());
        };
    if (!sound) {
      throw new BadField(Field.VALUE, "is a bound or a range without finite numbers in order");
    }
  }

  private static void checkDating(Field field, End edge) {
    if (edge.dayShift() < -1 || edge.dayShift() > 1) {
      throw new BadField(field, "is more than a day from its local date");
    } else if (edge.offset() != 0
        && (edge.dateAlone() || !Offsets.isSound(edge.time(), edge.dayShift(), edge.offset()))) {
      throw new BadField(field, "has an offset from UTC that does not give its local date");
    }
  }
}
