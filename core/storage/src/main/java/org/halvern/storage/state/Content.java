package org.halvern.storage.state;

import java.util.Objects;
import org.halvern.model.Details;
import org.halvern.model.End;
import org.halvern.model.Event;
import org.halvern.model.Offsets;
import org.halvern.model.Times;
import org.halvern.storage.PatientTable;

/**
 * A row's content. Two are equal if they differ at most in their local dates, offsets and sources.
 * The empty code marks a retraction, and all of those are equal.
 */
public record Content(
    int patient, String code, String unit, long time, double value, Details details) {
  public static Content retraction(Details variant) {
    return new Content(PatientTable.ABSENT, "", "", 0, Double.NaN, variant);
  }

  public static Content of(Event event, int patient) {
    return event.deleted()
        ? retraction(event.details().variant())
        : new Content(
            patient, event.code(), event.unit(), event.time(), event.value(), event.details());
  }

  /** Refuses what no reader of events lets through, since the encodings rely on these limits. */
  public static void requireStorable(Event event) {
    End end = event.details().end();
    boolean contentFits =
        !event.code().isEmpty()
            && event.time() >= Times.EARLIEST
            && event.time() <= Times.LATEST
            && Math.abs(event.details().dayShift()) <= 1
            && (end == null || (end.time() >= event.time() && Math.abs(end.dayShift()) <= 1))
            && Math.abs(event.details().offset()) <= Offsets.MOST_MINUTES
            && (end == null || Math.abs(end.offset()) <= Offsets.MOST_MINUTES)
            && !Double.isInfinite(event.value());
    if (event.id().isEmpty() || event.revision() < 1 || !(event.deleted() || contentFits)) {
      throw new IllegalArgumentException("an event was not validated before it was stored");
    }
  }

  Content with(Details newDetails) {
    return new Content(patient, code, unit, time, value, newDetails);
  }

  public boolean isRetraction() {
    return code.isEmpty();
  }

  public Event toEvent(String id, long revision, String patientName) {
    return new Event(id, revision, isRetraction(), patientName, code, time, value, unit, details);
  }

  /** See {@link Event#sameContent}. */
  public boolean agreesWith(Content earlier, long revision) {
    return equals(earlier) || byNumber(revision).sameContent(earlier.byNumber(revision));
  }

  public boolean isErased() {
    return isRetraction() && byNumber(1).isErased();
  }

  private Event byNumber(long revision) {
    return toEvent("", revision, Integer.toString(patient));
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Content that
        && patient == that.patient
        && code.equals(that.code)
        && unit.equals(that.unit)
        && time == that.time
        && Double.compare(value, that.value) == 0
        && (isRetraction() || details.content().equals(that.details.content()));
  }

  @Override
  public int hashCode() {
    return Objects.hash(patient, code, unit, time, value);
  }

  @Override
  public String toString() {
    return "Content";
  }
}
