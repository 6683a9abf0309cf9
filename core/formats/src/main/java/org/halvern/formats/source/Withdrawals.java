package org.halvern.formats.source;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSortedMap;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import org.halvern.model.Event;

/**
 * What stands in a load for a FHIR resource that gives a site no events: one that was deleted,
 * entered in error, skipped or dealt elsewhere. It takes back those of earlier versions.
 */
public final class Withdrawals {
  // Sent, and never stored.
  private static final String SUBJECT_TAG = "subject";
  private static final String UNDATED_TAG = "undated";

  private Withdrawals() {}

  public static Event of(String type, String resourceId, ResourceVersion version) {
    return version.placeholder(RowIds.ofResource(type, resourceId, 0), type);
  }

  /**
   * Adds what else the resource says.
   *
   * @param patient by whom another server's resource is told apart, or empty
   * @param undated the codes of a sex or death that the load has no date for, though a site may
   */
  public static Event telling(Event withdrawal, String patient, List<String> undated) {
    var tags = new TreeMap<>(withdrawal.details().tags());
    tags.put(SUBJECT_TAG, patient);
    tags.put(UNDATED_TAG, String.join(" ", undated));
    tags.values().removeIf(String::isEmpty);
    return withdrawal.with(withdrawal.details().withTags(ImmutableSortedMap.copyOfSorted(tags)));
  }

  /**
   * For the first event of a resource, what takes that resource back from a site that it has left.
   * Empty for any other event.
   */
  public static Optional<Event> elsewhere(Event event) {
    String id = event.id();
    int end = 1 + RowIds.RESOURCE_CHARS + 1;
    boolean first =
        !event.deleted()
            && id.charAt(0) == RowIds.OF_RESOURCE
            && id.startsWith(RowIds.suffix(0), end - 1)
            && (id.length() == end || id.charAt(end) == RowIds.BEFORE_FORMER);
    if (!first) {
      return Optional.empty();
    }
    String table = event.details().tags().getOrDefault(Declared.TABLE_TAG, "");
    Event withdrawal = ResourceVersion.of(event).placeholder(id.substring(0, end), table);
    // Every site must learn whether a Patient is still merged, as any may have moved events.
    return Optional.of(
        table.equals("Patient") ? telling(withdrawal, event.patient(), List.of()) : withdrawal);
  }

  /** The patient of a resource without events, or empty. */
  public static String subjectOf(Event event) {
    return event.deleted() ? event.details().tags().getOrDefault(SUBJECT_TAG, "") : "";
  }

  public static List<String> undatedOf(Event withdrawal) {
    String codes = withdrawal.details().tags().getOrDefault(UNDATED_TAG, "");
    return Splitter.on(' ').omitEmptyStrings().splitToList(codes);
  }
}
