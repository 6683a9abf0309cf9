package org.halvern.formats.dataset;

import java.util.ArrayList;
import java.util.List;
import org.halvern.formats.EventFields;
import org.halvern.model.Event;
import org.jspecify.annotations.Nullable;

/** What one row becomes: events that all go to one site, or a reason why there are none. */
public final class Entry {
  /** The place of a row that names no care site or organization. */
  public static final int NOWHERE = KeyIndex.ABSENT;

  public static final String BOUND_AS_VALUE = "the value is a bound, such as <5, and is saved as 5";
  public static final String PARTIAL_BIRTH = "the birth lacks its day or month; the first is taken";
  public static final String TEXT_VALUE = "the result is no number, so the event has no value";

  private final String origin;
  private final String patient;
  final List<Event> events = new ArrayList<>(2);
  final List<String> notes = new ArrayList<>(0);
  String whyEmpty = "it has no code";
  int site = NOWHERE;
  private boolean skipped;

  /**
   * @param rowKey tells the row from others of its table with the same content
   */
  public Entry(String table, String rowKey, String patient) {
    this.origin = table + "/" + rowKey;
    this.patient = patient;
    if (patient.isEmpty()) {
      skip("it names no patient");
    }
  }

  /** A row of a kind that never becomes an event. */
  public static Entry skipped(String reason) {
    var entry = new Entry("", "", "-");
    entry.skip(reason);
    return entry;
  }

  /** Leaves the row out, whatever is added to it. The first reason counts. */
  public void skip(String reason) {
    if (!skipped) {
      skipped = true;
      whyEmpty = reason;
      events.clear();
    }
  }

  /** Tells the user of something that was assumed or left out of a row that is saved. */
  public void note(String remark) {
    if (!notes.contains(remark)) {
      notes.add(remark);
    }
  }

  /** Takes a site's number from {@link Dealer}, unless an earlier call gave one. */
  public void placeAt(int siteOrNowhere) {
    if (site == NOWHERE) {
      site = siteOrNowhere;
    }
  }

  public void add(String code, @Nullable Long time) {
    add(code, time, Double.NaN, "");
  }

  /** Adds an event, if there is a code and a time. A unit counts only beside a value. */
  public void add(String code, @Nullable Long time, double value, String unit) {
    if (skipped || code.isEmpty()) {
      return;
    }
    if (time == null) {
      whyEmpty = "it has no full date";
      return;
    }
    Event event =
        EventFields.imported(origin, patient, code, time, value, Double.isNaN(value) ? "" : unit);
    if (!events.contains(event)) {
      events.add(event);
    }
    if (code.equals(Codes.SNOMED_ICU_ADMISSION)) {
      add(Codes.ICU_TRANSFER, time);
    }
  }

  /** Adds a visit of a kind from {@link Codes}. Only an admission's end is a discharge. */
  public void addVisit(String kind, @Nullable Long start, @Nullable Long end) {
    add(kind, start);
    if (kind.equals(Codes.ADMISSION)) {
      add(Codes.DISCHARGE, end);
      if (start == null || end == null) {
        note("the stay lacks its start or end, so it has no admission or no discharge");
      }
    }
  }
}
