package org.halvern.cli.cases;

import java.util.List;
import org.halvern.formats.EventTimes;
import org.halvern.model.End;
import org.halvern.model.Event;
import org.jspecify.annotations.NullMarked;

/** What one event says of a {@link Happening}. It has no id, and is empty where it says nothing. */
@NullMarked
record Fact(
    int number, String code, String patient, String date, String value, String end, String visit) {
  static final String DISCHARGE = "ADT:discharge";

  static Fact of(Event event) {
    End end = event.details().end();
    return new Fact(
        Happening.numberOf(event),
        event.code(),
        event.patient(),
        EventTimes.formatDate(event.localDate()),
        event.hasValue() ? Integer.toString((int) event.value()) : "",
        end == null ? "" : end.isOpen() ? "open" : EventTimes.formatDate(end.localDate()),
        event.hasValue() ? event.details().visit() : "");
  }

  Fact withPatient(String other) {
    return new Fact(number, code, other, date, value, end, visit);
  }

  List<String> likeness() {
    return List.of(patient, code, date);
  }

  Fact withValue(String other) {
    return new Fact(number, code, patient, date, other, end, visit);
  }

  Fact startingOn(String day) {
    return code.equals(DISCHARGE) ? this : new Fact(number, code, patient, day, value, end, visit);
  }

  @Override
  public String toString() {
    return String.join(" ", "#" + number, code, patient, date, value, end, visit).strip();
  }
}
