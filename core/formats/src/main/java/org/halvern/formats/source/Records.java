package org.halvern.formats.source;

import com.google.common.collect.ImmutableSortedMap;
import java.util.TreeMap;
import org.halvern.model.Event;

/**
 * Says which Patient record a FHIR resource names, where a merge files its events under another, so
 * that they can go back. A record is known by a digest of its id.
 */
public final class Records {
  public static final String TAG = "record";
  static final int DIGEST_CHARS = 12;

  private Records() {}

  /** Empty if the event is filed under that patient. */
  public static String of(Event event) {
    return event.details().tags().getOrDefault(TAG, "");
  }

  public static String digest(String patientId) {
    return StandIn.isOne(patientId)
        ? StandIn.recordIn(patientId)
        : RowIds.digits(RowIds.hash(patientId), DIGEST_CHARS);
  }

  /**
   * @param record empty for none
   */
  public static Event onto(Event event, String record) {
    var tags = new TreeMap<>(event.details().tags());
    tags.compute(TAG, (_, _) -> record.isEmpty() ? null : record);
    return event.with(event.details().withTags(ImmutableSortedMap.copyOfSorted(tags)));
  }
}
