package org.halvern.model;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import java.util.List;
import java.util.Optional;

/**
 * One revision of an event, with its text already trimmed.
 *
 * @param deleted whether this revision retracts the event; its other content is then blank, but it
 *     may have a source and tags
 * @param time seconds since 1970-01-01T00:00:00Z
 * @param value a finite number, or NaN for none
 * @param unit empty for none
 */
public record Event(
    String id,
    long revision,
    boolean deleted,
    String patient,
    String code,
    long time,
    double value,
    String unit,
    Details details) {
  private static final int OBJECTS_BYTES = 128;

  public Event {
    value += 0.0; // -0.0 compares equal to 0.0, so it is the same content.
  }

  /** An event with no details. */
  public Event(
      String id,
      long revision,
      boolean deleted,
      String patient,
      String code,
      long time,
      double value,
      String unit) {
    this(id, revision, deleted, patient, code, time, value, unit, Details.NONE);
  }

  public static Event retraction(String id, long revision) {
    return new Event(id, revision, true, "", "", 0, Double.NaN, "");
  }

  public Event with(Details newDetails) {
    return new Event(id, revision, deleted, patient, code, time, value, unit, newDetails);
  }

  /**
   * Whether this, as it is sent, repeats an earlier copy of its revision. If not, it conflicts. See
   * {@link Details#agreeWith}.
   *
   * <p>What {@link #erased} leaves of a sent event repeats anything, as its content is unknown. The
   * reverse does not hold: erased patients are kept out, so live content is another patient's.
   */
  public boolean sameContent(Event earlier) {
    if ((deleted && earlier.deleted) || isErased()) {
      return id.equals(earlier.id) && revision == earlier.revision;
    }
    return with(earlier.details).equals(earlier) && details.agreeWith(earlier.details, revision);
  }

  /**
   * What stays of it if its patient is erased. A correction leaves a retraction, or what it
   * corrected, which may be another patient's event, would count again.
   */
  public Optional<Event> erased() {
    return revision > 1
        ? Optional.of(retraction(id, revision).with(Details.ERASED.withSource(details.source())))
        : Optional.empty();
  }

  public boolean isErased() {
    return deleted && details.tags().equals(Details.ERASED.tags());
  }

  public Event withId(String newId) {
    return new Event(newId, revision, deleted, patient, code, time, value, unit, details);
  }

  public Event withPatient(String newPatient) {
    return new Event(id, revision, deleted, newPatient, code, time, value, unit, details);
  }

  public Event withCode(String newCode) {
    return new Event(id, revision, deleted, patient, newCode, time, value, unit, details);
  }

  public Event at(long newTime, Details newDetails) {
    return new Event(id, revision, deleted, patient, code, newTime, value, unit, newDetails);
  }

  /** Where its span ends, as an event that is no span. Empty if it has no end, or an open one. */
  public Optional<Event> atEnd() {
    End end = details.end();
    return end == null || end.isOpen()
        ? Optional.empty()
        : Optional.of(
            at(
                end.time(),
                details.withDating(end.dayShift(), end.dateAlone(), end.offset()).withEnd(null)));
  }

  /**
   * For pooling with other sites' events: its visit, even an empty one, now follows the site's name
   * and a slash.
   */
  public Event heldBy(String site) {
    return with(details.withVisit(site + "/" + details.visit()));
  }

  /** What the events of one stored row have in common. Rows that are alike have it too. */
  public Event storedRow() {
    Details shared =
        details
            .withEnd(null)
            .withSource("")
            .withTags(
                ImmutableSortedMap.copyOf(
                    Maps.filterKeys(details.tags(), key -> !key.equals(AsWritten.COLUMN))));
    return new Event("", 1, false, "", "", time, value, unit, shared);
  }

  /** Where rows are counted, the least of a row's events stands for it: a span, if there is one. */
  public int rankInRow() {
    List<String> codes = details.rowCodes();
    int place = codes.indexOf(code);
    for (int i = 0; place < 0 && i < codes.size(); i++) {
      place = codes.get(i).equals(Qualifiers.of(codes.get(i)) + code) ? i : place;
    }
    return place + (details.end() == null ? codes.size() + 1 : 0);
  }

  /** The local date, as its 00:00 UTC. */
  public long localDate() {
    return Times.localDate(time, details.dayShift());
  }

  /** About the most bytes of heap that it takes, with its place in a list or an index. */
  public int heapBytes() {
    return OBJECTS_BYTES
        + Details.heapBytesOf(id)
        + Details.heapBytesOf(patient)
        + Details.heapBytesOf(code)
        + Details.heapBytesOf(unit)
        + details.heapBytes();
  }

  public boolean hasValue() {
    return !Double.isNaN(value);
  }

  /** Says nothing of the patient, so that an event cannot leak into a log. */
  @Override
  public String toString() {
    return "Event[revision " + revision + "]";
  }
}
