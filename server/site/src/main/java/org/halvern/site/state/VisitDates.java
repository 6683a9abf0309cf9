package org.halvern.site.state;

import com.google.common.hash.Hashing;
import java.util.regex.Pattern;
import org.halvern.formats.EventFields;
import org.halvern.formats.EventTimes;
import org.halvern.formats.dataset.DatesAlone;
import org.halvern.model.Event;
import org.halvern.model.Times;

/** The first and last dates of some events of a visit, or of none. */
public final class VisitDates {
  private static final int MAX_WRITTEN_CHARS = EventFields.MAX_TEXT_CHARS - "@2024-01-01".length();

  private static final Pattern PARTED = Pattern.compile("@\\d{4}-\\d\\d-\\d\\d$");

  private long first = Times.LATEST;
  private long last = Times.EARLIEST;

  /** The same for all of a patient's visits that may be, or were, parted from each other. */
  public static long keyOf(String patient, String writtenId) {
    return Hashing.murmur3_128().hashUnencodedChars(patient + '\0' + shortened(writtenId)).asLong();
  }

  public static long keyOf(Event stored) {
    return keyOf(stored.patient(), asWritten(stored.details().visit()));
  }

  /** A stored visit's id as its data set has it. */
  public static String asWritten(String visit) {
    return visit.indexOf('@') < 0 ? visit : PARTED.matcher(visit).replaceFirst("");
  }

  public static boolean isParted(String visit) {
    return !visit.equals(asWritten(visit));
  }

  private static String shortened(String id) {
    return id.substring(0, Math.min(id.length(), MAX_WRITTEN_CHARS));
  }

  public void note(Event event) {
    first = Math.min(first, event.localDate());
    last = Math.max(last, DatesAlone.lastDateOf(event));
  }

  /** The id that keeps this visit apart from its namesakes. */
  public String parted(String writtenId) {
    return shortened(writtenId) + "@" + EventTimes.formatDate(first);
  }

  public boolean isEmpty() {
    return first > last;
  }

  /** Whether the two may be one visit. */
  public boolean meets(VisitDates other) {
    return first <= other.last + Times.SECONDS_PER_DAY
        && other.first <= last + Times.SECONDS_PER_DAY;
  }
}
